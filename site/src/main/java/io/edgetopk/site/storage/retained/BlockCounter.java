package io.edgetopk.site.storage.retained;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.KeyMatch;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.site.ingest.RecordFilter;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.table.KeyHasher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one query to blocks, with the code that applies a ranking to a parsed record. What depends on one field alone is computed once for
 * each of its values in the block. Not thread-safe.
 */
final class BlockCounter {
    private static final long UNKNOWN = Long.MIN_VALUE;
    private static final int[] ALL_ROWS =
            IntStream.range(0, BlockBuilder.MAX_ROWS).toArray();

    /** A function of some fields of {@link #record}: a record's weight, or a negative value if the query leaves it out. */
    private record Step(List<String> fieldNames, LongSupplier function) {}

    /** A match of one field, which needs only the code of its value. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Lookup(String fieldName, byte[] value, int hash) {}

    private final Window.Past window;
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
    /** The rows that remain are the first of {@link #rows}. */
    private int rowCount;

    BlockCounter(RankingDefinition query, KeyHasher hasher) {
        window = (Window.Past) query.window();
        projection = query.projection();
        fieldNames = query.listFieldNames();
        record = new ParsedRecord(fieldNames);
        record.clear(/* isAsciiLine= */ false);
        rankedKey = new JoinedKey(projection.keyFields(), projection.separator());
        for (KeyMatch match : window.matches()) {
            byte[] expected = match.key().toByteArray();
            if (match.keyFields().size() == 1) {
                lookups.add(new Lookup(match.keyFields().get(0), expected, hasher.computeHash(expected)));
            } else {
                var key = new JoinedKey(match.keyFields(), match.separator());
                steps.add(new Step(match.keyFields(), () -> key.isEqualTo(expected) ? 1 : -1));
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
     * Counts the first {@code validRowCount} rows of {@code block}, and returns their total weight.
     *
     * @throws IOException if a column is damaged, before anything is counted
     */
    long countBlock(SegmentReader.Block block, int validRowCount, KeySink sink) throws IOException {
        selectTimes(block, validRowCount);
        for (Lookup lookup : lookups) {
            if (rowCount > 0) {
                applyLookup(lookup, block.readColumn(lookup.fieldName()));
            }
        }
        if (steps.isEmpty()) {
            Arrays.fill(weights, 0, rowCount, 1);
        }
        for (Step step : steps) {
            if (rowCount > 0) {
                applyStep(step, new Fields(block, step.fieldNames()));
            }
        }
        return rowCount == 0 ? 0 : addKeys(new Fields(block, projection.keyFields()), sink);
    }

    private void addFilterStep(String fieldName, List<Condition> conditions, @Nullable String weightField) {
        var part = new RecordProjection(List.of(fieldName), "", conditions, weightField);
        steps.add(new Step(List.of(fieldName), new RecordFilter(part, record)::computeWeight));
    }

    private void selectTimes(SegmentReader.Block block, int validRowCount) throws IOException {
        BlockHeader header = block.getHeader();
        boolean isInside = header.minTimeMs() >= window.fromMs() && header.maxTimeMs() < window.toMs();
        if (isInside) {
            System.arraycopy(ALL_ROWS, 0, rows, 0, validRowCount);
            rowCount = validRowCount;
            return;
        }
        ByteReader deltas = block.readTimeDeltas();
        long timeMs = 0;
        int count = 0;
        for (int row = 0; row < validRowCount; row++) {
            timeMs += deltas.readSignedVarint();
            rows[count] = row;
            count += timeMs >= window.fromMs() && timeMs < window.toMs() ? 1 : 0;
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
            weights[count] = weight;
            count += weight > 0 ? 1 : 0;
        }
        rowCount = count;
    }

    private long addKeys(Fields fields, KeySink sink) {
        long total = 0;
        if (fields.columns.length > 1) {
            for (int index = 0; index < rowCount; index++) {
                fields.loadRow(rows[index]);
                total += rankedKey.addTo(sink, weights[index]);
            }
            return total;
        }
        Column column = fields.columns[0];
        char[] codes = column.getCodes();
        Arrays.fill(valuesByCode, 0, column.getCodeCount(), 0);
        for (int index = 0; index < rowCount; index++) {
            valuesByCode[codes[rows[index]]] += weights[index];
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
        private final int[] indexes;
        private final byte[] separator;
        private final byte[] bytes = new byte[Key.MAX_LENGTH];

        JoinedKey(List<String> names, String separatorText) {
            indexes = findIndexes(names);
            separator = separatorText.getBytes(UTF_8);
        }

        boolean isEqualTo(byte[] expected) {
            if (record.getJoinedLength(indexes, separator.length) != expected.length) {
                return false;
            }
            record.copyJoined(indexes, separator, bytes, 0);
            return Arrays.equals(bytes, 0, expected.length, expected, 0, expected.length);
        }

        /** Returns {@code weight}, or 0 if the record has no valid key. */
        long addTo(KeySink sink, long weight) {
            int length = record.getJoinedLength(indexes, separator.length);
            if (length < 1 || length > bytes.length) {
                return 0;
            }
            record.copyJoined(indexes, separator, bytes, 0);
            if (record.validateKey(bytes, 0, length) != null) {
                return 0;
            }
            sink.addWeight(bytes, 0, length, weight);
            return weight;
        }
    }
}
