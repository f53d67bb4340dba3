package io.edgetopk.protocol.ranking;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts a {@link RankingDefinition} from and to the fields of its JSON object. A null value is an absent field. */
final class DefinitionFields {
    private static final List<String> NAMES = List.of(
            "key",
            "separator",
            "where",
            "weight",
            "window",
            "step",
            "time_zone",
            "grace",
            "k",
            "exact_counts",
            "sites",
            "ttl",
            "backfill");

    private final Map<String, ?> fields;

    private DefinitionFields(Map<String, ?> fields) {
        this.fields = fields;
    }

    static RankingDefinition readDefinition(Map<String, ?> fields) {
        for (String name : fields.keySet()) {
            if (!NAMES.contains(name)) {
                throw new IllegalArgumentException(
                        name + " is not a field of a ranking; expected " + String.join(", ", NAMES));
            }
        }
        var reader = new DefinitionFields(fields);
        return new RankingDefinition(
                reader.readProjection(),
                reader.readWindow(),
                reader.readValue("k", Integer.class, "an integer", RankingDefinition.DEFAULT_K),
                reader.readValue("exact_counts", Boolean.class, "true or false", false),
                reader.readSiteLabels(),
                reader.readTtl(),
                reader.readBackfill());
    }

    static Map<String, Object> writeDefinition(RankingDefinition definition) {
        Map<String, Object> fields = new LinkedHashMap<>();
        RecordProjection projection = definition.projection();
        fields.put("key", projection.key().listTexts());
        fields.put("separator", projection.separator());
        fields.put(
                "where",
                projection.conditions().stream().map(Condition::toString).toList());
        if (projection.weightField() != null) {
            fields.put("weight", projection.weightField());
        }
        if (definition.window() instanceof Window.Sliding sliding) {
            fields.put("window", Durations.formatDuration(sliding.durationMs()));
            fields.put("step", Durations.formatDuration(sliding.stepMs()));
        } else if (definition.window() instanceof Window.Calendar calendar) {
            fields.put("window", calendar.period().name().toLowerCase(Locale.ROOT));
            fields.put("time_zone", calendar.zoneId());
            fields.put("grace", Durations.formatDuration(calendar.graceMs()));
        } else {
            fields.put("window", "all");
        }
        fields.put("k", definition.k());
        fields.put("exact_counts", definition.exactCounts());
        if (!definition.siteLabels().isEmpty()) {
            fields.put("sites", definition.siteLabels());
        }
        if (definition.ttlMs() != RankingDefinition.NO_TTL) {
            fields.put("ttl", Durations.formatDuration(definition.ttlMs()));
        }
        if (definition.backfillMs() != RankingDefinition.DEFAULT_BACKFILL) {
            fields.put(
                    "backfill",
                    definition.backfillMs() == 0 ? "none" : Durations.formatDuration(definition.backfillMs()));
        }
        return fields;
    }

    private RecordProjection readProjection() {
        Object weight = fields.get("weight");
        boolean isUnweighted = weight == null || weight.toString().equals("1");
        return new RecordProjection(
                KeyFields.parse(readTexts("key", RecordProjection.KEY.keyFields()), readText("separator", "")),
                readTexts("where", List.of()).stream().map(Condition::parse).toList(),
                isUnweighted ? null : readValue("weight", String.class, "the name of a field", ""));
    }

    private SortedMap<String, String> readSiteLabels() {
        String expected = "an object of labels, such as {\"region\": \"asia\"}";
        Map<?, ?> object = readValue("sites", Map.class, expected, Map.of());
        SortedMap<String, String> labels = new TreeMap<>();
        object.forEach((name, value) -> {
            if (!(value instanceof String text)) {
                throw createError("sites", object, expected);
            }
            labels.put(name.toString(), text);
        });
        return labels;
    }

    private Window readWindow() {
        String text = readText("window", "all");
        Window window = switch (text.toLowerCase(Locale.ROOT)) {
            case "all" -> Window.ALL;
            case "hour", "day", "week", "month" ->
                new Window.Calendar(Window.Period.valueOf(text.toUpperCase(Locale.ROOT)), readZone(), readGrace());
            default -> {
                long durationMs = readDuration("window", "all, hour, day, week, month, or a duration from 10s to 7d");
                yield fields.get("step") == null
                        ? Window.Sliding.withDefaultStep(durationMs)
                        : new Window.Sliding(durationMs, readDuration("step", "a duration of 1s or more, such as 10s"));
            }
        };
        if (fields.get("step") != null && !(window instanceof Window.Sliding)) {
            throw new IllegalArgumentException("step needs a window that is a duration, not '" + text + "'");
        }
        for (String name : List.of("time_zone", "grace")) {
            if (fields.get(name) != null && !(window instanceof Window.Calendar)) {
                throw new IllegalArgumentException(
                        name + " needs the window hour, day, week or month, not '" + text + "'");
            }
        }
        return window;
    }

    private long readDuration(String name, String expected) {
        long durationMs = Durations.parseDuration(readText(name, ""));
        if (durationMs < 0) {
            throw createError(name, fields.get(name), expected);
        }
        return durationMs;
    }

    private long readTtl() {
        if (readText("ttl", "none").equalsIgnoreCase("none")) {
            return RankingDefinition.NO_TTL;
        }
        String expected = "none, or a duration of 1s or more, such as 1h";
        long ttlMs = readDuration("ttl", expected);
        if (ttlMs == 0) {
            throw createError("ttl", fields.get("ttl"), expected);
        }
        return ttlMs;
    }

    private long readBackfill() {
        if (fields.get("backfill") == null) {
            return RankingDefinition.DEFAULT_BACKFILL;
        }
        return readText("backfill", "").equalsIgnoreCase("none")
                ? 0
                : readDuration("backfill", "none, or a duration such as 10m");
    }

    private long readGrace() {
        return fields.get("grace") == null
                ? Window.Calendar.DEFAULT_GRACE_MS
                : readDuration("grace", "a duration from 0s to 1d");
    }

    private ZoneId readZone() {
        String text = readText("time_zone", "UTC");
        try {
            return ZoneId.of(ZoneId.getAvailableZoneIds().stream()
                    .filter(text::equalsIgnoreCase)
                    .findAny()
                    .orElse(text));
        } catch (DateTimeException e) {
            throw createError("time_zone", text, "an IANA name such as Europe/Berlin, or an offset such as +05:30");
        }
    }

    /** Accepts one string in place of a list. */
    private List<String> readTexts(String name, List<String> defaultTexts) {
        Object value = fields.get(name);
        if (value == null) {
            return defaultTexts;
        }
        List<?> elements = value instanceof List<?> list ? list : List.of(value);
        if (!elements.stream().allMatch(String.class::isInstance)) {
            throw createError(name, value, "a list of strings");
        }
        return elements.stream().map(String.class::cast).toList();
    }

    private String readText(String name, String defaultText) {
        return readValue(name, String.class, "a string", defaultText);
    }

    private <T> T readValue(String name, Class<T> type, String expected, T defaultValue) {
        Object value = fields.get(name);
        if (value != null && !type.isInstance(value)) {
            throw createError(name, value, expected);
        }
        return value == null ? defaultValue : type.cast(value);
    }

    private static IllegalArgumentException createError(String name, @Nullable Object value, String expected) {
        return new IllegalArgumentException(name + "='" + value + "' must be " + expected);
    }
}
