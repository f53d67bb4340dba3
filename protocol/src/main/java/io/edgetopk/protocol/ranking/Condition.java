package io.edgetopk.protocol.ranking;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A test of one field of a record, such as {@code status>=500} or {@code host in a,b}. */
public record Condition(String field, Operator operator, String value) {
    public static final String OPERATOR_LIST = "= != < <= > >= ^= !^= $= !$= *= !*= in, not in";

    private static final Pattern SYNTAX = Pattern.compile("(?s)([^=!<>^]*?)(!?[$*^]=|[!<>]?=|[<>])(.*)");

    /** {@code Time in ms>5} compares a field. So a list has no comparison's symbol, or has a comma, or starts as a path. */
    private static final Pattern LIST_SYNTAX =
            Pattern.compile("(?is)([^=!<>^]*?)\\s(not\\s+)?in\\s++([^=!<>^]*|.*,.*|/.*)");

    private static final Pattern LIST_SEPARATOR = Pattern.compile("(?<!\\\\),");
    private static final Pattern LIST_ESCAPE = Pattern.compile("\\\\([,|])");
    private static final Pattern NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{1,19})?");

    /** A leading zero marks an identifier, such as a postal code. */
    private static final Pattern NUMBER_SPELLING =
            Pattern.compile("[+-]?(0|[1-9]\\d{0,31})(\\.\\d{0,32})?([eE][+-]?\\d{1,2})?");

    /** The syntax of other filter languages, which would otherwise be a condition that no record meets. */
    private static final Pattern FOREIGN_VALUE = Pattern.compile("(?s)[=<>~].*|\".*\"|'.*'|.*(&&|\\|\\|).*");

    /** Declaration order is part of the binary format. */
    public enum Operator {
        EQUAL("="),
        NOT_EQUAL("!="),
        PREFIX("^="),
        LESS("<"),
        LESS_OR_EQUAL("<="),
        GREATER(">"),
        GREATER_OR_EQUAL(">="),
        IN(" in "),
        NOT_IN(" not in "),
        NOT_PREFIX("!^="),
        SUFFIX("$="),
        NOT_SUFFIX("!$="),
        SUBSTRING("*="),
        NOT_SUBSTRING("!*=");

        private final String symbol;

        Operator(String symbol) {
            this.symbol = symbol;
        }

        /** Returns true if the operands are numbers, and false if they can be any text. */
        public boolean isNumeric() {
            return compareTo(LESS) >= 0 && compareTo(GREATER_OR_EQUAL) <= 0;
        }

        /** Returns the operator that this one negates, or else this one. */
        public Operator getPositive() {
            return switch (this) {
                case NOT_EQUAL -> EQUAL;
                case NOT_IN -> IN;
                case NOT_PREFIX -> PREFIX;
                case NOT_SUFFIX -> SUFFIX;
                case NOT_SUBSTRING -> SUBSTRING;
                default -> this;
            };
        }

        public boolean isNegation() {
            return getPositive() != this;
        }

        /** Returns true for a test of a prefix, a suffix or a substring. */
        public boolean testsPart() {
            return getPositive() == PREFIX || getPositive() == SUFFIX || getPositive() == SUBSTRING;
        }

        /** Returns true if the value is a list of texts and networks. */
        public boolean hasList() {
            return this == IN || this == NOT_IN;
        }
    }

    public Condition {
        RecordProjection.checkFieldName("where", field);
        RecordProjection.checkText("where", value);
        if (operator.isNumeric() && !NUMBER.matcher(value).matches()) {
            throw new IllegalArgumentException(
                    "where='" + field + operator.symbol + value + "' must have a number after " + operator.symbol);
        } else if (operator.hasList()) {
            splitList(value).forEach(Condition::checkListItem);
        } else if (value.isEmpty() && operator.testsPart() && operator != Operator.PREFIX) {
            throw new IllegalArgumentException(
                    "where='" + field + operator.symbol + "' must have a text after " + operator.symbol);
        }
    }

    /** Parses {@code FIELD OPERATOR VALUE}. Spaces around the field and the value are ignored. */
    public static Condition parse(String text) {
        Matcher list = LIST_SYNTAX.matcher(text);
        if (list.matches()) {
            Operator operator = list.group(2) == null ? Operator.IN : Operator.NOT_IN;
            return new Condition(list.group(1).strip(), operator, String.join(",", splitList(list.group(3))));
        }
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()
                || FOREIGN_VALUE.matcher(matcher.group(3).strip()).matches()) {
            throw new IllegalArgumentException("where='" + text + "' must be one field, one of " + OPERATOR_LIST + ","
                    + " and a value without quotes, such as status>=500 or host in a,b");
        }
        Operator operator = Arrays.stream(Operator.values())
                .filter(candidate -> candidate.symbol.equals(matcher.group(2)))
                .findFirst()
                .orElseThrow();
        return new Condition(
                matcher.group(1).strip(), operator, matcher.group(3).strip());
    }

    /** Returns the items of a list as they are written, or else the one value. */
    public List<String> listWrittenValues() {
        return operator.hasList() ? splitList(value) : List.of(value);
    }

    /** Returns {@link #listWrittenValues} without a list's escapes, which are {@code \,} and {@code \|}. */
    public List<String> listValues() {
        return listWrittenValues().stream()
                .map(item -> operator.hasList() ? LIST_ESCAPE.matcher(item).replaceAll("$1") : item)
                .toList();
    }

    private static List<String> splitList(String list) {
        return Arrays.stream(LIST_SEPARATOR.split(list, -1)).map(String::strip).toList();
    }

    private static void checkListItem(String item) {
        if (item.isEmpty() || "([{\"'".indexOf(item.charAt(0)) >= 0) {
            throw new IllegalArgumentException("where has the list item '" + item
                    + "'; write a list without brackets, quotes or empty items, such as host in a,b");
        }
    }

    /**
     * Returns the whole number that {@code text} spells, as {@code 404}, {@code 404.0} and {@code 4.04e2} do. {@code =} and
     * {@code !=} compare two of those by value, and any other text as bytes: the versions 1.1 and 1.10 differ.
     */
    public static Optional<BigInteger> parseWholeNumber(String text) {
        return Optional.of(text)
                .filter(NUMBER_SPELLING.asMatchPredicate())
                .map(number -> new BigDecimal(number).stripTrailingZeros())
                .filter(number -> number.scale() <= 0)
                .map(BigDecimal::toBigInteger);
    }

    /** Release 0.3 accepted {@code a$=b} as a test of the field {@code a$}, which a space keeps apart from a suffix. */
    @Override
    public String toString() {
        boolean needsSpace = operator == Operator.EQUAL && (field.endsWith("$") || field.endsWith("*"));
        return field + (needsSpace ? " " : "") + operator.symbol + value;
    }
}
