package io.edgetopk.site;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import io.edgetopk.client.api.Json;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.message.Message.MergeReply;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.MergeStep;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/** The route by which {@code edgetopk merge} adds a retired site's counts, one {@link MergeStep} a request. */
public final class MergeApi {
    public static final String PATH = "/v1/admin/merge";

    /** In JSON, encoding and decoding the keys took more time than counting them. */
    public static final String MEDIA_TYPE = "application/cbor";

    /** Loaded by the first merge, not by a site's start. */
    private static final class Cbor {
        static final ObjectMapper MAPPER = new CBORMapper();
    }

    /**
     * The answer to a step that is saved.
     *
     * @param wasMerged true if an earlier attempt has merged the log
     * @param labels the site's, which select the rankings that it counts
     */
    public record StepResult(boolean wasMerged, SortedMap<String, String> labels) {}

    private MergeApi() {}

    public static byte[] encodeStep(MergeStep step) throws IOException {
        return Cbor.MAPPER.writeValueAsBytes(step);
    }

    static void register(
            Router router,
            Function<MergeStep, CompletableFuture<AppendResult>> writer,
            MergeRequests leader,
            SortedMap<String, String> labels) {
        router.addAsyncRoute("POST", PATH, AccessScope.ADMIN, request -> handleStep(request, writer, leader, labels));
    }

    /**
     * The first step of an attempt succeeds only once the leader has registered the merge or, if the log has the merge
     * already, once every ranking counts it.
     */
    private static CompletionStage<Response> handleStep(
            Request request,
            Function<MergeStep, CompletableFuture<AppendResult>> writer,
            MergeRequests leader,
            SortedMap<String, String> labels) {
        MergeStep step = parseStep(request);
        MergeSource source = step.sequence() == 0 ? parseSource(step) : null;
        return writer.apply(step).thenCompose(result -> {
            if (result instanceof AppendResult.Refused refused) {
                int status = refused.reason() == AppendResult.Reason.MERGE_CONFLICT ? 409 : 503;
                return CompletableFuture.completedFuture(
                        Response.ofError(status, refused.reason().name().toLowerCase(Locale.ROOT), refused.message()));
            }
            var saved = new StepResult(((AppendResult.Saved) result).duplicate(), labels);
            return source == null
                    ? CompletableFuture.completedFuture(Response.ofJson(200, Json.toBytes(saved)))
                    : leader.askLeader(source, saved.wasMerged()).thenApply(reply -> createResponse(reply, saved));
        });
    }

    private static Response createResponse(MergeReply reply, StepResult saved) {
        return switch (reply.outcome()) {
            case COMPLETED -> Response.ofJson(200, Json.toBytes(saved));
            case REFUSED -> Response.ofError(409, "merge_conflict", reply.cause());
            case PENDING, UNREGISTERED -> Response.ofError(503, "not_ready", reply.cause());
        };
    }

    private static MergeSource parseSource(MergeStep step) {
        try {
            return step.decodeSource();
        } catch (MalformedDataException e) {
            throw new HttpException(400, "invalid_body", "the first step must describe its source: " + e.getMessage());
        }
    }

    private static MergeStep parseStep(Request request) {
        try {
            ByteBuffer body = request.getBody();
            MergeStep step = Cbor.MAPPER.readValue(
                    body.array(), body.arrayOffset() + body.position(), body.remaining(), MergeStep.class);
            if (step == null) {
                throw new HttpException(400, "invalid_body", "the body must be a step of a merge");
            }
            return step;
        } catch (IOException e) {
            String cause = e instanceof JacksonException json ? json.getOriginalMessage() : e.getMessage();
            throw new HttpException(400, "invalid_body", "the body is not a step of this release's merge: " + cause);
        }
    }
}
