package io.edgetopk.site.ingest;

import static io.edgetopk.site.storage.EventBatch.FILTERED;
import static io.edgetopk.site.storage.EventBatch.INVALID;
import static io.edgetopk.site.storage.EventBatch.SKIPPED;

import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.records.ByteArrays;
import io.edgetopk.records.ParsedRecord;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** Applies the conditions and the weight field of one projection to the current record. */
final class RecordFilter {
    /** 1 TiB, which no response of an edge server reaches. A larger value is a corrupt line or a wrong unit. */
    private static final long MAX_WEIGHT = 1L << 40;

    private final ParsedRecord record;
    private final FieldTest[] tests;
    private final int weightIndex;

    RecordFilter(RecordProjection projection, ParsedRecord record) {
        this.record = record;
        tests = projection.conditions().stream()
                .map(condition -> new FieldTest(condition, record))
                .toArray(FieldTest[]::new);
        weightIndex = projection.weightField() == null ? -1 : record.findIndex(projection.weightField());
    }

    /** Returns true if every record has the weight 1. */
    boolean isTrivial() {
        return tests.length == 0 && weightIndex < 0;
    }

    /** Returns the weight; or FILTERED if a condition is false; or else SKIPPED or INVALID, by the worst field. */
    long computeWeight() {
        long failure = 0;
        for (FieldTest test : tests) {
            long outcome = test.evaluate();
            if (outcome == FILTERED) {
                return FILTERED;
            }
            failure = Math.min(failure, outcome);
        }
        long weight = weightIndex < 0 ? 1 : record.getWholeNumber(weightIndex);
        if (weight < 0 || weight > MAX_WEIGHT) {
            failure = Math.min(failure, record.isUnset(weightIndex) ? SKIPPED : INVALID);
        }
        return failure < 0 ? failure : weight;
    }

    private static final class FieldTest {
        private final ParsedRecord record;
        private final int index;
        private final Condition.Operator operator;
        private final byte[] text;
        private final double number;

        /** Present if the value spells a whole number. */
        private final Optional<BigInteger> wholeNumber;

        FieldTest(Condition condition, ParsedRecord record) {
            this.record = record;
            index = record.findIndex(condition.field());
            operator = condition.operator();
            text = condition.value().getBytes(StandardCharsets.UTF_8);
            wholeNumber = Condition.parseWholeNumber(condition.value());
            number = operator.isNumeric() || wholeNumber.isPresent()
                    ? Double.parseDouble(condition.value())
                    : Double.NaN;
        }

        /** Returns 1, FILTERED, SKIPPED or INVALID. */
        long evaluate() {
            double value = operator.isNumeric() ? record.getNumber(index) : 0;
            if (!record.has(index) || Double.isNaN(value)) {
                return record.isUnset(index) ? SKIPPED : INVALID;
            }
            boolean holds = switch (operator) {
                case EQUAL -> isEqual();
                case NOT_EQUAL -> !isEqual();
                case PREFIX -> hasPrefix();
                case LESS -> value < number;
                case LESS_OR_EQUAL -> value <= number;
                case GREATER -> value > number;
                case GREATER_OR_EQUAL -> value >= number;
            };
            return holds ? 1 : FILTERED;
        }

        private boolean isEqual() {
            return (record.getEnd(index) - record.getStart(index) == text.length && hasPrefix())
                    || (wholeNumber.isPresent()
                            && record.getNumber(index) == number
                            && Condition.parseWholeNumber(record.getText(index)).equals(wholeNumber));
        }

        private boolean hasPrefix() {
            return ByteArrays.startsWith(record.getBytes(index), record.getStart(index), record.getEnd(index), text);
        }
    }
}
