package io.edgetopk.site.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.edgetopk.client.api.IngestAck.RecordError;
import io.edgetopk.site.ingest.BatchSubmitter.Outcome;
import io.edgetopk.site.ingest.otlp.OtlpLogs;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletionStage;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** {@code POST /v1/events} and OTLP's {@code POST /v1/logs}. Each answers when its batch is durable. Thread-safe. */
public final class IngestApi {
    public static final int MAX_BODY_BYTES = 32 << 20;

    private static final String PROTOBUF_MEDIA_TYPE = "application/x-protobuf";

    private final String siteId;
    private final Supplier<String> logId;
    private final BatchSubmitter submitter;

    public IngestApi(String siteId, Supplier<String> logId, BatchSink sink, Metrics metrics) {
        this.logId = logId;
        this.siteId = siteId;
        submitter = new BatchSubmitter(sink, metrics);
    }

    public void register(Router router) {
        router.addAsyncRoute("POST", "/v1/events", AccessScope.INGEST, this::saveEvents)
                .acceptParameters(IngestOptions.PARAMETER_NAMES)
                .addAsyncRoute("POST", "/v1/logs", AccessScope.INGEST, this::saveOtlpLogs)
                .acceptParameters(IngestOptions.PARAMETER_NAMES);
    }

    private CompletionStage<Response> saveEvents(Request request) {
        checkLogId(request);
        return submitter
                .submitBody(request, IngestOptions.fromRequest(request), request.getBody())
                .thenApply(this::createAck);
    }

    private CompletionStage<Response> saveOtlpLogs(Request request) {
        checkLogId(request);
        String mediaType = IngestOptions.readMediaType(request);
        boolean isJson = mediaType.equals("application/json");
        if (!isJson && !mediaType.equals(PROTOBUF_MEDIA_TYPE)) {
            throw IngestOptions.createMediaTypeError(mediaType, PROTOBUF_MEDIA_TYPE + " or application/json");
        }
        IngestOptions options = IngestOptions.fromOtlpRequest(request);
        ByteBuffer lines = OtlpLogs.convertToJsonLines(request.getBody(), isJson, new ConversionLimit(request));
        return submitter.submitBody(request, options, lines).thenApply(outcome -> createOtlpResponse(outcome, isJson));
    }

    private void checkLogId(Request request) {
        request.getHeader("Log-Id").ifPresent(expected -> {
            if (!expected.equalsIgnoreCase(logId.get())) {
                throw new HttpException(409, "other_log", "Log-Id is not the site's log_id=" + logId.get());
            }
        });
    }

    private Response createAck(Outcome outcome) {
        AppendResult.Saved saved = outcome.saved();
        return Response.ofJson(saved == null ? 400 : 200, json -> {
            json.writeStartObject();
            if (saved == null) {
                json.writeStringField("code", "invalid_records");
                json.writeStringField("message", "no record is valid; line " + describeFirstError(outcome));
            } else {
                json.writeStringField("site", siteId);
                json.writeNumberField("first", saved.first());
                json.writeNumberField("watermark", saved.watermark());
                json.writeBooleanField("duplicate", saved.duplicate());
                if (saved.timeMs() > 0) {
                    json.writeNumberField("time_ms", saved.timeMs());
                }
                if (outcome.untimedCount() > 0) {
                    json.writeNumberField("untimed", outcome.untimedCount());
                }
                if (saved.repeatedEventCount() > 0) {
                    json.writeNumberField("repeated", saved.repeatedEventCount());
                }
            }
            outcome.rejections().writeFields(json);
            json.writeEndObject();
        });
    }

    /** Returns an {@code ExportLogsServiceResponse}, or a {@code google.rpc.Status} if no record is valid. */
    private static Response createOtlpResponse(Outcome outcome, boolean isJson) {
        int rejectedCount = outcome.rejections().getCount();
        String message = rejectedCount == 0 ? "" : "record " + describeFirstError(outcome);
        int status = outcome.saved() == null ? 400 : 200;
        if (isJson) {
            return Response.ofJson(status, json -> {
                json.writeStartObject();
                if (status != 200) {
                    json.writeStringField("message", message);
                } else if (rejectedCount > 0) {
                    json.writeObjectFieldStart("partialSuccess");
                    json.writeStringField("rejectedLogRecords", Integer.toString(rejectedCount));
                    json.writeStringField("errorMessage", message);
                    json.writeEndObject();
                }
                json.writeEndObject();
            });
        }
        // Both a Status and an ExportLogsPartialSuccess have their text in field 2.
        var reply = UnknownFieldSet.newBuilder();
        if (rejectedCount > 0) {
            reply.mergeLengthDelimitedField(2, ByteString.copyFromUtf8(message));
        }
        if (rejectedCount > 0 && status == 200) {
            ByteString partialSuccess =
                    reply.mergeVarintField(1, rejectedCount).build().toByteString();
            reply.clear().mergeLengthDelimitedField(1, partialSuccess);
        }
        return Response.of(status, PROTOBUF_MEDIA_TYPE, reply.build().toByteArray());
    }

    private static String describeFirstError(Outcome outcome) {
        RecordError first = outcome.rejections().getFirstErrors().get(0);
        return first.line() + ": " + first.cause();
    }

    /** Holds the converted form of an OTLP request to the limits of a body. Its buffer grows by doubling. */
    private static final class ConversionLimit implements IntConsumer {
        private final Request request;
        private int reservedBytes;

        ConversionLimit(Request request) {
            this.request = request;
        }

        @Override
        public void accept(int byteCount) {
            if (byteCount > MAX_BODY_BYTES) {
                throw new HttpException(
                        413,
                        "body_too_large",
                        "the records, each with its resource, exceed " + MAX_BODY_BYTES + " bytes");
            } else if (byteCount > reservedBytes) {
                request.reserveMemory(2L * byteCount - reservedBytes);
                reservedBytes = 2 * byteCount;
            }
        }
    }
}
