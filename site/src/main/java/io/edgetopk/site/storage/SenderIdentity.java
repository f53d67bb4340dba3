package io.edgetopk.site.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;

/**
 * What the log keeps of a sender that reports its lag, so that periods wait for it after any restart or rebuild.
 *
 * @param name the host and the path of the followed log
 * @param process the same for all logs of one running shipper
 */
public record SenderIdentity(String id, String name, String process) {
    public SenderIdentity {
        requireNonNull(id, "id");
        requireNonNull(name, "name");
        requireNonNull(process, "process");
    }

    static SenderIdentity readFrom(ByteReader input) {
        return new SenderIdentity(readText(input), readText(input), readText(input));
    }

    void writeTo(ByteWriter output) {
        output.writeByteArray(id.getBytes(UTF_8));
        output.writeByteArray(name.getBytes(UTF_8));
        output.writeByteArray(process.getBytes(UTF_8));
    }

    private static String readText(ByteReader input) {
        return new String(input.readByteArray(), UTF_8);
    }
}
