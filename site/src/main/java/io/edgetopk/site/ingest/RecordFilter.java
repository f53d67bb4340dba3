package io.edgetopk.site.ingest;

import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.site.storage.EventBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Applies the conditions and the weight fields of some projections to the current record. Not thread-safe. */
public final class RecordFilter {
    /** 1 TiB, which no response of an edge server reaches. A larger value is a corrupt line or a wrong unit. */
    private static final long MAX_WEIGHT = 1L << 40;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record TestedField(FieldConditions conditions, int index, long[] hits) {}

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record WeightField(int index, long[] users) {}

    private final ParsedRecord record;
    private final Verdicts verdicts;
    private final AddressReader address = new AddressReader();
    private final TestedField[] testedFields;
    private final WeightField[] weightFields;
    private final long[] weights;

    /** Creates a filter for {@link #computeWeight}. */
    public RecordFilter(RecordProjection projection, ParsedRecord record) {
        this(new ProjectionIndex(List.of(projection)), record);
    }

    RecordFilter(ProjectionIndex index, ParsedRecord record) {
        this.record = record;
        verdicts = new Verdicts(index.getProjections().size());
        testedFields = new TestedField[index.getConditions().size()];
        Arrays.setAll(testedFields, position -> {
            FieldConditions field = index.getConditions().get(position);
            return new TestedField(field, record.findIndex(field.getFieldName()), field.createHits());
        });
        List<WeightField> fields = new ArrayList<>();
        index.getUsersByWeightField()
                .forEach((name, users) -> fields.add(new WeightField(record.findIndex(name), users)));
        weightFields = fields.toArray(new WeightField[0]);
        weights = new long[weightFields.length];
    }

    /** Returns the weight in the only projection, or {@link EventBatch#FILTERED}, SKIPPED or INVALID. */
    public long computeWeight() {
        evaluateRecord();
        long outcome = verdicts.getOutcome(0);
        return outcome < 0 || weights.length == 0 ? outcome : weights[0];
    }

    /** Returns the instance that {@link #evaluateRecord} fills. */
    Verdicts getVerdicts() {
        return verdicts;
    }

    /** Returns the value of the field at {@code position} of {@link ProjectionIndex#getUsersByWeightField}. */
    long getWeight(int position) {
        return weights[position];
    }

    void evaluateRecord() {
        verdicts.clear();
        for (TestedField field : testedFields) {
            field.conditions().evaluate(record, field.index(), field.hits(), address, verdicts);
        }
        for (int position = 0; position < weights.length; position++) {
            WeightField field = weightFields[position];
            weights[position] = verdicts.isUnfilteredByAny(field.users()) ? record.getWholeNumber(field.index()) : 0;
            if (weights[position] < 0 || weights[position] > MAX_WEIGHT) {
                verdicts.addUnusable(field.users(), record.isUnset(field.index()));
            }
        }
    }
}
