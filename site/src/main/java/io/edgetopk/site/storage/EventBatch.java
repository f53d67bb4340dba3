package io.edgetopk.site.storage;

import static java.util.Objects.requireNonNull;

import io.edgetopk.client.api.RankingOutcome;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.site.storage.dedup.Sender;
import io.edgetopk.site.storage.dedup.StreamRange;
import io.edgetopk.site.storage.retained.FieldBuffer;
import io.edgetopk.site.storage.table.KeyColumn;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A reusable batch of records: the field {@code key} of each, and what the other rankings take from them. Not
 * thread-safe.
 */
public final class EventBatch {
    /** The limit on the UTF-8 length of a producer id or a source name. */
    public static final int MAX_SENDER_NAME_BYTES = 1024;

    /** The sequence of a batch that only its fingerprint identifies. */
    static final long UNASSIGNED_SEQUENCE = 0;

    private static final int BODY_PRODUCER_COUNT = 1024;

    /** The event time of a record that has none. */
    public static final long NO_TIME = Long.MIN_VALUE;

    /** The event time of a record whose time stamp cannot be read. No window counts it. */
    public static final long UNREADABLE_TIME = Long.MIN_VALUE + 1;

    /** The weight of a record that fails a projection's conditions. */
    public static final long FILTERED = -1;

    /** The weight of a record in which a field of the projection is missing. */
    public static final long SKIPPED = -2;

    /** The weight of a record that is skipped because a number of the projection is unreadable or out of range. */
    public static final long INVALID = -3;

    /** How much longer than their grace periods stay open. It is asked only for a batch with an event that is older than the grace. */
    public interface ClosingDelay {
        ClosingDelay NONE = (graceMs, isBacklog) -> 0;

        /** {@code isBacklog} is true if all events of the batch are older than {@code graceMs}. */
        long getDelayMs(long graceMs, boolean isBacklog);
    }

    /** The offsets {@code [start, end)} that one event occupies in a source, such as a line in a file. */
    record SourceRange(String source, long start, long end) {}

    private final KeyColumn keys = new KeyColumn();
    private final Map<RecordProjection, ProjectedColumn> columns = new HashMap<>();
    private long @Nullable [] eventTimesMs;
    private long minStatedTimeMs = Long.MAX_VALUE;
    private long maxEventTimeMs = Long.MAX_VALUE;
    private boolean areEventTimesOmitted;
    private long timeMs;
    private ClosingDelay closingDelay = ClosingDelay.NONE;
    private @Nullable SourceRange[] sourceRanges = new SourceRange[0];
    private @Nullable String producerId;
    private long sequence;
    private long fingerprint;
    private @Nullable StreamRange streamRange;
    private @Nullable PositionQuery positionQuery;
    private @Nullable FieldBuffer retainedFields;
    private boolean isDryRun;
    private Map<String, RankingOutcome> outcomes = Map.of();

    /** Empties the batch, and sets the array that the slices of {@link #addKey} refer to. */
    public void reset(byte[] keyBytes) {
        keys.reset(keyBytes);
        columns.clear();
        eventTimesMs = null;
        minStatedTimeMs = Long.MAX_VALUE;
        areEventTimesOmitted = false;
        timeMs = 0;
        producerId = null;
        streamRange = null;
        positionQuery = null;
        retainedFields = null;
        isDryRun = false;
        if (hasSourceRanges()) {
            sourceRanges = new SourceRange[0];
        }
    }

    /** Adds one record, with its field {@code key}. */
    public void addKey(int offset, int length) {
        keys.addKey(offset, length);
    }

    /** Adds one record that {@link RecordProjection#KEY} skips. */
    public void addRecordWithoutKey() {
        keys.addAbsent();
    }

    public KeyColumn getKeys() {
        return keys;
    }

    /**
     * Supplies a projection other than {@link RecordProjection#KEY}. Call it after the last record is added.
     *
     * @param projectedKeys one entry for each record. Projections that pass the same instance share one lookup a key.
     * @param weights for each record its weight, {@link #FILTERED} or {@link #SKIPPED}. If it is null, a record has
     *     weight 1, or is skipped if its key is absent.
     */
    public void addProjection(RecordProjection projection, KeyColumn projectedKeys, long @Nullable [] weights) {
        addProjection(projection, ProjectedColumn.createFromWeights(projectedKeys, weights));
    }

    public void addProjection(RecordProjection projection, ProjectedColumn column) {
        columns.put(projection, column);
    }

    /** Sets each record's time since the epoch, or {@link #NO_TIME}. Call it after the last record is added. */
    public void setEventTimes(long[] timesMs) {
        eventTimesMs = timesMs;
        maxEventTimeMs = Long.MIN_VALUE;
        for (int record = 0; record < getEventCount(); record++) {
            maxEventTimeMs = Math.max(maxEventTimeMs, timesMs[record] == NO_TIME ? Long.MAX_VALUE : timesMs[record]);
            if (timesMs[record] != NO_TIME) {
                minStatedTimeMs = Math.min(minStatedTimeMs, timesMs[record]);
            }
        }
    }

    /** Notes that the records have times which were not parsed, so that no window may count them. */
    public void markEventTimesOmitted() {
        areEventTimesOmitted = true;
    }

    /** Sets the site's time, which records with no time or a later one get. */
    public void setTimeMs(long siteTimeMs) {
        timeMs = Math.max(0, siteTimeMs);
    }

    /** {@code fields} has one entry for each record. The store takes it over if it saves the batch. */
    public void setRetainedFields(@Nullable FieldBuffer fields) {
        retainedFields = fields;
    }

    @Nullable
    FieldBuffer getRetainedFields() {
        return retainedFields;
    }

    public void setClosingDelay(ClosingDelay delay) {
        closingDelay = delay;
    }

    /**
     * Makes the last added event count only if no event of {@code source} has covered {@code startOffset} before.
     *
     * @param endOffset exclusive. Adjacent ranges are stored as one, so pass the start of the next record if known.
     */
    public void setLastEventSource(String source, long startOffset, long endOffset) {
        checkSenderName("source", source);
        int eventCount = getEventCount();
        if (eventCount == 0 || startOffset < 0 || endOffset <= startOffset) {
            throw new IllegalArgumentException("startOffset=" + startOffset + " and endOffset=" + endOffset
                    + " must be a non-negative, non-empty range, and eventCount=" + eventCount + " must be positive");
        }
        if (sourceRanges.length < eventCount) {
            sourceRanges = Arrays.copyOf(sourceRanges, 2 * eventCount);
        }
        sourceRanges[eventCount - 1] = new SourceRange(source, startOffset, endOffset);
    }

    /**
     * Makes the batch count once.
     *
     * @param bodyFingerprint a hash of the request body that is the same in every process and product version
     */
    public void setProducer(String id, long producerSequence, long bodyFingerprint) {
        checkSenderName("producer id", id);
        if (producerSequence < 1) {
            throw new IllegalArgumentException("producerSequence=" + producerSequence + " must be at least 1");
        }
        producerId = id;
        sequence = producerSequence;
        fingerprint = bodyFingerprint;
    }

    /**
     * Makes the batch a duplicate if a recent one had {@code bodyFingerprint}. The fingerprint selects one of 1,024
     * internal producers, each of which keeps 32. That bounds the state to 1.2 MB, and a fingerprint is forgotten within
     * 10,000 later ones with a probability below 10^-7.
     */
    public void setUniqueBody(long bodyFingerprint) {
        producerId = Sender.BODY_PRODUCER_ID_PREFIX + Math.floorMod(bodyFingerprint, BODY_PRODUCER_COUNT);
        sequence = UNASSIGNED_SEQUENCE;
        fingerprint = bodyFingerprint;
    }

    /** Makes the batch count only if its stream is at the start of {@code range}, and moves the stream to its end. */
    public void setStreamRange(StreamRange range) {
        streamRange = range;
    }

    /** Makes the store answer {@code query}, and save nothing. */
    public void setPositionQuery(PositionQuery query) {
        positionQuery = query;
        markDryRun();
    }

    /** Makes the store compute {@link #getOutcomes}, and save nothing. */
    public void markDryRun() {
        isDryRun = true;
    }

    /** Returns what each ranking does with the records, by its name, once the batch has its result. */
    public Map<String, RankingOutcome> getOutcomes() {
        return outcomes;
    }

    void setOutcomes(Map<String, RankingOutcome> newOutcomes) {
        outcomes = newOutcomes;
    }

    public boolean isDryRun() {
        return isDryRun;
    }

    long @Nullable [] getStatedTimesMs() {
        return eventTimesMs;
    }

    boolean hasUnreadableTime(int record) {
        return eventTimesMs != null && eventTimesMs[record] == UNREADABLE_TIME;
    }

    public int getEventCount() {
        return keys.getSize();
    }

    boolean canSupply(RankingDefinition definition) {
        RecordProjection projection = definition.projection();
        return getEventCount() == 0
                || ((projection.equals(RecordProjection.KEY) || columns.containsKey(projection))
                        && (!areEventTimesOmitted || definition.window().isAllTime()));
    }

    ProjectedColumn getColumn(RecordProjection projection) {
        return projection.equals(RecordProjection.KEY)
                ? ProjectedColumn.createFromWeights(keys, null)
                : requireNonNull(columns.get(projection));
    }

    long getTimeMs() {
        return timeMs;
    }

    /** Returns the time at which {@code record} counts. One before the epoch counts as 0, which is in no window. */
    long getEventTimeMs(int record) {
        return eventTimesMs == null || eventTimesMs[record] == NO_TIME
                ? timeMs
                : Math.max(0, Math.min(eventTimesMs[record], timeMs));
    }

    /** Returns the time up to which a period with {@code graceMs} takes no event of this batch. It may be too high if no event is that old. */
    long findClosedUntilMs(long graceMs) {
        long endMs = timeMs - graceMs;
        return getMinEventTimeMs() < endMs
                ? Math.max(0, endMs - closingDelay.getDelayMs(graceMs, maxEventTimeMs < endMs))
                : endMs;
    }

    /** Returns a lower bound on {@link #getEventTimeMs}. */
    long getMinEventTimeMs() {
        return Math.max(0, Math.min(minStatedTimeMs, timeMs));
    }

    long countFutureEvents(int[] records) {
        long[] timesMs = eventTimesMs;
        return timesMs == null
                ? 0
                : Arrays.stream(records)
                        .filter(record -> timesMs[record] > timeMs)
                        .count();
    }

    @Nullable
    String getProducerId() {
        return producerId;
    }

    @Nullable
    StreamRange getStreamRange() {
        return streamRange;
    }

    @Nullable
    PositionQuery getPositionQuery() {
        return positionQuery;
    }

    long getSequence() {
        return sequence;
    }

    long getFingerprint() {
        return fingerprint;
    }

    boolean hasSourceRanges() {
        return sourceRanges.length > 0;
    }

    @Nullable
    SourceRange getSourceRange(int eventIndex) {
        return eventIndex < sourceRanges.length ? sourceRanges[eventIndex] : null;
    }

    private static void checkSenderName(String parameter, String name) {
        // A UTF-16 code unit takes at most 3 bytes, so short names need no encoding.
        int length = name.length() <= MAX_SENDER_NAME_BYTES / 3
                ? name.length()
                : name.getBytes(StandardCharsets.UTF_8).length;
        if (length < 1 || length > MAX_SENDER_NAME_BYTES) {
            throw new IllegalArgumentException(
                    parameter + " length=" + length + " must be in 1.." + MAX_SENDER_NAME_BYTES + " bytes");
        }
    }
}
