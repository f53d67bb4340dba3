package io.edgetopk.site.ingest;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.StreamPositions;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.PositionQuery;
import io.edgetopk.site.storage.dedup.StreamRange;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletionStage;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The site holds the position of each stream: the headers that advance it, and {@code POST /v1/positions}. Thread-safe. */
final class StreamApi {
    private static final Pattern STREAM_ID = Pattern.compile("[A-Za-z0-9_-]{1,128}");
    private static final Pattern RANGE = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})");

    private final String processId = UUID.randomUUID().toString();
    private final String siteId;
    private final Supplier<String> logId;
    private final BatchSink sink;
    private final LongSupplier monotonicClockMs;

    StreamApi(String siteId, Supplier<String> logId, BatchSink sink, LongSupplier monotonicClockMs) {
        this.siteId = siteId;
        this.logId = logId;
        this.sink = sink;
        this.monotonicClockMs = monotonicClockMs;
    }

    /** Returns nothing if the request has no stream headers. Throws 400 if they are invalid, and 409 for another process. */
    Optional<StreamRange> readRange(Request request) {
        if (!request.getHeader("Process-Id").orElse(processId).equals(processId)) {
            throw new HttpException(
                    409, "other_process", "Process-Id is not the site's process_id; ask /v1/positions again");
        }
        Optional<String> stream = request.getHeader("Stream-Id");
        Optional<String> rangeText = request.getHeader("Stream-Range");
        if (stream.isEmpty() && rangeText.isEmpty()) {
            return Optional.empty();
        }
        Matcher range = RANGE.matcher(rangeText.orElse(""));
        if (!STREAM_ID.matcher(stream.orElse("")).matches()
                || !range.matches()
                || Long.parseLong(range.group(1)) >= Long.parseLong(range.group(2))
                || request.getHeader("Producer-Id").isPresent()) {
            throw new HttpException(
                    400,
                    "invalid_stream",
                    "Stream-Id must match " + STREAM_ID + ", Stream-Range must be START-END with START below END, and"
                            + " Producer-Id must be absent");
        }
        return Optional.of(
                new StreamRange(stream.get(), Long.parseLong(range.group(1)), Long.parseLong(range.group(2))));
    }

    CompletionStage<Response> getPositions(Request request) {
        var query = new PositionQuery(parseStreams(request));
        var batch = new EventBatch();
        batch.setPositionQuery(query);
        return sink.submitBatch(batch).thenApplyAsync(result -> createResponse(query, result), request.getExecutor());
    }

    private Response createResponse(PositionQuery query, AppendResult result) {
        if (result instanceof AppendResult.Refused refused) {
            throw BatchSubmitter.createError(refused);
        }
        var keptLogs = new TreeMap<String, Long>();
        query.getKeptWatermarks()
                .forEach((id, watermark) -> keptLogs.put(HexFormat.of().toHexDigits(id), watermark));
        List<StreamPositions.Position> positions = query.getStates().stream()
                .map(state -> new StreamPositions.Position(state.end(), state.watermark()))
                .toList();
        OptionalLong keptBeforeMs = query.findKeptBeforeMs(siteId, HexFormat.fromHexDigitsToLong(logId.get()));
        return Response.ofJson(
                200,
                Json.toBytes(new StreamPositions(
                        siteId,
                        logId.get(),
                        processId,
                        monotonicClockMs.getAsLong(),
                        keptLogs,
                        keptBeforeMs.isPresent() ? keptBeforeMs.getAsLong() : null,
                        positions)));
    }

    private static List<String> parseStreams(Request request) {
        StreamPositions.Query query;
        try {
            query = Json.MAPPER.readValue(request.copyBody(), StreamPositions.Query.class);
        } catch (IOException e) {
            query = null;
        }
        if (query == null
                || query.streams() == null
                || query.streams().size() > StreamPositions.MAX_STREAM_COUNT
                || !query.streams().stream()
                        .allMatch(id -> id != null && STREAM_ID.matcher(id).matches())) {
            throw new HttpException(
                    400,
                    "invalid_body",
                    "the body must be a JSON object whose streams has at most " + StreamPositions.MAX_STREAM_COUNT
                            + " ids that match " + STREAM_ID);
        }
        return query.streams();
    }
}
