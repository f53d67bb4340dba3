package io.edgetopk.coordinator.admin;

import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.Condition.Operator;
import io.edgetopk.transport.IpNetwork;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Refuses the conditions of a new definition if no record would meet them. Stored definitions are not checked, so that
 * those of earlier releases still open.
 */
final class ConditionChecks {
    /** An operator of another language, such as {@code ~=}, ends up in the field's name, as does nginx's dollar sign. */
    private static final Pattern FOREIGN_FIELD = Pattern.compile("(?is).*[$*~|&?%+:]|\\$.*|not\\s.*|.*\\s(not|is|in)");

    /** A wildcard, a class or range of statuses, or a second condition. */
    private static final Pattern FOREIGN_VALUE = Pattern.compile(
            "(?is)\\*(?!/\\*$).+|(?!\\*/\\*$).+\\*|\\dxx|[1-5]\\d\\d(-|\\.\\.)[1-5]\\d\\d|.*\\s(and|or)\\s+[\\w.-]+(\\s*(!?[$*^]?=|[<>])|\\s+(not\\s+)?in\\s).*");

    /** Several words or several paths with commas or bars between them, or several statuses or hosts with spaces or semicolons. */
    private static final Pattern LIST = Pattern.compile(
            "[(\\[{]?([\\w.:-]+(/\\d+)?(\\s*[,|]\\s*[\\w.:-]+(/\\d+)?)+|/[^\\s,|\\\\]*(\\s*[,|]\\s*/[^\\s,|\\\\]*)+)[)\\]}]?"
                    + "|\\d{3}([\\s;]+\\d{3})+|[\\w-]+\\.[\\w.-]+([\\s;]+[\\w-]+\\.[\\w.-]+)+");

    private ConditionChecks() {}

    /** Throws an {@link IllegalArgumentException} that names the conditions. */
    static void checkCanHold(List<Condition> conditions) {
        for (Condition condition : conditions) {
            if (FOREIGN_FIELD.matcher(condition.field()).matches()) {
                throw new IllegalArgumentException("where='" + condition + "' tests a field named '" + condition.field()
                        + "'; write the bare name and one of " + Condition.OPERATOR_LIST + ", such as path^=/video/");
            }
            condition.listWrittenValues().forEach(value -> checkValue(condition, value));
            for (Condition other : conditions) {
                if (condition.field().equals(other.field()) && excludes(condition, other)) {
                    throw new IllegalArgumentException(
                            "where='" + condition + "' and where='" + other
                                    + "' must both hold, which they cannot; for either of them, use one list, as in host in a,b, or two rankings");
                }
            }
        }
    }

    private static void checkValue(Condition condition, String value) {
        String error = "where='" + condition + "' would compare with the exact text '" + value + "'; ";
        String list = condition.field() + (condition.operator().isNegation() ? " not in " : " in ");
        if (FOREIGN_VALUE.matcher(value).matches()) {
            throw new IllegalArgumentException(
                    error + "there are no wildcards or 'or', so use ^=, $=, *=, a list, or >= and <");
        } else if (LIST.matcher(value).matches() && condition.operator().testsPart()) {
            throw new IllegalArgumentException(
                    error + "a prefix, suffix or substring is one text: repeat a negation, or create two rankings");
        } else if (LIST.matcher(value).matches()) {
            throw new IllegalArgumentException(error + "for a list, write '" + list
                    + String.join(",", value.replaceAll("[()\\[\\]{}]", "").split("[\\s,;|]+", -1))
                    + "', in which \\, and \\| stand for those characters");
        } else if (condition.operator().hasList()) {
            var unused = IpNetwork.parse(value);
        } else if (IpNetwork.isValid(value)) {
            throw new IllegalArgumentException(error + "for a network, write '" + list + value + "'");
        }
    }

    /** It is called in both orders, so each pair of operators appears once. */
    private static boolean excludes(Condition first, Condition second) {
        String value = first.value();
        if (first.operator() == Operator.IN) {
            return first.listValues().stream()
                    .allMatch(item -> !IpNetwork.isValid(item)
                            && excludes(new Condition(first.field(), Operator.EQUAL, item), second));
        } else if (second.operator() == Operator.IN) {
            return first.operator() == Operator.EQUAL && excludes(second, first);
        } else if (second.operator() == Operator.NOT_IN) {
            return first.operator() == Operator.EQUAL && second.listValues().contains(value);
        } else if (second.operator().isNumeric()) {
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
        Operator test = second.operator().getPositive();
        if (first.operator() == Operator.EQUAL) {
            return hasPart(value, test, second.value()) == second.operator().isNegation();
        } else if (first.operator() == Operator.SUFFIX && second.operator() == Operator.SUFFIX) {
            return !value.endsWith(second.value()) && !second.value().endsWith(value);
        }
        // Every value that has the first part then has the second.
        return first.operator().testsPart()
                && !first.operator().isNegation()
                && second.operator().isNegation()
                && (test == first.operator() || test == Operator.SUBSTRING)
                && hasPart(value, test, second.value());
    }

    private static boolean hasPart(String value, Operator test, String part) {
        return switch (test) {
            case PREFIX -> value.startsWith(part);
            case SUFFIX -> value.endsWith(part);
            case SUBSTRING -> value.contains(part);
            default -> value.equals(part);
        };
    }
}
