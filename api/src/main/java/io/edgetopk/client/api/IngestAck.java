package io.edgetopk.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * The response of {@code POST /v1/events}: the batch is saved at positions {@code first..watermark} of the site's log.
 *
 * @param duplicate whether an earlier request with the same producer ID and sequence had saved the batch
 * @param rejected the number of invalid records, which were not counted
 * @param errors the first invalid records
 */
public record IngestAck(
        String site,
        long first,
        long watermark,
        boolean duplicate,
        int rejected,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RecordError> errors) {

    public IngestAck {
        errors = errors == null ? List.of() : List.copyOf(errors);
    }

    /** An invalid record. {@code line} starts at 1. */
    public record RecordError(long line, String cause) {}
}
