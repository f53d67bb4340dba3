package io.edgetopk.coordinator;

import io.edgetopk.client.api.Json;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.transport.http.Event;
import io.edgetopk.transport.http.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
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
            json = Json.toBytes(AnswerConverter.convertAnswer(answer));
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
}
