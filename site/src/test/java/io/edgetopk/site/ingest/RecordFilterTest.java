package io.edgetopk.site.ingest;

import static io.edgetopk.site.storage.EventBatch.FILTERED;
import static io.edgetopk.site.storage.EventBatch.INVALID;
import static io.edgetopk.site.storage.EventBatch.SKIPPED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.Condition.Operator;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.records.LogFormat;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.records.RecordHandler;
import io.edgetopk.records.RecordReader;
import io.edgetopk.records.Rejection;
import io.netty.util.NetUtil;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the index of many projections with each condition evaluated by itself. */
final class RecordFilterTest {
    private static final List<String> FIELDS = List.of("a", "b", "c");
    private static final List<String> NUMBERS = List.of("0", "-0", "404", "404.0", "500", "1.5", "1.50");
    private static final List<String> TEXTS = Stream.concat(
                    NUMBERS.stream(), Stream.of("0404", "4.04e2", "/", "/a", "/a/b", "/é", "-", "10.0.0.1", "::1"))
            .toList();
    private static final List<String> NETWORKS = List.of(
            "10.0.0.0/8", "10.1.0.0/16", "10.1.2.3/32", "0.0.0.0/0", "::/64", "::/0", "2001:db8::1/33", "ffff::/16");
    private static final List<String> OTHER_VALUES = List.of(
            "",
            "40.4e1",
            "-0.0",
            "502, 404",
            "/a/c",
            "10.1.2.3",
            "7",
            "10.1.2.4",
            "11.0.0.0",
            "255.255.255.255",
            "10.0.0.256",
            "10.0.0",
            "10.0.0.1.",
            "::ffff:10.1.2.3",
            "2001:db8:7fff::",
            "2001:db8:8000::",
            "ffff::1",
            "x/a/b/é");

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 64, 65, 256})
    void eachProjectionGetsTheOutcomeOfItsOwnConditions(int projectionCount) throws Exception {
        List<RecordProjection> projections =
                Stream.generate(this::createProjection).limit(projectionCount).toList();
        var index = new ProjectionIndex(projections);
        var reader = new RecordReader(LogFormat.fromParameters(Map.of("format", "json")), FIELDS);
        var filter = new RecordFilter(index, reader.getRecord());
        var firstFilter = new RecordFilter(projections.get(0), reader.getRecord());
        byte[] lines = Stream.generate(this::createLine)
                .limit(2000)
                .collect(Collectors.joining("\n"))
                .getBytes(UTF_8);
        Set<Long> outcomes = new HashSet<>();

        reader.readLines(lines, 0, lines.length, new RecordHandler() {
            @Override
            public void handleRecord(int line, ParsedRecord record) {
                filter.evaluateRecord();
                for (int position = 0; position < projectionCount; position++) {
                    long weight = computeWeight(projections.get(position), record);
                    outcomes.add(weight < 0 ? weight : 1);
                    assertThat(filter.getVerdicts().getOutcome(position))
                            .as("%s in line %d", projections.get(position), line)
                            .isEqualTo(weight < 0 ? weight : 1);
                }
                assertThat(firstFilter.computeWeight()).isEqualTo(computeWeight(projections.get(0), record));
            }

            @Override
            public void handleRejection(int line, Rejection cause) {
                throw new AssertionError("line=" + line + " is rejected: " + cause);
            }
        });

        assertThat(outcomes).hasSizeGreaterThanOrEqualTo(projectionCount == 1 ? 1 : 4);
    }

    private static long computeWeight(RecordProjection projection, ParsedRecord record) {
        long failure = 0;
        for (Condition condition : projection.conditions()) {
            int field = record.findIndex(condition.field());
            if (!record.has(field) || (condition.operator().isNumeric() && Double.isNaN(record.getNumber(field)))) {
                failure = Math.min(failure, record.isUnset(field) ? SKIPPED : INVALID);
            } else if (!isTrue(condition, record.getText(field), record.getNumber(field))) {
                return FILTERED;
            }
        }
        int weightField = projection.weightField() == null ? -1 : record.findIndex(projection.weightField());
        long weight = weightField < 0 ? 1 : record.getWholeNumber(weightField);
        if (weight < 0) {
            failure = Math.min(failure, record.isUnset(weightField) ? SKIPPED : INVALID);
        }
        return failure < 0 ? failure : weight;
    }

    private static boolean isTrue(Condition condition, String text, double number) {
        return switch (condition.operator()) {
            case EQUAL -> isEqual(text, condition.value());
            case NOT_EQUAL -> !isEqual(text, condition.value());
            case PREFIX -> text.startsWith(condition.value());
            case NOT_PREFIX -> !text.startsWith(condition.value());
            case SUFFIX -> text.endsWith(condition.value());
            case NOT_SUFFIX -> !text.endsWith(condition.value());
            case SUBSTRING -> text.contains(condition.value());
            case NOT_SUBSTRING -> !text.contains(condition.value());
            case LESS -> number < Double.parseDouble(condition.value());
            case LESS_OR_EQUAL -> number <= Double.parseDouble(condition.value());
            case GREATER -> number > Double.parseDouble(condition.value());
            case GREATER_OR_EQUAL -> number >= Double.parseDouble(condition.value());
            case IN -> isListed(text, condition);
            case NOT_IN -> !isListed(text, condition);
        };
    }

    private static boolean isEqual(String text, String operand) {
        return text.equals(operand)
                || (Condition.parseWholeNumber(text).isPresent()
                        && Condition.parseWholeNumber(text).equals(Condition.parseWholeNumber(operand)));
    }

    private static boolean isListed(String text, Condition condition) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(text);
        return condition.listValues().stream()
                .anyMatch(item -> isEqual(text, item)
                        || (address != null && NETWORKS.contains(item) && isInNetwork(address, item)));
    }

    /** Compares the leading binary digits. */
    private static boolean isInNetwork(byte[] address, String network) {
        String[] parts = network.split("/", -1);
        String expected = formatBits(NetUtil.createByteArrayFromIpAddressString(parts[0]));
        String actual = formatBits(address).replaceFirst("^0{80}1{16}", "");
        return actual.length() == expected.length()
                && actual.startsWith(expected.substring(0, Integer.parseInt(parts[1])));
    }

    private static String formatBits(byte[] bytes) {
        return new BigInteger(1, bytes)
                .setBit(Byte.SIZE * bytes.length)
                .toString(2)
                .substring(1);
    }

    private RecordProjection createProjection() {
        List<Condition> conditions =
                Stream.generate(this::createCondition).limit(random.nextInt(4)).toList();
        return new RecordProjection(List.of("key"), "", conditions, random.nextInt(4) == 0 ? choose(FIELDS) : null);
    }

    private Condition createCondition() {
        Operator operator = choose(List.of(Operator.values()));
        String value = choose(operator.isNumeric() ? NUMBERS : TEXTS);
        return new Condition(
                choose(FIELDS),
                operator,
                operator.hasList() ? value + "," + choose(random.nextBoolean() ? TEXTS : NETWORKS) : value);
    }

    private String createLine() {
        return FIELDS.stream()
                .filter(field -> random.nextInt(8) > 0)
                .map(field -> ",\"" + field + "\":\"" + choose(random.nextInt(3) > 0 ? TEXTS : OTHER_VALUES) + "\"")
                .collect(Collectors.joining("", "{\"key\":\"k\"", "}"));
    }

    private <T> T choose(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
