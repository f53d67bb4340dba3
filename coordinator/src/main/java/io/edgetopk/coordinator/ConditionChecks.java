package io.edgetopk.coordinator;

import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.Condition.Operator;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Refuses the conditions of a new definition if no record would meet them. Stored definitions are not checked, so that
 * those of earlier releases still open.
 */
final class ConditionChecks {
    /** An operator of another language, such as {@code $=}, ends up in the field's name, as does nginx's dollar sign. */
    private static final Pattern FOREIGN_FIELD = Pattern.compile("(?is).*[$*~|&?%+:]|\\$.*|not\\s.*|.*\\s(not|is|in)");

    /** A wildcard, a class or list of statuses, or a second condition. */
    private static final Pattern FOREIGN_VALUE = Pattern.compile(
            "(?is)\\*(?!/\\*$).+|(?!\\*/\\*$).+\\*|\\dxx|\\d{3}(\\s*[,|]\\s*\\d{3})+|.*\\s(and|or)\\s+[\\w.-]+\\s*([!^]?=|[<>]).*");

    private ConditionChecks() {}

    /** Throws an {@link IllegalArgumentException} that names the conditions. */
    static void checkCanHold(List<Condition> conditions) {
        for (Condition condition : conditions) {
            if (FOREIGN_FIELD.matcher(condition.field()).matches()) {
                throw new IllegalArgumentException("where='" + condition + "' tests a field named '" + condition.field()
                        + "'; write the bare name and one of = != < <= > >= ^=, such as path^=/video/");
            } else if (FOREIGN_VALUE.matcher(condition.value()).matches()) {
                throw new IllegalArgumentException("where='" + condition + "' would compare with the exact text '"
                        + condition.value() + "'; there are no wildcards, lists or 'or', so use ^= or a range");
            }
            for (Condition other : conditions) {
                if (condition.field().equals(other.field()) && excludes(condition, other)) {
                    throw new IllegalArgumentException("where='" + condition + "' and where='" + other
                            + "' must both hold, which they cannot; for either of them, create two rankings");
                }
            }
        }
    }

    /** It is called in both orders, so each pair of operators appears once. */
    private static boolean excludes(Condition first, Condition second) {
        String value = first.value();
        if (second.operator().isNumeric()) {
            boolean isLowerBound =
                    first.operator() == Operator.GREATER || first.operator() == Operator.GREATER_OR_EQUAL;
            boolean isUpperBound = second.operator() == Operator.LESS || second.operator() == Operator.LESS_OR_EQUAL;
            if (!(first.operator() == Operator.EQUAL && value.matches("-?\\d+(\\.\\d+)?"))
                    && !(isLowerBound && isUpperBound)) {
                return false;
            }
            int order = Double.compare(Double.parseDouble(value), Double.parseDouble(second.value()));
            boolean isStrict = first.operator() == Operator.GREATER
                    || second.operator() == Operator.LESS
                    || second.operator() == Operator.GREATER;
            return order == 0 ? isStrict : (order > 0) == isUpperBound;
        } else if (first.operator() == Operator.PREFIX && second.operator() == Operator.PREFIX) {
            return !value.startsWith(second.value()) && !second.value().startsWith(value);
        }
        return first.operator() == Operator.EQUAL
                && switch (second.operator()) {
                    case EQUAL -> !value.equals(second.value());
                    case NOT_EQUAL -> value.equals(second.value());
                    default -> !value.startsWith(second.value());
                };
    }
}
