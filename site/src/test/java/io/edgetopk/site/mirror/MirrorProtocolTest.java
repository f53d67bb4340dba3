package io.edgetopk.site.mirror;

import static io.edgetopk.site.storage.StoreFixture.createBatch;
import static io.edgetopk.site.storage.StoreFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.client.api.MirrorList.State;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.StoreFixture;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Named scenarios of a site with two mirrors, which starts with one saved event. */
final class MirrorProtocolTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final MirroredSite system =
            new MirroredSite(2, StoreFixture.createSettings(100_000, 4096, 1 << 20), random);
    private final Machine<MirrorProtocol> first = system.mirrors.get(0);
    private final Machine<MirrorProtocol> second = system.mirrors.get(1);

    @BeforeEach
    void saveFirstEvent() {
        restartStopped();
        saveKeys(List.of("a"));
    }

    @Test
    void batchIsNeitherAcknowledgedNorCutUntilOneMirrorHasSynced() {
        List<AppendResult> results = system.commitBatch(createBatch(List.of("b")));

        assertThat(results).isEmpty();
        assertThat(system.getStore().sealCut().getWatermark()).isEqualTo(1);

        system.runUntilIdle(link -> link.mirrorIndex == 1);

        assertThat(results).containsExactly(new AppendResult.Saved(2, 2, false, 0, 0));
        assertThat(system.getStore().sealCut().getWatermark()).isEqualTo(2);
    }

    @Test
    void batchesAreRefusedAfterTheTimeoutUntilAMirrorReturns() {
        List<AppendResult> results = system.commitBatch(createBatch(List.of("b")));

        system.advanceClock(system.site, Replication.ACK_TIMEOUT_MS - 1);
        assertThat(system.site.protocol.getRefusal()).isEmpty();
        assertThat(system.site.protocol.getNextDeadlineMs()).isEqualTo(system.nowMs + 1);
        system.advanceClock(system.site, 1);
        assertThat(system.site.protocol.getRefusal().orElseThrow()).contains("no mirror has confirmed");

        system.runUntilIdle();
        assertThat(system.site.protocol.getRefusal()).isEmpty();
        assertThat(results).hasSize(1);
    }

    @Test
    void stalledMirrorHasABoundedQueueAndCatchesUpWithoutACopy() {
        List<MirrorMessage> received = recordMirrorInput();
        for (int index = 0; index < 600; index++) {
            system.commitBatch(createBatch(createKeys("key", 50)));
            system.runUntilIdle(link -> link.mirrorIndex == 1);
        }
        assertThat(system.getStore().getStatistics().snapshotCount()).isGreaterThan(2);
        assertThat(system.links.get(0).toMirror.messages).hasSize(LogSender.MAX_UNACKNOWLEDGED_MESSAGES);

        system.runUntilIdle();

        assertThat(received).noneMatch(MirrorMessage.CopyStart.class::isInstance);
        assertThat(first.protocol.getStatus().watermark()).isEqualTo(30_001);
    }

    @Test
    void frameLargerThanAMessageIsSplit() {
        List<MirrorMessage> received = recordMirrorInput();

        saveKeys(StoreFixture.createRandomKeys(1, 200, 8000));

        assertThat(received).anyMatch(message -> message instanceof MirrorMessage.Frames frames && !frames.isLast());
        assertThat(first.protocol.getStatus().watermark()).isEqualTo(201);
    }

    @Test
    void restartedSiteCutsNothingUntilAMirrorHasItsLog() {
        system.commitBatch(createBatch(List.of("unconfirmed")));
        system.links.forEach(MirroredSite.Link::reset);
        system.site.killProcess();
        system.mirrorInputFilter =
                message -> message instanceof MirrorMessage.Data ? new MirrorMessage.Heartbeat() : message;

        restartStopped();

        assertThat(system.getStates()).containsOnly(State.CATCHING_UP);
        assertThat(system.site.protocol.getStore()).isEmpty();
    }

    @Test
    void skippedMirrorWithEventsThatTheSiteLacksIsLeftUnchanged() {
        first.killProcess();
        saveKeys(List.of("only on the second mirror"));
        second.killProcess();
        system.site.replaceDisk(new MemoryDisk());
        system.site.startIfDown();
        assertThatThrownBy(system.site.protocol::skipBlockingMirrors).hasMessageContaining("no mirror is usable");
        first.startIfDown();
        system.runUntilIdle();
        assertThat(system.site.protocol.getRefusal().orElseThrow()).contains("host1:1 has state=disconnected");

        system.runOnSite(system.site, PrimaryProtocol::skipBlockingMirrors);
        system.runUntilIdle();
        saveKeys(createKeys("later", 1000));
        restartStopped();

        assertThat(system.getStates()).containsExactly(State.IN_SYNC, State.CONFLICT);
        assertThat(second.protocol.getStatus().watermark()).isEqualTo(2);
        assertThatThrownBy(system.site.protocol::skipBlockingMirrors).hasMessageContaining("started already");

        system.site.losePower(random);
        restartStopped();
        assertThat(system.site.protocol.getRefusal().orElseThrow()).contains("s1.m1 has state=conflict");

        second.replaceDisk(new MemoryDisk());
        restartStopped();
        assertThat(second.protocol.getStatus().watermark()).isEqualTo(1001);
    }

    @Test
    void replacedSiteCannotAcknowledge() {
        Machine<PrimaryProtocol> replaced = system.site;
        Machine<PrimaryProtocol> replacement = system.createSiteMachine();
        system.site = replacement;
        restartStopped();

        system.site = replaced;
        system.runUntilIdle();

        assertThat(system.getStates()).containsOnly(State.SUPERSEDED);
        assertThat(replaced.protocol.canAppend()).isFalse();
        assertThat(replaced.protocol.getRefusal().orElseThrow()).contains("another process of site s1");
        system.site = replacement;
        saveKeys(List.of("b"));
    }

    /** An emptied mirror has lost the epoch, so it accepts whichever process connects first. */
    @Test
    void supersededSiteSendsNoLogToAnEmptiedMirror() {
        Machine<PrimaryProtocol> replaced = system.site;
        system.site = system.createSiteMachine();
        restartStopped();
        system.site = replaced;
        system.commitBatch(createBatch(List.of("never acknowledged")));
        system.runUntilIdle();
        first.replaceDisk(new MemoryDisk());
        restartStopped();
        assertThat(first.protocol.getStatus().end()).isEmpty();
    }

    /** An operator takes {@code in_sync} to mean that the site's disk may be lost again. */
    @Test
    void rolledBackMirrorIsNotInSyncUntilItHasWhatItLost() {
        MemoryDisk backup = first.disk.copy();
        saveKeys(List.of("b"));
        first.replaceDisk(backup);
        system.mirrorInputFilter =
                message -> message instanceof MirrorMessage.Data ? new MirrorMessage.Heartbeat() : message;
        restartStopped();
        assertThat(system.getStates()).containsExactly(State.CATCHING_UP, State.IN_SYNC);
    }

    @Test
    void damagedCopyDoesNotReplaceTheLog() throws IOException {
        MemoryDisk backup = first.disk.copy();
        for (int index = 0; index < 200; index++) {
            saveKeys(createKeys("key", 50));
        }
        first.replaceDisk(backup);
        system.mirrorInputFilter = message -> {
            if (message instanceof MirrorMessage.FileChunk chunk && chunk.name().startsWith("snapshot")) {
                chunk.bytes()[30] ^= 1;
            }
            return message;
        };
        first.startIfDown();
        system.runUntilIdle(link -> !isProblemReported("cannot open the copy"));

        assertThat(isProblemReported("cannot open the copy")).isTrue();
        assertThat(first.protocol.getStatus().watermark()).isEqualTo(1);
        assertThat(first.disk.listFiles()).noneMatch(name -> name.startsWith("staged"));
    }

    @Test
    void mirrorRefusesACopyThatHasLessThanItsOwnLog() throws Exception {
        var shorter = ReplicaDirectory.open(
                MirroredSite.SITE_ID, second.disk.copy(), StoreFixture.createSettings(100, 4096, 4096), Runnable::run);
        saveKeys(List.of("b"));
        Pipe toSite = connectToFirstMirror();
        var toMirror = new Pipe();
        var sender = new LogSender(shorter.getStore().orElseThrow(), toMirror, Optional.empty());

        sender.sendPending();
        for (byte[] message : toMirror.messages) {
            first.protocol.handleMessage(toSite, message);
        }

        assertThat(toSite.closeReason).contains("does not contain the log that it would replace");
        assertThat(first.protocol.getStatus().watermark()).isEqualTo(2);
    }

    @Test
    void mirrorRefusesAFileNameOutsideTheStore() throws IOException {
        Pipe toSite = connectToFirstMirror();

        first.protocol.handleMessage(toSite, MirrorMessageCodec.encode(new MirrorMessage.CopyStart(1)));
        first.protocol.handleMessage(
                toSite, MirrorMessageCodec.encode(new MirrorMessage.FileChunk("/../x", new byte[1])));

        assertThat(toSite.closeReason).contains("not that of a store file");
    }

    @Test
    void mirrorRefusesAnotherProtocolVersion() throws IOException {
        var toSite = new Pipe();
        byte[] hello = MirrorMessageCodec.encode(new MirrorMessage.Hello(1));
        hello[Integer.BYTES]++;

        first.protocol.handleConnected(toSite, "s1");
        first.protocol.handleMessage(toSite, hello);

        assertThat(toSite.closeReason).contains("version=6", "version=5");
    }

    @Test
    void malformedMessagesCloseTheConnectionAndChangeNothing() throws IOException {
        for (int attempt = 0; attempt < 3000; attempt++) {
            byte[] message = new byte[1 + random.nextInt(40)];
            random.nextBytes(message);
            message[0] = (byte) random.nextInt(13);
            first.protocol.handleMessage(connectToFirstMirror(), message);
            system.runOnSite(system.site, protocol -> protocol.handleMessage(1, message));
            system.runUntilIdle(link -> link.mirrorIndex == 1);
        }

        assertThat(first.protocol.getStatus().watermark()).isEqualTo(1);
        saveKeys(List.of("b"));
    }

    @Test
    void certificatesBindAMirrorToItsSite() throws IOException {
        var toOtherSite = new Pipe();
        first.protocol.handleConnected(toOtherSite, "s2");
        assertThat(toOtherSite.closeReason).isEqualTo("this is a mirror of site s1, not of s2");

        system.site.killProcess();
        system.site.startIfDown();
        for (String otherId : List.of("s2.m1", "s10.m1", "s1.east.m1", "s1")) {
            var toMirror = new Pipe();
            system.site.protocol.handleConnected(0, toMirror, otherId);
            assertThat(toMirror.closeReason).isEqualTo(otherId + " is not a mirror of site s1");
        }
    }

    @Test
    void oneMirrorDoesNotCountAsTwo() throws IOException {
        system.site.killProcess();
        system.site.startIfDown();
        var duplicate = new Pipe();

        system.site.protocol.handleConnected(0, new Pipe(), "s1.m1");
        system.site.protocol.handleConnected(1, duplicate, "s1.m1");

        assertThat(duplicate.closeReason).contains("two addresses");
    }

    @Test
    void directoryOfAnotherSiteIsRefused() {
        assertThatThrownBy(() -> EpochFile.open(first.disk, "s2"))
                .hasMessageContaining("belongs to site s1, not to site s2");
    }

    private void restartStopped() {
        system.startAll();
        system.runUntilIdle();
    }

    private void saveKeys(List<String> keys) {
        List<AppendResult> results = system.commitBatch(createBatch(keys));
        system.runUntilIdle();
        assertThat(results).singleElement().isInstanceOf(AppendResult.Saved.class);
    }

    private List<MirrorMessage> recordMirrorInput() {
        List<MirrorMessage> received = new ArrayList<>();
        system.mirrorInputFilter = message -> {
            received.add(message);
            return message;
        };
        return received;
    }

    private boolean isProblemReported(String text) {
        return String.valueOf(system.site.protocol.getStatus().mirrors().get(0).problem())
                .contains(text);
    }

    /** Acts as a later site process, and returns the connection that receives the mirror's messages. */
    private Pipe connectToFirstMirror() throws IOException {
        var toSite = new Pipe();
        first.protocol.handleConnected(toSite, "s1");
        first.protocol.handleMessage(toSite, MirrorMessageCodec.encode(new MirrorMessage.Hello(1L << 50)));
        return toSite;
    }
}
