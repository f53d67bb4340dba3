package io.edgetopk.site.ingest;

import com.fasterxml.jackson.core.JsonGenerator;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.SenderReport;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@code /v1/senders}. A request that adds or removes a sender succeeds only once the log has that change.
 *
 * @param readinessCheck throws 503 until {@code monitor} has the senders of earlier runs
 * @param committer saves the senders of {@code monitor}, and fails as a batch would
 */
public record SenderApi(
        SenderMonitor monitor, Runnable readinessCheck, Supplier<CompletableFuture<AppendResult>> committer) {
    private static final Logger LOG = LoggerFactory.getLogger(SenderApi.class);
    private static final int MAX_REPORT_BYTES = 8192;
    private static final Pattern ID = Pattern.compile("[A-Za-z0-9_-]{1,128}");

    public void register(Router router, Metrics metrics) {
        router.addRoute("GET", "/v1/senders", AccessScope.ANY, request -> listSenders());
        router.addAsyncRoute("PUT", "/v1/senders/{id}", AccessScope.INGEST, this::handleReport);
        router.addAsyncRoute("DELETE", "/v1/senders/{id}", AccessScope.INGEST, this::handleDeletion);
        metrics.addGauge(
                "edgetopk_site_lagging_senders",
                "Shippers that have stopped, or are over 10 s behind a followed log.",
                monitor::getLaggingCount);
    }

    private CompletableFuture<Response> handleReport(Request request) {
        String id = request.getPathParameter("id");
        SenderReport report = parseReport(id, request);
        readinessCheck.run();
        if (!monitor.tryRecordReport(id, report)) {
            throw new HttpException(
                    409, "too_many_senders", "the site knows " + SenderMonitor.MAX_SENDERS + " followed logs");
        }
        return monitor.isSaved(id) ? CompletableFuture.completedFuture(createEmptyResponse()) : commitSenders(request);
    }

    private CompletableFuture<Response> handleDeletion(Request request) {
        String id = request.getPathParameter("id");
        readinessCheck.run();
        if (!monitor.removeSender(id)) {
            throw new HttpException(404, "not_found", "the site knows no sender with id=" + id);
        }
        return commitSenders(request);
    }

    private CompletableFuture<Response> commitSenders(Request request) {
        return committer
                .get()
                .thenApplyAsync(
                        result -> {
                            if (result instanceof AppendResult.Refused refused) {
                                throw BatchSubmitter.createError(refused);
                            }
                            return createEmptyResponse();
                        },
                        request.getExecutor());
    }

    private static Response createEmptyResponse() {
        return Response.ofJson(200, new byte[] {'{', '}'});
    }

    private Response listSenders() {
        readinessCheck.run();
        return Response.ofJson(200, this::writeSenders);
    }

    private void writeSenders(JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeNumberField("lagging_senders", monitor.getLaggingCount());
        json.writeArrayFieldStart("senders");
        for (SenderMonitor.Status sender : monitor.listSenders()) {
            json.writeStartObject();
            json.writeStringField("id", sender.identity().id());
            json.writeStringField("name", sender.identity().name());
            json.writeBooleanField("lagging", sender.isLagging());
            json.writeNumberField("lag_ms", sender.lagMs());
            json.writeNumberField("silent_ms", sender.silentMs());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    private static SenderReport parseReport(String id, Request request) {
        try {
            SenderReport report = request.getBody().remaining() > MAX_REPORT_BYTES
                    ? null
                    : Json.MAPPER.readValue(request.copyBody(), SenderReport.class);
            if (ID.matcher(id).matches() && report != null && isValid(report)) {
                return report;
            }
        } catch (IOException e) {
            LOG.debug("Invalid report of sender {}: {}", id, e.toString());
        }
        throw new HttpException(
                400,
                "invalid_body",
                "id must match " + ID + ", and the body must be a JSON object of at most " + MAX_REPORT_BYTES
                        + " bytes with name, process and optionally lag_ms and clock_ms, which are not negative");
    }

    private static boolean isValid(SenderReport report) {
        return report.name() != null
                && report.process() != null
                && (report.lagMs() == null || report.lagMs() >= 0)
                && (report.clockMs() == null || report.clockMs() >= 0);
    }
}
