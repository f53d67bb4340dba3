package io.edgetopk.transport.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes one JSON value with Jackson's streaming API, which loads far fewer classes than data binding. */
@FunctionalInterface
public interface JsonWriter {
    JsonFactory FACTORY = new JsonFactory();

    void writeJson(JsonGenerator json) throws IOException;

    /** Returns the value as UTF-8, followed by a newline. */
    default byte[] toBytes() {
        var output = new ByteArrayOutputStream(128);
        try (JsonGenerator json = FACTORY.createGenerator(output)) {
            writeJson(json);
            json.writeRaw('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }
}
