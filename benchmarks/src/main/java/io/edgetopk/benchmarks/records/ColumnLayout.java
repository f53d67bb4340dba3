package io.edgetopk.benchmarks.records;

import static java.util.Objects.requireNonNull;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.ranking.KeyMatch;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.SiteTime;
import io.edgetopk.records.RecordReader;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.FileDisk;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.log.History;
import io.edgetopk.site.storage.retained.FieldBuffer;
import io.edgetopk.site.storage.retained.MistimedRecords;
import io.edgetopk.site.storage.retained.RetainedBatch;
import io.edgetopk.site.storage.retained.RetainedRecords;
import io.edgetopk.site.storage.table.KeyHasher;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The product's layout, with its background work on the calling thread. */
final class ColumnLayout implements Layout {
    private static final Window.Retention RETENTION = new Window.Retention(30 * 60_000, Long.MAX_VALUE);

    private final Disk disk;
    private final RetainedRecords records;
    private RankingCatalog catalog = RankingCatalog.INITIAL.withRanking(
            1,
            RankingCatalog.RETENTION_NAME,
            requireNonNull(QueryCommand.ofRetain("", FIELDS, RETENTION).definition()),
            0);
    private long watermark;
    private long latestTimeMs;

    ColumnLayout(Path directory) throws IOException {
        disk = FileDisk.open(directory);
        var history = new History();
        history.addIncarnation(new History.Incarnation(1, 0, 0));
        records = new RetainedRecords(
                new StoreDirectory(disk, Runnable::run),
                history,
                new KeyHasher(1),
                StoreSettings.forMemoryLimit(StoreSettings.DEFAULT_MEMORY_LIMIT_BYTES)
                        .getQueryTableBytes(),
                catalog,
                () -> new RetainedRecords.LogEnd(watermark, latestTimeMs, MistimedRecords.NONE));
    }

    @Override
    public boolean parsesLines() {
        return true;
    }

    @Override
    public void addSecond(List<byte[]> bodies, long timeMs) {
        for (byte[] body : bodies) {
            var reader = new RecordReader(FORMAT, FIELDS);
            var fields = new FieldBuffer(FIELDS, reader.getRecord(), body.length);
            var timesMs = new LongArrayList();
            Layout.parseBody(reader, body, record -> {
                fields.addRecord();
                timesMs.add(record.getTimeMs());
            });
            int[] indexes = IntStream.range(0, timesMs.size()).toArray();
            records.addBatch(
                    new RetainedBatch(fields, watermark + 1, indexes, timesMs.elements(), timeMs, latestTimeMs));
            watermark += indexes.length;
            latestTimeMs = timeMs;
        }
        records.maintain(new SiteTime(timeMs, OptionalLong.of(timeMs), true, 0), 0, 0, false);
    }

    @Override
    public List<KeyCount> rankValues(String field, @Nullable String key, int k) throws IOException {
        List<KeyMatch> matches = key == null ? List.of() : List.of(new KeyMatch(List.of("key"), "", Key.of(key)));
        RankingDefinition query = RankingDefinition.fromFields(Map.of("key", field))
                .withWindow(new Window.Past(1, latestTimeMs + 1, matches));
        int version = catalog.version() + 1;
        catalog = catalog.withoutRanking(version, RankingCatalog.QUERY_PREFIX)
                .withRanking(version, RankingCatalog.QUERY_PREFIX, query, 0);
        records.applyCatalog(catalog);
        return records.sealCut(catalog.listQueries().get(0).id())
                .findLargest(0, k, Long.MAX_VALUE)
                .keys();
    }

    @Override
    public void close() throws IOException {
        records.close();
        disk.close();
    }
}
