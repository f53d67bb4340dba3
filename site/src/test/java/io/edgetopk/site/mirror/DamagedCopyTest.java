package io.edgetopk.site.mirror;

import static io.edgetopk.site.storage.StoreFixture.createBatch;
import static io.edgetopk.site.storage.StoreFixture.createRandomKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.StoreFixture;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Full copies with a damaged data block in a run, which opening a store does not read. */
final class DamagedCopyTest {
    private static final String RUN_PREFIX = "counts-";

    /** In the first block of a run. */
    private static final int DAMAGED_OFFSET = 100;

    private final MirroredSite system =
            new MirroredSite(2, StoreFixture.createSettings(500, 4096, 1 << 20), new SplittableRandom(1));
    private final Machine<MirrorProtocol> first = system.mirrors.get(0);
    private final Machine<MirrorProtocol> second = system.mirrors.get(1);
    private final List<String> savedKeys = new ArrayList<>();

    @BeforeEach
    void saveColdKeys() {
        restartStopped();
        saveNewKeys(20);
    }

    @Test
    void siteExitsInsteadOfSendingADamagedRunAndIsRebuilt() throws IOException {
        MemoryDisk backup = first.disk.copy();
        long backupWatermark = savedKeys.size();
        saveNewKeys(20);
        String runName = damageRun(system.site);

        first.replaceDisk(backup);
        restartStopped();

        assertThat(system.site.corruptionMessage).contains("file " + runName + " has no valid block at offset=0");
        assertThat(first.protocol.getStatus().watermark()).isEqualTo(backupWatermark);
        rebuildSite();
        assertAllKeysAreCounted();
    }

    /** Release 0.3.0 sends its files without checking them. */
    @Test
    void mirrorRefusesACopyWithADamagedRun() {
        MemoryDisk backup = first.disk.copy();
        long backupWatermark = savedKeys.size();
        saveNewKeys(20);
        system.mirrorInputFilter = message -> {
            if (message instanceof MirrorMessage.FileChunk chunk && chunk.name().startsWith(RUN_PREFIX)) {
                chunk.bytes()[DAMAGED_OFFSET] ^= 1;
            }
            return message;
        };

        first.replaceDisk(backup);
        first.startIfDown();
        system.runUntilIdle(link -> !getProblemOfFirstMirror().contains("has no valid block"));

        assertThat(getProblemOfFirstMirror()).contains(RUN_PREFIX, "has no valid block at offset=0");
        assertThat(first.protocol.getStatus().watermark()).isEqualTo(backupWatermark);
        assertThat(first.disk.listFiles()).noneMatch(name -> name.startsWith(StagedDisk.PREFIX));
    }

    @Test
    void siteIsRebuiltFromTheIntactMirrorAndTheFramesOfTheDamagedOne() throws IOException {
        second.killProcess();
        saveKeys(List.of("only on the damaged mirror"));
        damageRun(first);

        rebuildSite();
        assertThat(first.corruptionMessage).contains("has no valid block");
        restartStopped();

        assertAllKeysAreCounted();
    }

    private void saveNewKeys(int batchCount) {
        for (int index = 0; index < batchCount; index++) {
            saveKeys(createRandomKeys(savedKeys.size(), 100, 40));
            system.advanceClock(system.site, 1);
            system.runUntilIdle();
        }
    }

    private void saveKeys(List<String> keys) {
        List<AppendResult> results = system.commitBatch(createBatch(keys));
        system.runUntilIdle();
        assertThat(results).singleElement().isInstanceOf(AppendResult.Saved.class);
        savedKeys.addAll(keys);
    }

    /** Returns the name of the run. */
    private static String damageRun(Machine<?> machine) throws IOException {
        String name = machine.disk.listFiles().stream()
                .filter(candidate -> candidate.startsWith(RUN_PREFIX))
                .findFirst()
                .orElseThrow();
        try (DiskFile file = machine.disk.openFile(name)) {
            byte[] value = new byte[1];
            file.read(DAMAGED_OFFSET, value, 0, 1);
            value[0] ^= 1;
            file.write(DAMAGED_OFFSET, value, 0, 1);
            file.sync();
        }
        machine.isDiskDamaged = true;
        return name;
    }

    private void rebuildSite() {
        system.site.replaceDisk(new MemoryDisk());
        system.site.isDiskDamaged = false;
        restartStopped();
    }

    private void restartStopped() {
        system.startAll();
        system.runUntilIdle();
    }

    private String getProblemOfFirstMirror() {
        return String.valueOf(system.site.protocol.getStatus().mirrors().get(0).problem());
    }

    private void assertAllKeysAreCounted() {
        var cut = system.getStore().sealCut();
        assertThat(cut.getWatermark()).isEqualTo(savedKeys.size());
        assertThat(savedKeys).allMatch(key -> cut.getCount(Key.of(key)) == 1);
    }
}
