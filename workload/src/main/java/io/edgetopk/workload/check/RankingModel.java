package io.edgetopk.workload.check;

import static java.util.Objects.requireNonNullElse;

import io.edgetopk.client.api.RankingSpec;
import io.edgetopk.workload.stream.RecordFields;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a ranking counts of the generated events. It is read from the published definition, with none of the product's
 * code. It covers one key field, conditions on the status, and the weight {@code bytes}.
 *
 * @param needsRecords whether the ranking uses a field that plain keys lack
 * @param window null unless the ranking has a duration window, whose start moves by {@code step}
 * @param isRegional whether it has only the sites with certain labels
 */
public record RankingModel(
        KeyField keyField,
        IntPredicate statusFilter,
        boolean isWeighted,
        boolean needsRecords,
        @Nullable Duration window,
        Duration step,
        boolean isRegional) {

    public enum KeyField {
        OBJECT,
        CLIENT,
        STATUS
    }

    public static final String DEFAULT_NAME = "default";

    /** After the name of a ranking, this names its current view in a history. */
    public static final String CURRENT_SUFFIX = "/current";

    /** The definition of the ranking that a new cluster has. */
    public static final RankingSpec DEFAULT_SPEC =
            new RankingSpec(null, null, null, null, null, null, null, null, null);

    public static final RankingModel DEFAULT = parseSpec(DEFAULT_SPEC).orElseThrow();

    /** Returns nothing if {@code spec} uses what this model does not cover. */
    public static Optional<RankingModel> parseSpec(RankingSpec spec) {
        String key = String.join(",", requireNonNullElse(spec.key(), List.of("key")));
        KeyField keyField = switch (key) {
            case "key", "target", "path" -> KeyField.OBJECT;
            case "client" -> KeyField.CLIENT;
            case "status" -> KeyField.STATUS;
            default -> null;
        };
        List<String> conditions = requireNonNullElse(spec.where(), List.of());
        List<Optional<IntPredicate>> filters =
                conditions.stream().map(RankingModel::parseCondition).toList();
        boolean isWeighted = "bytes".equals(spec.weight());
        if (keyField == null || filters.contains(Optional.empty()) || (spec.weight() != null && !isWeighted)) {
            return Optional.empty();
        }
        return Optional.of(new RankingModel(
                keyField,
                filters.stream().map(Optional::orElseThrow).reduce(status -> true, IntPredicate::and),
                isWeighted,
                !key.equals("key") || isWeighted || !conditions.isEmpty(),
                parseDuration(spec.window()),
                requireNonNullElse(parseDuration(spec.step()), Duration.ZERO),
                spec.sites() != null));
    }

    /** Returns the ID under which the event at {@code position} is counted, or a negative one for a single-use key. */
    int projectKey(RecordFields fields, int keyId, long position) {
        return switch (keyField) {
            case OBJECT -> keyId;
            case CLIENT -> fields.getClient(position);
            case STATUS -> fields.getStatus(position);
        };
    }

    /** Returns what the event at {@code position} adds to its key's count. */
    long computeWeight(RecordFields fields, int keyId, long position) {
        if (needsRecords && !statusFilter.test(fields.getStatus(position))) {
            return 0;
        }
        return isWeighted ? fields.getBytes(keyId, position) : 1;
    }

    private static Optional<IntPredicate> parseCondition(String condition) {
        Matcher matcher =
                Pattern.compile("status *(=|!=|<|<=|>|>=) *(\\d{1,9})").matcher(condition);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        int operand = Integer.parseInt(matcher.group(2));
        return Optional.of(
                switch (matcher.group(1)) {
                    case "=" -> status -> status == operand;
                    case "!=" -> status -> status != operand;
                    case "<" -> status -> status < operand;
                    case "<=" -> status -> status <= operand;
                    case ">" -> status -> status > operand;
                    default -> status -> status >= operand;
                });
    }

    private static @Nullable Duration parseDuration(@Nullable String text) {
        Matcher matcher = Pattern.compile("(\\d+)([smhd])").matcher(requireNonNullElse(text, ""));
        if (!matcher.matches()) {
            return null;
        }
        int unitSeconds = Map.of("m", 60, "h", 3_600, "d", 86_400).getOrDefault(matcher.group(2), 1);
        return Duration.ofSeconds(Long.parseLong(matcher.group(1)) * unitSeconds);
    }
}
