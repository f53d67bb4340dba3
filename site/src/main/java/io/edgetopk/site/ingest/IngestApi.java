package io.edgetopk.site.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.edgetopk.client.api.Json;
import io.edgetopk.site.ingest.BatchSubmitter.Body;
import io.edgetopk.site.ingest.BatchSubmitter.Outcome;
import io.edgetopk.site.ingest.otlp.OtlpResponses;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** {@code POST /v1/events} and OTLP's {@code POST /v1/logs}. Each answers when its batch is durable. Thread-safe. */
public final class IngestApi {
    public static final int MAX_BODY_BYTES = 32 << 20;

    /** Cloudflare Logpush and Akamai DataStream send logs only to a destination that has accepted such a record. */
    private static final Pattern DESTINATION_TEST =
            Pattern.compile("\\s*\\{\\s*(\"content\"\\s*:\\s*\"tests?\"|\"access_validation\")[^{}]*}\\s*");

    private static final int MAX_DESTINATION_TEST_BYTES = 128;

    private final String siteId;
    private final Supplier<String> logId;
    private final LongSupplier cutWatermark;
    private final BatchSink sink;
    private final StreamApi streams;
    private final BatchSubmitter submitter;

    /** {@code cutWatermark} bounds the watermarks that the site has reported. It must rise before a later batch is saved. */
    public IngestApi(
            String siteId,
            Supplier<String> logId,
            LongSupplier cutWatermark,
            BatchSink sink,
            LongSupplier monotonicClockMs,
            Metrics metrics) {
        this.logId = logId;
        this.cutWatermark = cutWatermark;
        this.siteId = siteId;
        this.sink = sink;
        streams = new StreamApi(siteId, logId, sink, monotonicClockMs);
        submitter = new BatchSubmitter(sink, streams, metrics);
    }

    public void register(Router router) {
        router.addAsyncRoute("POST", "/v1/positions", AccessScope.INGEST, streams::getPositions);
        router.addAsyncRoute("POST", "/v1/events", AccessScope.INGEST, this::saveEvents)
                .acceptParameters(IngestOptions.PARAMETER_NAMES)
                .formatErrors((error, contentType, query) ->
                        applyRetryPolicy(error, query).toResponse())
                .addAsyncRoute("POST", "/v1/logs", AccessScope.INGEST, this::saveOtlpLogs)
                .acceptParameters(IngestOptions.PARAMETER_NAMES)
                .formatErrors((error, contentType, query) ->
                        OtlpResponses.createError(applyRetryPolicy(error, query), contentType));
    }

    private CompletionStage<Response> saveEvents(Request request) {
        checkLogId(request);
        IngestOptions options = IngestOptions.fromRequest(request);
        boolean isStream = request.getHeader("Stream-Id").isPresent();
        return submitter
                .submitBody(request, options, active -> new Body(request.getBody(), false))
                .thenCompose(outcome -> outcome.saved() == null && isDestinationTest(request.getBody())
                        ? submitter.submitBody(request, options, active -> new Body(ByteBuffer.allocate(0), false))
                        : CompletableFuture.completedFuture(outcome))
                .thenApply(outcome -> createAck(outcome, isStream));
    }

    private static boolean isDestinationTest(ByteBuffer body) {
        return body.remaining() <= MAX_DESTINATION_TEST_BYTES
                && DESTINATION_TEST.matcher(ISO_8859_1.decode(body)).matches();
    }

    private CompletionStage<Response> saveOtlpLogs(Request request) {
        checkLogId(request);
        return new OtlpExport(request, sink, submitter).saveLogs();
    }

    private void checkLogId(Request request) {
        request.getHeader("Log-Id").ifPresent(expected -> {
            if (!expected.equalsIgnoreCase(logId.get())) {
                throw new HttpException(409, "other_log", "Log-Id is not the site's log_id=" + logId.get());
            }
        });
    }

    private Response createAck(Outcome outcome, boolean isStream) {
        AppendResult.Saved saved = outcome.saved();
        return Response.ofJson(saved == null ? 400 : 200, json -> {
            json.writeStartObject();
            if (saved == null) {
                json.writeStringField("code", "invalid_records");
                json.writeStringField(
                        "message",
                        "no record is valid; line " + outcome.rejections().describeFirstError());
            } else {
                json.writeStringField("site", siteId);
                json.writeNumberField("first", saved.first());
                json.writeNumberField("watermark", saved.watermark());
                json.writeBooleanField("duplicate", saved.duplicate());
                if (isStream) {
                    json.writeNumberField("cut_watermark", cutWatermark.getAsLong());
                }
                if (saved.timeMs() > 0) {
                    json.writeNumberField("time_ms", saved.timeMs());
                }
                if (outcome.untimedCount() > 0) {
                    json.writeNumberField("untimed", outcome.untimedCount());
                }
                if (saved.repeatedEventCount() > 0) {
                    json.writeNumberField("repeated", saved.repeatedEventCount());
                }
                if (!outcome.rankings().isEmpty()) {
                    json.writeFieldName("rankings");
                    Json.MAPPER.writeValue(json, outcome.rankings());
                }
            }
            outcome.rejections().writeFields(json);
            json.writeEndObject();
        });
    }

    /**
     * With {@code retry=always}, an error that the site's operator can correct becomes 503, which every sender retries. An
     * invalid or oversized body keeps its status, since it would block the sender's queue for ever.
     */
    private static HttpException applyRetryPolicy(HttpException error, Map<String, List<String>> queryParameters) {
        boolean isCorrectable = error.getStatus() == 401
                || error.getStatus() == 403
                || error.getCode().equals("invalid_parameter")
                || error.getCode().equals("internal_error");
        return isCorrectable && IngestOptions.retriesAlways(queryParameters) ? error.withStatus(503) : error;
    }
}
