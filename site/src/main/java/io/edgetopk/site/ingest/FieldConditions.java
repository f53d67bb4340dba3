package io.edgetopk.site.ingest;

import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.transport.IpNetwork;
import it.unimi.dsi.fastutil.doubles.DoubleOpenHashSet;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of all projections on one field, indexed by their operands. Immutable.
 *
 * <p>Each condition has one bit: the n-th condition of a projection on this field is that projection's bit in <i>layer</i> n.
 * Each operand has the mask of the conditions that name it. A value's <i>hits</i> are the union of the masks of the operands
 * that it matches, and a condition is false if its hit differs from its sign. So a list or a negation costs nothing, and a new
 * kind of operand only has to add its hits. Texts are found by one hash lookup, prefixes and suffixes by one for each distinct length,
 * networks by a binary search, and substrings in one pass over the value.
 */
final class FieldConditions {
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Comparison(DoublePredicate operand, long[] mask) {}

    /** The mask of each operand, while the tables are built. */
    private static final class Operands {
        final Map<String, long[]> texts = new HashMap<>();
        final Map<String, long[]> prefixes = new HashMap<>();
        final Map<String, long[]> suffixes = new HashMap<>();
        final Map<String, long[]> substrings = new HashMap<>();
        final Map<IpNetwork, long[]> networks = new HashMap<>();
    }

    private final String fieldName;

    /** The length of a layer. */
    private final int wordCount;

    /** The conditions that are not negated. */
    private final long[] positive;

    private final long[] numeric;

    // Each has one layer.
    private final long[] users;
    private final long[] numericUsers;

    private final OperandTable texts;
    private final OperandTable prefixes;
    private final OperandTable suffixes;
    private final @Nullable SubstringTable substrings;
    private final @Nullable NetworkTable networks;
    private final Map<BigInteger, long[]> masksByWholeNumber = new HashMap<>();

    /** Those numbers, so that few values need an exact conversion. */
    private final DoubleOpenHashSet roundedNumbers = new DoubleOpenHashSet();

    private final List<Comparison> comparisons = new ArrayList<>();

    FieldConditions(String fieldName, List<RecordProjection> projections) {
        this.fieldName = fieldName;
        List<List<Condition>> conditions = projections.stream()
                .map(projection -> projection.conditions().stream()
                        .filter(condition -> condition.field().equals(fieldName))
                        .toList())
                .toList();
        users = Masks.createEmpty(projections.size());
        numericUsers = users.clone();
        wordCount = users.length;
        positive = new long
                [wordCount * conditions.stream().mapToInt(List::size).max().orElse(0)];
        numeric = positive.clone();
        Map<Condition, long[]> masksByCondition = new HashMap<>();
        for (int index = 0; index < conditions.size(); index++) {
            for (int layer = 0; layer < conditions.get(index).size(); layer++) {
                Condition condition = conditions.get(index).get(layer);
                Masks.setBit(getMask(masksByCondition, condition), layer * wordCount * Long.SIZE + index);
                Masks.setBit(users, index);
                if (condition.operator().isNumeric()) {
                    Masks.setBit(numericUsers, index);
                }
            }
        }
        var operands = new Operands();
        masksByCondition.forEach((condition, mask) -> addCondition(condition, mask, operands));
        // A value that is one of the texts then needs no conversion.
        operands.texts.forEach((text, mask) -> addHits(mask, findWholeNumberMask(text)));
        texts = new OperandTable(operands.texts);
        prefixes = new OperandTable(operands.prefixes);
        suffixes = new OperandTable(operands.suffixes);
        substrings = operands.substrings.isEmpty() ? null : new SubstringTable(operands.substrings);
        networks = operands.networks.isEmpty() ? null : new NetworkTable(operands.networks, positive.length);
    }

    String getFieldName() {
        return fieldName;
    }

    /** Returns a buffer for {@link #evaluate}. */
    long[] createHits() {
        return new long[positive.length];
    }

    /** Adds the projections with a false or an undecidable condition on the field at {@code index} to {@code verdicts}. */
    void evaluate(ParsedRecord record, int index, long[] hits, AddressReader address, Verdicts verdicts) {
        if (!record.has(index)) {
            verdicts.addUnusable(users, /* isUnset= */ true);
            return;
        }
        Arrays.fill(hits, 0);
        addTextHits(record, index, hits);
        addPartHits(record.getBytes(index), record.getStart(index), record.getEnd(index), hits);
        if (networks != null && address.tryRead(record.getBytes(index), record.getStart(index), record.getEnd(index))) {
            addHits(hits, networks.findMask(address));
        }
        addComparisonHits(record, index, hits, verdicts);
        for (int start = 0; start < hits.length; start += wordCount) {
            for (int word = 0; word < wordCount; word++) {
                verdicts.addFiltered(word, hits[start + word] ^ positive[start + word]);
            }
        }
    }

    private void addTextHits(ParsedRecord record, int index, long[] hits) {
        byte[] bytes = record.getBytes(index);
        int start = record.getStart(index);
        long[] mask = texts.findMask(bytes, start, record.getEnd(index));
        // Adding 0 turns -0 into 0.
        if (mask == null && !roundedNumbers.isEmpty() && roundedNumbers.contains(record.getNumber(index) + 0.0)) {
            mask = findWholeNumberMask(record.getText(index));
        }
        addHits(hits, mask);
    }

    private void addPartHits(byte[] bytes, int start, int end, long[] hits) {
        for (int length : prefixes.getLengths()) {
            if (length > end - start) {
                break;
            }
            addHits(hits, prefixes.findMask(bytes, start, start + length));
        }
        for (int length : suffixes.getLengths()) {
            if (length > end - start) {
                break;
            }
            addHits(hits, suffixes.findMask(bytes, end - length, end));
        }
        if (substrings != null) {
            substrings.addHits(bytes, start, end, hits);
        }
    }

    private void addComparisonHits(ParsedRecord record, int index, long[] hits, Verdicts verdicts) {
        double value = comparisons.isEmpty() ? 0 : record.getNumber(index);
        if (Double.isNaN(value)) {
            addHits(hits, numeric); // They are not false.
            verdicts.addUnusable(numericUsers, record.isUnset(index));
            return;
        }
        for (int position = 0; position < comparisons.size(); position++) {
            if (comparisons.get(position).operand().test(value)) {
                addHits(hits, comparisons.get(position).mask());
            }
        }
    }

    private long @Nullable [] findWholeNumberMask(String text) {
        return Condition.parseWholeNumber(text).map(masksByWholeNumber::get).orElse(null);
    }

    private void addCondition(Condition condition, long[] mask, Operands operands) {
        Condition.Operator operator = condition.operator();
        if (!operator.isNegation()) {
            Masks.addAll(positive, mask);
        }
        for (String operand : condition.listValues()) {
            switch (operator) {
                case EQUAL, NOT_EQUAL -> addText(operand, mask, operands.texts);
                case IN, NOT_IN -> {
                    addText(operand, mask, operands.texts);
                    IpNetwork.parse(operand)
                            .ifPresent(network -> Masks.addAll(getMask(operands.networks, network), mask));
                }
                case PREFIX, NOT_PREFIX -> Masks.addAll(getMask(operands.prefixes, operand), mask);
                case SUFFIX, NOT_SUFFIX -> Masks.addAll(getMask(operands.suffixes, operand), mask);
                case SUBSTRING, NOT_SUBSTRING -> Masks.addAll(getMask(operands.substrings, operand), mask);
                case LESS -> addComparison(operand, mask, limit -> value -> value < limit);
                case LESS_OR_EQUAL -> addComparison(operand, mask, limit -> value -> value <= limit);
                case GREATER -> addComparison(operand, mask, limit -> value -> value > limit);
                case GREATER_OR_EQUAL -> addComparison(operand, mask, limit -> value -> value >= limit);
            }
        }
    }

    private void addText(String text, long[] mask, Map<String, long[]> masksByText) {
        Masks.addAll(getMask(masksByText, text), mask);
        Condition.parseWholeNumber(text).ifPresent(number -> {
            Masks.addAll(getMask(masksByWholeNumber, number), mask);
            roundedNumbers.add(number.doubleValue());
        });
    }

    private void addComparison(String limit, long[] mask, Function<Double, DoublePredicate> predicateFactory) {
        comparisons.add(new Comparison(predicateFactory.apply(Double.valueOf(limit)), mask));
        Masks.addAll(numeric, mask);
    }

    private <K> long[] getMask(Map<K, long[]> masks, K key) {
        return masks.computeIfAbsent(key, unused -> createHits());
    }

    private static void addHits(long[] hits, long @Nullable [] mask) {
        if (mask != null) {
            Masks.addAll(hits, mask);
        }
    }
}
