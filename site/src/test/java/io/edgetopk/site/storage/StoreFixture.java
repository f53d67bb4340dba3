package io.edgetopk.site.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteTime;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.disk.BlockChunkReader;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A store on a {@link MemoryDisk}, whose background tasks run only when the test says so. */
public final class StoreFixture {
    static final StoreSettings DEFAULT_SETTINGS =
            StoreSettings.forMemoryLimit(StoreSettings.DEFAULT_MEMORY_LIMIT_BYTES);

    final Queue<Runnable> tasks = new ArrayDeque<>();
    final SplittableRandom random;
    StoreSettings settings;
    MemoryDisk disk = new MemoryDisk();
    SiteStore store;

    StoreFixture(StoreSettings settings, long seed) throws IOException {
        this.settings = settings;
        this.random = new SplittableRandom(seed);
        open(disk);
    }

    StoreFixture(StoreSettings settings) throws IOException {
        this(settings, 1);
    }

    public static StoreSettings createSettings(int maxKeysInMemory, long minSnapshotLogBytes, long senderBytes) {
        return new StoreSettings(DEFAULT_SETTINGS.tableBytes(), maxKeysInMemory, minSnapshotLogBytes, senderBytes);
    }

    public static EventBatch createBatch(List<String> keys) {
        var batch = new EventBatch();
        batch.reset(String.join("", keys).getBytes(UTF_8));
        int offset = 0;
        for (String key : keys) {
            batch.addKey(offset, key.getBytes(UTF_8).length);
            offset += key.getBytes(UTF_8).length;
        }
        return batch;
    }

    public static List<String> createKeys(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    }

    /** Returns distinct keys of about {@code length} bytes, which compression shortens by only a quarter. */
    public static List<String> createRandomKeys(long seed, int count, int length) {
        var random = new SplittableRandom(seed);
        byte[] bytes = new byte[length * 3 / 4];
        return IntStream.range(0, count)
                .mapToObj(index -> {
                    random.nextBytes(bytes);
                    return Base64.getEncoder().encodeToString(bytes);
                })
                .toList();
    }

    /** Leaves no space on {@code disk}, and none in the log's last segment. */
    public static void fillDisk(MemoryDisk disk, SiteStore store) {
        disk.setCapacityBytes(0);
        while (store.getWriteRefusal().isEmpty()) {
            store.append(createBatch(List.of("filler")), result -> {});
            store.commit();
        }
    }

    /** Returns what a site knows just after its clock has agreed with the leader's. */
    public static SiteTime createAgreedTime(long timeMs) {
        return new SiteTime(timeMs, OptionalLong.of(timeMs), true, 0);
    }

    static void assertRefused(AppendResult result, AppendResult.Reason expected) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        AppendResult.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(expected));
    }

    static byte[] readFile(MemoryDisk disk, String name) throws IOException {
        try (DiskFile file = disk.openFile(name)) {
            byte[] content = new byte[(int) file.getSize()];
            file.read(0, content, 0, content.length);
            return content;
        }
    }

    /** Returns the content of all files, and of the zstd frames in them. */
    public static String readText(MemoryDisk disk) throws IOException {
        String magic = new String(new byte[] {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD}, ISO_8859_1);
        var text = new StringBuilder();
        for (String name : disk.listFiles()) {
            byte[] bytes = readFile(disk, name);
            String content = new String(bytes, ISO_8859_1);
            text.append(content);
            for (int start = content.indexOf(magic); start >= 0; start = content.indexOf(magic, start + 1)) {
                int end = start + (int) Zstd.findFrameCompressedSize(bytes, start);
                text.append(new String(Zstd.decompress(Arrays.copyOfRange(bytes, start, end)), ISO_8859_1));
            }
        }
        return text.toString();
    }

    /** Returns the bytes of {@link MirroredLog#openFrames}. */
    static Optional<byte[]> readFrames(MirroredLog log, long position, int maxBytes) throws IOException {
        try (BlockChunkReader frames = log.openFrames(position, maxBytes).orElse(null)) {
            return frames == null ? Optional.empty() : Optional.of(frames.readChunk(Integer.MAX_VALUE));
        }
    }

    static MemoryDisk copyFiles(MirroredLog source) throws IOException {
        var target = new MemoryDisk();
        for (MirroredLog.ExportedFile exported : source.exportFiles()) {
            try (exported;
                    DiskFile copy = target.createFile(exported.name())) {
                byte[] content = new byte[(int) exported.size()];
                exported.file().read(0, content, 0, content.length);
                copy.write(0, content, 0, content.length);
                copy.sync();
            }
        }
        target.syncDirectory();
        return target;
    }

    void open(MemoryDisk nextDisk) throws IOException {
        disk = nextDisk;
        tasks.clear();
        store = SiteStore.open(disk, settings, tasks::add, random);
    }

    void restartAfterPowerLoss() throws IOException {
        open(disk.losePower(random));
    }

    List<AppendResult> commitGroup(EventBatch... batches) {
        List<AppendResult> results = new ArrayList<>();
        for (EventBatch batch : batches) {
            store.append(batch, results::add);
        }
        store.commit();
        return results;
    }

    AppendResult commitMergeStep(MergeStep step) {
        List<AppendResult> results = new ArrayList<>();
        store.appendMergeStep(step, results::add);
        store.commit();
        return results.get(0);
    }

    AppendResult commitSenders(SenderIdentity... senders) {
        List<AppendResult> results = new ArrayList<>();
        store.appendReportingSenders(new LinkedHashSet<>(List.of(senders)), results::add);
        store.commit();
        return results.get(0);
    }

    AppendResult commitKeys(List<String> keys) {
        return commitGroup(createBatch(keys)).get(0);
    }

    AppendResult commitKeys(String... keys) {
        return commitKeys(List.of(keys));
    }

    void finishTasks() {
        store.maintain();
        while (!tasks.isEmpty()) {
            tasks.remove().run();
            store.maintain();
        }
    }

    /** Replaces the catalog with one that has {@code definitions}, under the ids 0, 1... A null leaves its id out. */
    void saveRankings(RankingDefinition... definitions) {
        saveCatalog(1, definitions);
    }

    void saveCatalog(int version, RankingDefinition... definitions) {
        List<RankingCatalog.Entry> entries = IntStream.range(0, definitions.length)
                .filter(id -> definitions[id] != null)
                .mapToObj(id -> new RankingCatalog.Entry(id, "r" + id, definitions[id]))
                .toList();
        store.saveRegistrationAndSync(new Registration(1, 1, false, 1, new RankingCatalog(version, entries, false)));
    }

    AppendResult commitAt(long timeMs, List<String> keys) {
        EventBatch batch = createBatch(keys);
        batch.setTimeMs(timeMs);
        return commitGroup(batch).get(0);
    }

    static RankingDefinition createDefinition(RecordProjection projection, Window window) {
        return new RankingDefinition(projection, window, 100, false);
    }

    static List<KeyCount> findLargest(Cut cut, long threshold, int limit) {
        return cut.findLargest(threshold, limit, Long.MAX_VALUE).keys();
    }

    long getCount(String key) {
        return store.sealCut().getCount(Key.of(key));
    }

    String findFile(String prefix) {
        return disk.listFiles().stream()
                .filter(name -> name.startsWith(prefix))
                .findFirst()
                .orElseThrow();
    }
}
