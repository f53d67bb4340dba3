package io.edgetopk.site.storage.retained;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.KeyFields;
import io.edgetopk.protocol.ranking.KeyMatch;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.site.ingest.KeyJoiner;
import io.edgetopk.site.ingest.RecordFilter;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.table.KeyHasher;
import io.edgetopk.site.storage.table.PaneCounts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one query or backfill to blocks, with the code that applies a ranking to a parsed record. What depends on one field alone is computed once for
 * each of its values in the block. Not thread-safe.
 */
final class BlockCounter {
    private static final long UNKNOWN = Long.MIN_VALUE;

    private static final int[] ALL_ROWS =
            IntStream.range(0, BlockBuilder.MAX_ROWS).toArray();

    /** A function of some fields of {@link #record}: a record's weight, or a negative constant of {@link EventBatch}. */
    private record Step(List<String> fieldNames, LongSupplier function) {}

    /** A match of one field, which needs only the code of its value. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Lookup(String fieldName, byte[] value, int hash) {}

    private final RecordProjection projection;
    private final List<String> fieldNames;
    private final ParsedRecord record;
    private final JoinedKey rankedKey;
    private final List<Lookup> lookups = new ArrayList<>();
    /** The last one gives the weights. */
    private final List<Step> steps = new ArrayList<>();

    private final int[] rows = new int[BlockBuilder.MAX_ROWS];
    private final long[] weights = new long[BlockBuilder.MAX_ROWS];
    private final long[] valuesByCode = new long[BlockBuilder.MAX_ROWS + 1];
    /** By row. It is valid only if the times of the block were needed. */
    private final long[] timesMs = new long[BlockBuilder.MAX_ROWS];

    /** The rows that remain are the first of {@link #rows}. */
    private int rowCount;

    BlockCounter(RankingDefinition query, KeyHasher hasher) {

        projection = query.projection();
        fieldNames = query.listFieldNames();
        record = new ParsedRecord(fieldNames);
        record.clear(/* isAsciiLine= */ false);
        rankedKey = new JoinedKey(projection.key());
        for (KeyMatch match : query.window() instanceof Window.Past past ? past.matches() : List.<KeyMatch>of()) {
            byte[] expected = match.key().toByteArray();
            if (match.fields().isPlainField()) {
                lookups.add(new Lookup(match.fields().names().get(0), expected, hasher.computeHash(expected)));
            } else {
                var key = new JoinedKey(match.fields());
                steps.add(new Step(match.fields().names(), () -> key.isEqualTo(expected) ? 1 : EventBatch.FILTERED));
            }
        }
        for (Condition condition : projection.conditions()) {
            addFilterStep(condition.field(), List.of(condition), null);
        }
        if (projection.weightField() != null) {
            addFilterStep(projection.weightField(), List.of(), projection.weightField());
        }
    }

    List<String> getFieldNames() {
        return fieldNames;
    }

    /**
     * Counts those of the first {@code validRowCount} rows of {@code block} that are in {@code window}, and returns their total weight.
     *
     * @throws IOException if a column is damaged, before anything is counted
     */
    long countBlock(SegmentReader.Block block, int validRowCount, Window.Past window, KeySink sink) throws IOException {
        BlockHeader header = block.getHeader();
        boolean isInside = header.minTimeMs() >= window.fromMs() && header.maxTimeMs() < window.toMs();
        selectRows(block, validRowCount, !isInside, window.fromMs(), window.toMs());
        return rowCount == 0 ? 0 : addKeys(new Fields(block, projection.keyFields()), sink);
    }

    /**
     * Adds the rows of {@code block} that precede {@code step} to it, from the last one on until it is full.
     *
     * @throws IOException if a column is damaged, before anything is added
     */
    void extendStep(SegmentReader.Block block, BackfillScan.Bounds bounds, BackfillStep step) throws IOException {
        BlockHeader header = block.getHeader();
        Window window = bounds.window();
        long pane = Math.max(0, window.getPaneStartMs(header.maxTimeMs()));
        long paneEndMs = window.getPaneEndMs(header.maxTimeMs());
        boolean needsTimes = header.minTimeMs() < Math.max(pane, bounds.windowStartMs());
        selectRows(block, (int) (step.getFirst() - header.first()), needsTimes, bounds.windowStartMs(), Long.MAX_VALUE);
        Fields fields = new Fields(block, rowCount == 0 ? List.of() : projection.keyFields());
        // The latest entry of each value, so that a value in one pane is one entry.
        long[] entriesByCode = valuesByCode;
        char[] codes = fields.columns.length == 1 ? fields.columns[0].getCodes() : null;
        Arrays.fill(entriesByCode, 0, codes == null ? 0 : fields.columns[0].getCodeCount(), UNKNOWN);
        PaneCounts counts = step.getCounts();
        for (int index = rowCount - 1; index >= 0; index--) {
            int row = rows[index];
            if (needsTimes && (timesMs[row] < pane || timesMs[row] >= paneEndMs)) {
                pane = Math.max(0, window.getPaneStartMs(timesMs[row]));
                paneEndMs = window.getPaneEndMs(timesMs[row]);
            }
            long entry = codes == null ? UNKNOWN : entriesByCode[codes[row]];
            long weight = weights[index];
            if (weight >= 0 && entry >= 0 && counts.getPane((int) entry) == pane) {
                counts.increaseCount((int) entry, weight);
                step.recordCounted(weight);
                continue;
            } else if (step.isFull()) {
                step.lowerFirst(header.first() + row + 1, Long.MAX_VALUE);
                return;
            }
            fields.loadRow(row);
            int length = weight < 0 ? KeyJoiner.NO_KEY : rankedKey.build();
            if (length == KeyJoiner.NO_KEY) {
                step.recordSkipped();
                continue;
            }
            step.recordCounted(weight);
            if (weight > 0) {
                entry = counts.addEntry(rankedKey.bytes, 0, length, pane, weight);
                entriesByCode[codes == null ? 0 : codes[row]] = entry;
            }
        }
        step.lowerFirst(header.first(), header.priorTimeMs());
    }

    /** Keeps the rows that no condition filters and, with {@code needsTimes}, whose time is in {@code [fromMs, toMs)}. A skipped row has a negative weight. */
    private void selectRows(SegmentReader.Block block, int validRowCount, boolean needsTimes, long fromMs, long toMs)
            throws IOException {
        if (needsTimes) {
            selectTimes(block, validRowCount, fromMs, toMs);
        } else {
            System.arraycopy(ALL_ROWS, 0, rows, 0, validRowCount);
            rowCount = validRowCount;
        }
        for (Lookup lookup : lookups) {
            if (rowCount > 0) {
                applyLookup(lookup, block.readColumn(lookup.fieldName()));
            }
        }
        Arrays.fill(weights, 0, rowCount, 1);
        for (Step step : steps) {
            if (rowCount > 0) {
                applyStep(step, new Fields(block, step.fieldNames()));
            }
        }
    }

    private void addFilterStep(String fieldName, List<Condition> conditions, @Nullable String weightField) {
        var part = new RecordProjection(List.of(fieldName), "", conditions, weightField);
        steps.add(new Step(List.of(fieldName), new RecordFilter(part, record)::computeWeight));
    }

    private void selectTimes(SegmentReader.Block block, int validRowCount, long fromMs, long toMs) throws IOException {
        ByteReader deltas = block.readTimeDeltas();
        long timeMs = 0;
        int count = 0;
        for (int row = 0; row < validRowCount; row++) {
            timeMs += deltas.readSignedVarint();
            timesMs[row] = timeMs;
            rows[count] = row;
            count += timeMs >= fromMs && timeMs < toMs ? 1 : 0;
        }
        rowCount = count;
    }

    private void applyLookup(Lookup lookup, Column column) {
        int code = column.findCode(lookup.value(), lookup.hash());
        int count = 0;
        if (code != Column.ABSENT) {
            char[] codes = column.getCodes();
            for (int index = 0; index < rowCount; index++) {
                if (codes[rows[index]] == code) {
                    rows[count++] = rows[index];
                }
            }
        }
        rowCount = count;
    }

    private void applyStep(Step step, Fields fields) {
        char[] codes = fields.columns.length == 1 ? fields.columns[0].getCodes() : null;
        if (codes != null) {
            Arrays.fill(valuesByCode, 0, fields.columns[0].getCodeCount(), UNKNOWN);
        }
        int count = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            long weight = codes == null ? UNKNOWN : valuesByCode[codes[row]];
            if (weight == UNKNOWN) {
                fields.loadRow(row);
                weight = step.function().getAsLong();
                if (codes != null) {
                    valuesByCode[codes[row]] = weight;
                }
            }
            rows[count] = row;
            weights[count] = weights[index] < 0 ? EventBatch.SKIPPED : weight;
            count += weight == EventBatch.FILTERED ? 0 : 1;
        }
        rowCount = count;
    }

    private long addKeys(Fields fields, KeySink sink) {
        long total = 0;
        if (fields.columns.length > 1) {
            for (int index = 0; index < rowCount; index++) {
                fields.loadRow(rows[index]);
                total += weights[index] > 0 ? rankedKey.addTo(sink, weights[index]) : 0;
            }
            return total;
        }
        Column column = fields.columns[0];
        char[] codes = column.getCodes();
        Arrays.fill(valuesByCode, 0, column.getCodeCount(), 0);
        for (int index = 0; index < rowCount; index++) {
            valuesByCode[codes[rows[index]]] += Math.max(0, weights[index]);
        }
        for (int code = 0; code < column.getCodeCount(); code++) {
            if (valuesByCode[code] > 0) {
                column.copyValue(code, record, fields.indexes[0]);
                total += rankedKey.addTo(sink, valuesByCode[code]);
            }
        }
        return total;
    }

    private int[] findIndexes(List<String> names) {
        return names.stream().mapToInt(record::findIndex).toArray();
    }

    /** Some columns of a block, and their indexes in {@link #record}. */
    private final class Fields {
        final Column[] columns;
        final int[] indexes;

        Fields(SegmentReader.Block block, List<String> names) throws IOException {
            indexes = findIndexes(names);
            columns = new Column[indexes.length];
            for (int index = 0; index < columns.length; index++) {
                columns[index] = block.readColumn(names.get(index));
            }
        }

        void loadRow(int row) {
            for (int index = 0; index < columns.length; index++) {
                columns[index].copyValue(columns[index].getCodes()[row], record, indexes[index]);
            }
        }
    }

    /** The key that some fields of {@link #record} give. */
    private final class JoinedKey {
        private final KeyJoiner joiner;
        private final byte[] bytes = new byte[Key.MAX_LENGTH];

        JoinedKey(KeyFields fields) {
            joiner = new KeyJoiner(fields, record);
        }

        boolean isEqualTo(byte[] expected) {
            return joiner.prepareKey() == expected.length
                    && joiner.tryCopyKey(bytes, 0, expected.length)
                    && Arrays.equals(bytes, 0, expected.length, expected, 0, expected.length);
        }

        /** Writes the key to {@link #bytes}, and returns its length or {@link KeyJoiner#NO_KEY}. */
        int build() {
            int length = joiner.prepareKey();
            return length != KeyJoiner.NO_KEY && joiner.tryCopyKey(bytes, 0, length) ? length : KeyJoiner.NO_KEY;
        }

        /** Returns {@code weight}, or 0 if the record has no valid key. */
        long addTo(KeySink sink, long weight) {
            int length = build();
            if (length == KeyJoiner.NO_KEY) {
                return 0;
            }
            sink.addWeight(bytes, 0, length, weight);
            return weight;
        }
    }
}
