package io.edgetopk.site.ingest;

import static io.edgetopk.records.ParsedRecord.KEY_INDEX;

import io.edgetopk.protocol.ranking.KeyFields;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.site.storage.ActiveProjections;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.ProjectedColumn;
import io.edgetopk.site.storage.table.KeyColumn;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Adds the current record to a batch: its field {@code key}, and its key and weight in every other projection.
 * Projections with the same key fields share one column, so a key is copied here, and looked up by the store, once. A
 * projection that filters the record costs one bit.
 */
final class RecordProjector {
    /** The value of a column for one record: a slice or a weight, with a margin for the growth of its array. */
    static final int BYTES_PER_VALUE = 16;

    private final ParsedRecord record;
    private final EventBatch batch;
    private final KeyBuffer keyBuffer;
    private final boolean copiesKey;
    private final boolean ranksKey;
    private final ProjectionIndex index;
    private final RecordFilter filter;
    private final Verdicts verdicts;
    private final LongArrayList[] weights;
    private final JoinedKey[] joinedKeys;

    /** The projections whose key is the field {@code key}. */
    private final long[] keyFieldUsers;

    /** By the index of the projection. */
    private final ProjectedColumn[] columns;

    /** Without {@code copiesKey}, the field {@code key} must be a slice of the array that {@code batch} was reset to. */
    RecordProjector(
            ActiveProjections active, ParsedRecord record, EventBatch batch, KeyBuffer keyBuffer, boolean copiesKey) {
        this.record = record;
        this.batch = batch;
        this.keyBuffer = keyBuffer;
        this.copiesKey = copiesKey;
        ranksKey = active.projections().contains(RecordProjection.KEY);
        index = ProjectionIndex.getFor(active);
        filter = new RecordFilter(index, record);
        verdicts = filter.getVerdicts();
        columns = new ProjectedColumn[index.getProjections().size()];
        keyFieldUsers = Masks.createEmpty(columns.length);
        List<JoinedKey> keys = new ArrayList<>();
        index.getUsersByKey().forEach((key, users) -> {
            if (key.isPlainField() && key.names().equals(RecordProjection.KEY.keyFields())) {
                Masks.addAll(keyFieldUsers, users);
                createColumns(users, batch.getKeys());
            } else {
                var joined = new JoinedKey(key, users);
                keys.add(joined);
                createColumns(users, joined.column);
            }
        });
        joinedKeys = keys.toArray(new JoinedKey[0]);
        weights = new LongArrayList[index.getUsersByWeightField().size()];
        Arrays.setAll(weights, position -> new LongArrayList());
    }

    static List<String> listFieldNames(ActiveProjections active) {
        List<String> names = ProjectionIndex.getFor(active).getFieldNames();
        return active.retainedFields().isEmpty()
                ? names
                : Stream.concat(names.stream(), active.retainedFields().stream())
                        .toList();
    }

    /** A projection takes three bits, with a margin. */
    int getBytesPerRecord() {
        return BYTES_PER_VALUE * (1 + joinedKeys.length + weights.length) + columns.length;
    }

    /** Returns false, and adds nothing, if the record lacks the ranked field {@code key} and every projection skips it. */
    boolean addRecord() {
        if (columns.length > 0) {
            evaluateProjections();
        }
        if (ranksKey && !record.has(KEY_INDEX) && verdicts.isUnusableByAll()) {
            return false;
        }
        verdicts.markRecord(batch.getEventCount(), columns);
        addKeyField();
        for (JoinedKey key : joinedKeys) {
            key.addToColumn();
        }
        for (int position = 0; position < weights.length; position++) {
            weights[position].add(filter.getWeight(position));
        }
        return true;
    }

    void finishBatch() {
        if (copiesKey) {
            batch.getKeys().setBytes(keyBuffer.getBytes());
        }
        for (JoinedKey key : joinedKeys) {
            key.column.setBytes(keyBuffer.getBytes());
        }
        int position = 0;
        for (long[] users : index.getUsersByWeightField().values()) {
            long[] values = weights[position++].elements();
            BitSet.valueOf(users).stream().forEach(user -> columns[user].setWeights(values));
        }
        for (int user = 0; user < columns.length; user++) {
            batch.addProjection(index.getProjections().get(user), columns[user]);
        }
    }

    private void createColumns(long[] users, KeyColumn keys) {
        BitSet.valueOf(users).stream().forEach(user -> columns[user] = new ProjectedColumn(keys));
    }

    private void evaluateProjections() {
        filter.evaluateRecord();
        if (!record.has(KEY_INDEX)) {
            verdicts.addUnusable(keyFieldUsers, /* isUnset= */ true);
        }
        for (JoinedKey key : joinedKeys) {
            key.build();
        }
    }

    private void addKeyField() {
        int start = record.getStart(KEY_INDEX);
        int length = record.getEnd(KEY_INDEX) - start;
        if (!record.has(KEY_INDEX)) {
            batch.addRecordWithoutKey();
        } else if (copiesKey) {
            int offset = keyBuffer.allocate(length);
            System.arraycopy(record.getBytes(KEY_INDEX), start, keyBuffer.getBytes(), offset, length);
            addBufferedKey(batch.getKeys(), offset, length);
        } else {
            batch.addKey(start, length);
        }
    }

    private void addBufferedKey(KeyColumn column, int offset, int length) {
        if (column.getBytes() != keyBuffer.getBytes()) {
            column.setBytes(keyBuffer.getBytes());
        }
        column.addKey(offset, length);
    }

    /** The key that one list of fields gives. It is built only if a projection counts the record. */
    private final class JoinedKey {
        final KeyColumn column = new KeyColumn();
        final KeyJoiner joiner;
        final long[] users;
        boolean isValid;
        int offset;
        int length;

        JoinedKey(KeyFields fields, long[] users) {
            this.users = users;
            joiner = new KeyJoiner(fields, record);
        }

        void build() {
            isValid = false;
            if (!verdicts.isCountedByAny(users)) {
                return;
            }
            length = joiner.prepareKey();
            if (length != KeyJoiner.NO_KEY) {
                offset = keyBuffer.allocate(length);
                isValid = joiner.tryCopyKey(keyBuffer.getBytes(), offset, length);
            }
            if (!isValid) {
                verdicts.addUnusable(users, /* isUnset= */ true);
            }
        }

        void addToColumn() {
            if (isValid) {
                addBufferedKey(column, offset, length);
            } else {
                column.addAbsent();
            }
        }
    }
}
