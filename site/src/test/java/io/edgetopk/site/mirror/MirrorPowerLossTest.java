package io.edgetopk.site.mirror;

import static io.edgetopk.site.storage.StoreFixture.createBatch;
import static io.edgetopk.site.storage.StoreFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.MirroredLog.Point;
import io.edgetopk.site.storage.StoreFixture;
import io.edgetopk.site.storage.StoreSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Cuts a mirror's power at every disk operation of the transfers that random schedules seldom interrupt. */
final class MirrorPowerLossTest {
    private static final int OUTCOMES_PER_OPERATION = 12;
    private static final long EPOCH = 1L << 50;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void copyReplacesTheOldLogAtomically() throws Exception {
        StoreSettings settings = StoreFixture.createSettings(60, 500, 1 << 20);

        List<MirrorMessage> transfer = checkEveryCrashPoint(settings, 40);

        assertThat(transfer).anyMatch(MirrorMessage.CopyEnd.class::isInstance);
    }

    @Test
    void backlogIsDurableOnceItIsAcknowledged() throws Exception {
        StoreSettings settings = StoreFixture.createSettings(100_000, 1 << 20, 1 << 20);

        List<MirrorMessage> transfer = checkEveryCrashPoint(settings, 300);

        assertThat(transfer).singleElement().isInstanceOf(MirrorMessage.Frames.class);
    }

    @Test
    void epochIsDurableOnceItIsReported() throws IOException {
        for (int outcome = 0; outcome < OUTCOMES_PER_OPERATION; outcome++) {
            var disk = new MemoryDisk();
            EpochFile.open(disk, "s1").raiseAndSync(EPOCH);

            assertThat(EpochFile.open(disk.losePower(random), "s1").getEpoch()).isEqualTo(EPOCH);
        }
    }

    /** Sends {@code batchCount} batches to a mirror that has missed them, and returns the messages that it took. */
    private List<MirrorMessage> checkEveryCrashPoint(StoreSettings settings, int batchCount) throws Exception {
        var system = new MirroredSite(1, settings, random);
        system.startAll();
        system.runUntilIdle();
        saveBatches(system, 10);
        MemoryDisk oldDisk = system.mirrors.get(0).disk.copy();
        var oldEnd = system.mirrors.get(0).protocol.getStatus().end();
        saveBatches(system, batchCount);
        List<MirrorMessage> transfer = recordTransfer(system, oldEnd);

        boolean isComplete = false;
        for (int operationCount = 0; !isComplete; operationCount++) {
            for (int outcome = 0; outcome < OUTCOMES_PER_OPERATION; outcome++) {
                MemoryDisk disk = oldDisk.copy();
                isComplete = receiveUntilCrash(settings, disk, operationCount, transfer);
                try (ReplicaDirectory recovered = openReplica(disk.losePower(random), settings)) {
                    assertThat(recovered.containsLog(oldEnd)).isTrue();
                    assertThat(system.getStore()
                                    .containsPoint(recovered.getEnd().orElseThrow()))
                            .isTrue();
                    if (isComplete) {
                        assertThat(recovered.getEnd())
                                .contains(system.getStore().getEnd());
                    }
                }
            }
        }
        return transfer;
    }

    private static void saveBatches(MirroredSite system, int batchCount) {
        for (int index = 0; index < batchCount; index++) {
            system.commitBatch(createBatch(createKeys("key" + index % 30 + "-", 8)));
            system.runUntilIdle();
        }
    }

    private static List<MirrorMessage> recordTransfer(MirroredSite system, Optional<Point> receiverEnd)
            throws Exception {
        List<MirrorMessage> transfer = new ArrayList<>();
        var pipe = new Pipe();
        try (var sender = new LogSender(system.getStore(), pipe, receiverEnd)) {
            for (sender.sendPending(); !pipe.messages.isEmpty(); sender.sendPending()) {
                transfer.add(MirrorMessageCodec.decode(pipe.messages.remove()));
                sender.handleAck(new MirrorMessage.Ack(sender.getSyncedPosition()));
            }
        }
        return transfer;
    }

    private static boolean receiveUntilCrash(
            StoreSettings settings, MemoryDisk disk, int operationCount, List<MirrorMessage> transfer)
            throws Exception {
        var receiver = new LogReceiver(openReplica(disk, settings), new Pipe());
        disk.crashAfterOperations(operationCount);
        try {
            for (MirrorMessage message : transfer) {
                receiver.handleData((MirrorMessage.Data) message);
            }
            return true;
        } catch (MemoryDisk.CrashException e) {
            return false;
        }
    }

    private static ReplicaDirectory openReplica(MemoryDisk disk, StoreSettings settings) throws IOException {
        return ReplicaDirectory.open(MirroredSite.SITE_ID, disk, settings, task -> {});
    }
}
