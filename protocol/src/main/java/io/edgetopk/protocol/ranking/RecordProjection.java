package io.edgetopk.protocol.ranking;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a ranking takes from each record. Rankings with equal projections count the same keys with the same weights.
 *
 *  @param conditions the conditions that a record must all meet
 * @param weightField the field that is summed, or null if each record counts 1
 */
public record RecordProjection(
        KeyFields key, List<Condition> conditions, @Nullable String weightField) {

    // These limits bound the size of a definition, which every site receives, and the work for each record.
    static final int MAX_LIST_SIZE = 16;
    private static final int MAX_TEXT_LENGTH = 256;

    /** Counts each record under its field {@code key}. */
    public static final RecordProjection KEY = new RecordProjection(List.of("key"), "", List.of(), null);

    public RecordProjection {

        conditions = List.copyOf(conditions);
        if (conditions.size() > MAX_LIST_SIZE) {
            throw new IllegalArgumentException(
                    "where has " + conditions.size() + " conditions; it may have " + MAX_LIST_SIZE);
        }

        if (weightField != null) {
            checkFieldName("weight", weightField);
        }
    }

    /** Creates a projection whose key has no network. */
    public RecordProjection(
            List<String> keyFields, String separator, List<Condition> conditions, @Nullable String weightField) {
        this(new KeyFields(keyFields, separator, List.of()), conditions, weightField);
    }

    public List<String> keyFields() {
        return key.names();
    }

    public String separator() {
        return key.separator();
    }

    public static void checkFieldName(String parameter, String name) {
        checkText(parameter, name);
        if (name.isEmpty() || !name.equals(name.strip()) || name.contains(",")) {
            throw new IllegalArgumentException(
                    parameter + " has the field name '" + name + "'; it must be one name, without commas or padding");
        }
    }

    static void checkText(String parameter, String text) {
        if (text.length() > MAX_TEXT_LENGTH
                || text.contains("\n")
                || !StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw new IllegalArgumentException(
                    parameter + " must be valid Unicode of at most " + MAX_TEXT_LENGTH + " characters, on one line");
        }
    }
}
