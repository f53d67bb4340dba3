package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.RecordProjection;
import java.util.List;

/**
 * What a ranking takes from the sampled events. Rankings with equal projections share their counts at a site.
 *
 * @param uniqueKeyName tells apart the keys of {@link KeyField#REQUEST_ID} that have other fields too
 */
public record Projection(KeyField keyField, String uniqueKeyName, List<Condition> conditions, boolean isWeighted) {
    /** A field that has another value in every event. */
    public static final String REQUEST_ID_FIELD = "request_id";

    public enum KeyField {
        OBJECT,
        CLIENT,
        REQUEST_ID
    }

    /** Throws an {@link IllegalArgumentException} if {@code source} uses a field that is not modelled. */
    public static Projection of(RecordProjection source) {
        String key = String.join(",", source.key().listTexts());
        KeyField keyField = switch (source.keyFields().contains(REQUEST_ID_FIELD) ? REQUEST_ID_FIELD : key) {
            case "key", "target", "path" -> KeyField.OBJECT;
            case "client" -> KeyField.CLIENT;
            case REQUEST_ID_FIELD -> KeyField.REQUEST_ID;
            default ->
                throw new IllegalArgumentException("key=" + key + " must be key, target, path, client or request_id");
        };
        boolean isWeighted = source.weightField() != null;
        if (isWeighted && !(keyField == KeyField.OBJECT && "bytes".equals(source.weightField()))) {
            throw new IllegalArgumentException("weight=" + source.weightField() + " must be bytes, of paths");
        }
        for (Condition condition : source.conditions()) {
            if (!condition.field().equals("status")) {
                throw new IllegalArgumentException("where=" + condition + " must be a condition on status");
            }
        }
        return new Projection(keyField, keyField == KeyField.REQUEST_ID ? key : "", source.conditions(), isWeighted);
    }

    /** Returns whether events need a client, a status or a size. */
    public boolean needsRecords() {
        return keyField == KeyField.CLIENT || isWeighted || !conditions.isEmpty();
    }

    boolean acceptsStatus(int status) {
        for (Condition condition : conditions) {
            if (!meetsCondition(status, condition)) {
                return false;
            }
        }
        return true;
    }

    private static boolean meetsCondition(int status, Condition condition) {
        String value = condition.value();
        return switch (condition.operator()) {
            case EQUAL -> value.equals(Integer.toString(status));
            case NOT_EQUAL -> !value.equals(Integer.toString(status));
            case PREFIX -> Integer.toString(status).startsWith(value);
            case NOT_PREFIX, SUFFIX, NOT_SUFFIX, SUBSTRING, NOT_SUBSTRING ->
                throw new IllegalArgumentException("where=" + condition + " is not modelled");
            case LESS -> status < Double.parseDouble(value);
            case LESS_OR_EQUAL -> status <= Double.parseDouble(value);
            case GREATER -> status > Double.parseDouble(value);
            case GREATER_OR_EQUAL -> status >= Double.parseDouble(value);
            case IN -> condition.listValues().contains(Integer.toString(status));
            case NOT_IN -> !condition.listValues().contains(Integer.toString(status));
        };
    }
}
