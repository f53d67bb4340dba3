package io.edgetopk.site.ingest;

import static io.edgetopk.records.ParsedRecord.KEY_INDEX;
import static io.edgetopk.site.storage.EventBatch.SKIPPED;

import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.records.KeyValidator;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.site.storage.ActiveProjections;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.table.KeyColumn;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adds the current record to a batch: its field {@code key}, and its key and weight in every other projection.
 * Projections with the same key fields share one column, so a key is copied here, and looked up by the store, once.
 */
final class RecordProjector {
    /** The value of a column for one record: a slice or a weight, with a margin for the growth of its array. */
    static final int BYTES_PER_VALUE = 16;

    private final ParsedRecord record;
    private final EventBatch batch;
    private final KeyBuffer keyBuffer;
    private final boolean copiesKey;
    private final boolean ranksKey;
    private final JoinedKey[] joinedKeys;
    private final Target[] targets;

    /** Without {@code copiesKey}, the field {@code key} must be a slice of the array that {@code batch} was reset to. */
    RecordProjector(
            ActiveProjections active, ParsedRecord record, EventBatch batch, KeyBuffer keyBuffer, boolean copiesKey) {
        this.record = record;
        this.batch = batch;
        this.keyBuffer = keyBuffer;
        this.copiesKey = copiesKey;
        ranksKey = active.projections().contains(RecordProjection.KEY);
        Map<RecordProjection, JoinedKey> keys = new LinkedHashMap<>();
        List<Target> otherTargets = new ArrayList<>();
        for (RecordProjection projection : active.projections()) {
            if (!projection.equals(RecordProjection.KEY)) {
                var keyOnly = new RecordProjection(projection.keyFields(), projection.separator(), List.of(), null);
                boolean isKeyField = projection.keyFields().equals(RecordProjection.KEY.keyFields());
                otherTargets.add(
                        new Target(projection, isKeyField ? null : keys.computeIfAbsent(keyOnly, JoinedKey::new)));
            }
        }
        joinedKeys = keys.values().toArray(JoinedKey[]::new);
        targets = otherTargets.toArray(Target[]::new);
    }

    static List<String> listFieldNames(ActiveProjections active) {
        List<String> names = new ArrayList<>();
        for (RecordProjection projection : active.projections()) {
            names.addAll(projection.keyFields());
            projection.conditions().forEach(condition -> names.add(condition.field()));
            if (projection.weightField() != null) {
                names.add(projection.weightField());
            }
        }
        return names;
    }

    int getBytesPerRecord() {
        return BYTES_PER_VALUE * (1 + joinedKeys.length + targets.length);
    }

    /** Returns false, and adds nothing, if the record lacks the ranked field {@code key} and every projection skips it. */
    boolean addRecord() {
        boolean isUsed = record.has(KEY_INDEX) || !ranksKey;
        for (JoinedKey key : joinedKeys) {
            key.isBuilt = false;
        }
        for (Target target : targets) {
            isUsed |= target.evaluate();
        }
        if (!isUsed) {
            return false;
        }
        addKeyField();
        for (JoinedKey key : joinedKeys) {
            key.addToColumn();
        }
        for (Target target : targets) {
            if (target.weights != null) {
                target.weights.add(target.weight);
            }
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
        for (Target target : targets) {
            batch.addProjection(
                    target.projection,
                    target.key == null ? batch.getKeys() : target.key.column,
                    target.weights == null ? null : target.weights.elements());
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
        final int[] indexes;
        final byte[] separator;
        boolean isBuilt;
        boolean isValid;
        int offset;
        int length;

        JoinedKey(RecordProjection projection) {
            indexes =
                    projection.keyFields().stream().mapToInt(record::findIndex).toArray();
            separator = projection.separator().getBytes(StandardCharsets.UTF_8);
        }

        boolean build() {
            if (!isBuilt) {
                isBuilt = true;
                length = record.getJoinedLength(indexes, separator.length);
                isValid = length > 0 && length <= KeyValidator.MAX_KEY_LENGTH;
                if (isValid) {
                    offset = keyBuffer.allocate(length);
                    record.copyJoined(indexes, separator, keyBuffer.getBytes(), offset);
                    isValid = record.validateKey(keyBuffer.getBytes(), offset, offset + length) == null;
                }
            }
            return isValid;
        }

        void addToColumn() {
            if (isBuilt && isValid) {
                addBufferedKey(column, offset, length);
            } else {
                column.addAbsent();
            }
        }
    }

    /** One projection, and its weight for the current record. */
    private final class Target {
        final RecordProjection projection;
        final RecordFilter filter;

        /** Null if the key is the field {@code key}. */
        final @Nullable JoinedKey key;

        final @Nullable LongArrayList weights;
        long weight;

        Target(RecordProjection projection, @Nullable JoinedKey key) {
            this.projection = projection;
            this.key = key;
            filter = new RecordFilter(projection, record);
            weights = filter.isTrivial() ? null : new LongArrayList();
        }

        /** Returns false if the projection skips the record. */
        boolean evaluate() {
            weight = filter.computeWeight();
            if (weight >= 0 && !(key == null ? record.has(KEY_INDEX) : key.build())) {
                weight = SKIPPED;
            }
            return weight >= 0 || weight == EventBatch.FILTERED;
        }
    }
}
