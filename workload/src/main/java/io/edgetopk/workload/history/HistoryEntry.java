package io.edgetopk.workload.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.edgetopk.client.api.RankingSpec;
import io.edgetopk.client.api.TopK;
import org.jspecify.annotations.Nullable;

/** One thing that a load process observed. {@code site} is an index into {@link RunDescription#logs()}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = HistoryEntry.LogExtent.class, name = "extent"),
    @JsonSubTypes.Type(value = HistoryEntry.Acknowledgement.class, name = "ack"),
    @JsonSubTypes.Type(value = HistoryEntry.Answer.class, name = "answer"),
    @JsonSubTypes.Type(value = HistoryEntry.Definition.class, name = "definition"),
    @JsonSubTypes.Type(value = HistoryEntry.WanTraffic.class, name = "wan"),
    @JsonSubTypes.Type(value = HistoryEntry.IpTraffic.class, name = "ip"),
    @JsonSubTypes.Type(value = HistoryEntry.Failure.class, name = "failure")
})
public sealed interface HistoryEntry {
    /** Returns the time of the observation, in milliseconds since the epoch. */
    long timeMs();

    /**
     * The site's log holds the first {@code eventCount} events of its stream, from before the run. If {@code isCertain}
     * is false, it may hold them: the outcome of the run's last request is unknown.
     */
    record LogExtent(long timeMs, int site, long eventCount, boolean isCertain) implements HistoryEntry {}

    /**
     * The site put the next {@code eventCount} events of its stream at the positions {@code first..watermark}.
     *
     * @param latencyUs the time since the first attempt to send the batch
     * @param eventTimeMs the time by which windows count the events
     */
    record Acknowledgement(
            long timeMs, int site, long first, long watermark, int eventCount, long latencyUs, long eventTimeMs)
            implements HistoryEntry {}

    /**
     * A reader received an answer.
     *
     * @param answer null only in a history file, where it stands for the last content recorded for {@code version}
     */
    record Answer(
            long timeMs,
            String ranking,
            String readerId,
            long startedAtMs,
            long version,
            @Nullable TopK answer) implements HistoryEntry {}

    /** The cluster has the ranking {@code name} from now on, or no longer has it if {@code spec} is null. */
    record Definition(long timeMs, String name, @Nullable RankingSpec spec) implements HistoryEntry {}

    /**
     * One site's traffic with the coordinators in the last {@code durationMs}, in both directions, with TLS.
     *
     * @param eventBytes the size as text of the events that the site acknowledged meanwhile
     */
    record WanTraffic(long timeMs, long durationMs, long messageCount, long byteCount, long eventBytes)
            implements HistoryEntry {}

    /** The IP traffic of a machine with {@code siteCount} sites in the last {@code durationMs}, in both directions. */
    record IpTraffic(long timeMs, long durationMs, int siteCount, long byteCount) implements HistoryEntry {}

    /** A part of the run ended early, so the run proves less than it was meant to. */
    record Failure(long timeMs, String message) implements HistoryEntry {}
}
