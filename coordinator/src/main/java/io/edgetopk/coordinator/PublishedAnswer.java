package io.edgetopk.coordinator;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.transport.http.Event;
import io.edgetopk.transport.http.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** One version of an answer. Each encoding is computed for its first reader and shared by all. Thread-safe. */
final class PublishedAnswer {
    private final Answer answer;
    private byte @Nullable [] json;
    private @Nullable Event event;
    private @Nullable Response plainResponse;
    private @Nullable Response gzipResponse;

    PublishedAnswer(Answer answer) {
        this.answer = answer;
    }

    Answer getAnswer() {
        return answer;
    }

    long getVersion() {
        return answer.version();
    }

    synchronized Event getEvent() {
        if (event == null) {
            event = Event.of(getVersion(), getJson());
        }
        return event;
    }

    synchronized Response getPlainResponse() {
        if (plainResponse == null) {
            plainResponse = Response.json(200, getJson());
        }
        return plainResponse;
    }

    synchronized Response getGzipResponse() {
        if (gzipResponse == null) {
            gzipResponse = Response.json(200, compressBytes(getJson())).withGzipEncoding();
        }
        return gzipResponse;
    }

    private synchronized byte[] getJson() {
        if (json == null) {
            json = Json.toBytes(convertAnswer(answer));
        }
        return json;
    }

    private static byte[] compressBytes(byte[] bytes) {
        var compressed = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(compressed)) {
            output.write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return compressed.toByteArray();
    }

    private static TopK convertAnswer(Answer answer) {
        List<TopK.Entry> ranking = new ArrayList<>();
        for (Answer.RankedKey key : answer.ranking()) {
            ranking.add(new TopK.Entry(ranking.size() + 1, key.key().toString(), key.countMin(), key.countMax()));
        }
        Answer.BlockedReason blockedReason = answer.blockedReason();
        return new TopK(
                answer.version(),
                answer.k(),
                TopK.Status.valueOf(answer.status().name()),
                Instant.ofEpochMilli(answer.asOfEpochMs()),
                answer.blockedBy(),
                blockedReason == null ? null : TopK.BlockedReason.valueOf(blockedReason.name()),
                ranking,
                answer.sites().stream().map(PublishedAnswer::convertSite).toList(),
                answer.excludedSites());
    }

    private static TopK.Site convertSite(Answer.Site site) {
        TopK.SiteState state = TopK.SiteState.valueOf(site.state().name());
        return new TopK.Site(
                site.id(), site.generation(), site.watermark(), site.stale(), site.reachable(), state, site.lagMs());
    }
}
