package io.edgetopk.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code POST /v1/events}: the batch is saved at positions {@code first..watermark} of the site's log.
 *
 * @param duplicate whether an earlier request with the same producer ID and sequence had saved the batch
 * @param rejected the number of invalid records, which were not counted
 * @param errors the first invalid records
 * @param rejectedByCause the number of invalid records for each cause
 * @param timeMs the time that the site gave to events without one, in milliseconds since the epoch, or 0 if unknown
 * @param rankings what each ranking did with the valid records; empty if none has a problem with any of them
 * @param cutWatermark for a stream's batch: the site has reported no later watermark to a coordinator. Release 0.5 omits it.
 */
public record IngestAck(
        String site,
        long first,
        long watermark,
        boolean duplicate,
        int rejected,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RecordError> errors,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> rejectedByCause,
        long timeMs,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, RankingOutcome> rankings,
        @Nullable Long cutWatermark) {

    public IngestAck {
        errors = errors == null ? List.of() : List.copyOf(errors);
        rejectedByCause =
                rejectedByCause == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(rejectedByCause));
        rankings = rankings == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(rankings));
    }

    public IngestAck(
            String site,
            long first,
            long watermark,
            boolean duplicate,
            int rejected,
            List<RecordError> errors,
            Map<String, Integer> rejectedByCause,
            long timeMs) {
        this(site, first, watermark, duplicate, rejected, errors, rejectedByCause, timeMs, Map.of(), null);
    }

    public IngestAck(
            String site, long first, long watermark, boolean duplicate, int rejected, List<RecordError> errors) {
        this(site, first, watermark, duplicate, rejected, errors, Map.of(), 0);
    }

    /** An invalid record. {@code line} starts at 1. */
    public record RecordError(long line, String cause) {}
}
