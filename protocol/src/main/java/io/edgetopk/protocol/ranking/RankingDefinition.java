package io.edgetopk.protocol.ranking;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import java.time.DateTimeException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.regex.Pattern;

/**
 * What one ranking counts, over which times, and how much of it is published. Validation throws an {@link
 * IllegalArgumentException} whose message starts with the name of the JSON field.
 *
 * @param exactCounts true if each published count must be exact, not only the order
 * @param siteLabels the labels that a site must all have to be ranked
 * @param ttlMs how long after its creation the ranking is deleted, or {@link #NO_TTL}
 * @param backfillMs how far before its creation the ranking counts from the retained records, or {@link #DEFAULT_BACKFILL}
 */
public record RankingDefinition(
        RecordProjection projection,
        Window window,
        int k,
        boolean exactCounts,
        SortedMap<String, String> siteLabels,
        long ttlMs,
        long backfillMs) {
    public static final long NO_TTL = 0;

    /** The whole of a window, and nothing in a ranking over all time. */
    public static final long DEFAULT_BACKFILL = -1;

    public static final String DEFAULT_NAME = "default";
    public static final int DEFAULT_K = 100;
    public static final int MAX_K = 10_000;

    /** A name is safe in a URL path, a metric label and a file name, also where the file system ignores case. */
    private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._-]{0,63}");

    /** Declaration order is part of the binary format. */
    private enum Tag {
        ALL,
        SLIDING,
        CALENDAR,
        /** The site labels precede the window's tag.  */
        SITE_LABELS,
        CALENDAR_WITH_RULES,
        CLOSING,
        PAST,
        RETENTION,
        /** The time to live precedes the site labels. */
        TTL,
        /** The backfill precedes the time to live. */
        BACKFILL,
        /** The networks of the key precede the backfill. */
        NETWORKS
    }

    public RankingDefinition {
        if (k < 1 || k > MAX_K) {
            throw new IllegalArgumentException("k=" + k + " must be in 1.." + MAX_K);
        }
        Labels.checkLabels("sites", siteLabels);
    }

    /** Creates a definition without a time to live, and with the default backfill. */
    public RankingDefinition(
            RecordProjection projection,
            Window window,
            int k,
            boolean exactCounts,
            SortedMap<String, String> siteLabels) {
        this(projection, window, k, exactCounts, siteLabels, NO_TTL, DEFAULT_BACKFILL);
    }

    /** Creates a definition over all sites. */
    public RankingDefinition(RecordProjection projection, Window window, int k, boolean exactCounts) {
        this(projection, window, k, exactCounts, Labels.NONE);
    }

    /** Returns the ranking of the field {@code key} over all time. */
    public static RankingDefinition createDefault(int k, boolean exactCounts) {
        return new RankingDefinition(RecordProjection.KEY, Window.ALL, k, exactCounts);
    }

    public static void checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("name='" + name + "' must be 1 to 64 lowercase letters, digits, '.', '_'"
                    + " or '-', and start with a letter or a digit");
        }
    }

    /** Converts a JSON object, given as maps, lists, strings, numbers and booleans. An unknown field is an error. */
    public static RankingDefinition fromFields(Map<String, ?> fields) {
        return DefinitionFields.readDefinition(fields);
    }

    /** Returns the JSON object of this definition, with its defaults filled in. */
    public Map<String, Object> toFields() {
        return DefinitionFields.writeDefinition(this);
    }

    /** Returns whether {@code other} differs at most in {@code k}, {@code exactCounts}, {@code ttlMs}, {@code backfillMs}, the grace and the rules of its zone. */
    public boolean countsSameEvents(RankingDefinition other) {
        return projection.equals(other.projection)
                && window.countsSameEvents(other.window)
                && siteLabels.equals(other.siteLabels);
    }

    /** Returns each field that the ranking reads from a record, once. */
    public List<String> listFieldNames() {
        Set<String> names = new LinkedHashSet<>(projection.keyFields());
        projection.conditions().forEach(condition -> names.add(condition.field()));
        if (projection.weightField() != null) {
            names.add(projection.weightField());
        }
        if (window instanceof Window.Past past) {
            past.matches().forEach(match -> names.addAll(match.fields().names()));
        }
        return List.copyOf(names);
    }

    /** Returns the time from which a ranking that is created at {@code createdAtMs} wants the retained records. */
    public long computeBackfillStartMs(long createdAtMs) {
        if (backfillMs == DEFAULT_BACKFILL) {
            return window.isAllTime() ? createdAtMs : 0;
        }
        return Math.max(0, createdAtMs - backfillMs);
    }

    /** Returns whether a site with {@code labels} counts and reports this ranking. */
    public boolean selectsSite(Map<String, String> labels) {
        return labels.entrySet().containsAll(siteLabels.entrySet());
    }

    /** Returns the definition with another window. The counts of a closing period or a query are always exact. */
    public RankingDefinition withWindow(Window newWindow) {
        boolean isFinal = newWindow instanceof Window.Closing || newWindow instanceof Window.Past;
        return new RankingDefinition(projection, newWindow, k, exactCounts || isFinal, siteLabels, ttlMs, backfillMs);
    }

    public void write(BitWriter writer) {
        writer.writeList(projection.keyFields(), writer::writeString);
        writer.writeString(projection.separator());
        writer.writeList(projection.conditions(), condition -> {
            writer.writeString(condition.field());
            writer.writeEnum(condition.operator());
            writer.writeString(condition.value());
        });
        writer.writeString(projection.weightField() == null ? "" : projection.weightField());
        if (!projection.key().networks().isEmpty()) {
            writer.writeEnum(Tag.NETWORKS);
            KeyFields.Network.writeAll(writer, projection.key().networks());
        }
        if (backfillMs != DEFAULT_BACKFILL) {
            writer.writeEnum(Tag.BACKFILL);
            writer.writeUnsigned(backfillMs);
        }
        if (ttlMs != NO_TTL) {
            writer.writeEnum(Tag.TTL);
            writer.writeUnsigned(ttlMs);
        }
        if (!siteLabels.isEmpty()) {
            writer.writeEnum(Tag.SITE_LABELS);
            Labels.writeLabels(writer, siteLabels);
        }
        if (window instanceof Window.Sliding sliding) {
            writer.writeEnum(Tag.SLIDING);
            writer.writeUnsigned(sliding.durationMs());
            writer.writeUnsigned(sliding.stepMs());
        } else if (window instanceof Window.Past past) {
            writer.writeEnum(Tag.PAST);
            writer.writeLong(past.fromMs());
            writer.writeLong(past.toMs());
            writer.writeList(past.matches(), match -> match.write(writer));
        } else if (window instanceof Window.Retention retention) {
            writer.writeEnum(Tag.RETENTION);
            writer.writeUnsigned(retention.durationMs());
            writer.writeLong(retention.maxBytes());
        } else if (window instanceof Window.Closing closing) {
            writer.writeEnum(Tag.CLOSING);
            CalendarCodec.writeClosing(writer, closing);
        } else if (window instanceof Window.Calendar calendar && calendar.zoneRules() != null) {
            writer.writeEnum(Tag.CALENDAR_WITH_RULES);
            CalendarCodec.writeCalendar(writer, calendar);
        } else if (window instanceof Window.Calendar calendar) {
            writer.writeEnum(Tag.CALENDAR);
            writer.writeEnum(calendar.period());
            writer.writeString(calendar.zoneId());
        } else {
            writer.writeEnum(Tag.ALL);
        }
        writer.writeUnsigned(k);
        writer.writeBoolean(exactCounts);
    }

    /** Throws {@link MalformedDataException} if the definition is invalid. The result does not depend on the JDK's time zones. */
    public static RankingDefinition read(BitReader reader) {
        try {
            List<String> keyFields = reader.readList(reader::readString);
            String separator = reader.readString();
            List<Condition> conditions = reader.readList(() ->
                    new Condition(reader.readString(), reader.readEnum(Condition.Operator.class), reader.readString()));
            String weightField = reader.readString();
            Tag tag = reader.readEnum(Tag.class);
            List<KeyFields.Network> networks = tag == Tag.NETWORKS ? KeyFields.Network.readAll(reader) : List.of();
            tag = tag == Tag.NETWORKS ? reader.readEnum(Tag.class) : tag;
            long backfillMs = tag == Tag.BACKFILL ? reader.readUnsigned() : DEFAULT_BACKFILL;
            tag = tag == Tag.BACKFILL ? reader.readEnum(Tag.class) : tag;
            long ttlMs = tag == Tag.TTL ? reader.readUnsigned() : NO_TTL;
            tag = tag == Tag.TTL ? reader.readEnum(Tag.class) : tag;
            SortedMap<String, String> siteLabels = tag == Tag.SITE_LABELS ? Labels.readLabels(reader) : Labels.NONE;
            Window window = switch (tag == Tag.SITE_LABELS ? reader.readEnum(Tag.class) : tag) {
                case SITE_LABELS, TTL, BACKFILL, NETWORKS ->
                    throw new MalformedDataException("the ranking definition repeats an optional setting");
                case ALL -> Window.ALL;
                case SLIDING -> new Window.Sliding(reader.readUnsigned(), reader.readUnsigned());
                case CALENDAR -> new Window.Calendar(reader.readEnum(Window.Period.class), reader.readString());
                case CALENDAR_WITH_RULES -> CalendarCodec.readCalendar(reader);
                case CLOSING -> CalendarCodec.readClosing(reader);
                case PAST ->
                    new Window.Past(reader.readLong(), reader.readLong(), reader.readList(() -> KeyMatch.read(reader)));
                case RETENTION -> new Window.Retention(reader.readUnsigned(), reader.readLong());
            };
            return new RankingDefinition(
                    new RecordProjection(
                            new KeyFields(keyFields, separator, networks),
                            conditions,
                            weightField.isEmpty() ? null : weightField),
                    window,
                    reader.readInt("k"),
                    reader.readBoolean(),
                    siteLabels,
                    ttlMs,
                    backfillMs);
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new MalformedDataException("invalid ranking definition: " + e.getMessage());
        }
    }

    public byte[] toBytes() {
        var writer = new BitWriter();
        write(writer);
        return writer.toByteArray();
    }

    public static RankingDefinition fromBytes(byte[] bytes) {
        var reader = new BitReader(bytes);
        RankingDefinition definition = read(reader);
        reader.checkEnd();
        return definition;
    }
}
