package io.edgetopk.cli.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.edgetopk.client.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

final class JsonFiles {
    private JsonFiles() {}

    static <T> T readJson(Path file, Class<T> type) throws IOException {
        try {
            return Json.MAPPER.readValue(Files.readAllBytes(file), type);
        } catch (JsonProcessingException e) {
            throw new IOException(file + " is malformed: " + e.getOriginalMessage());
        }
    }

    /** A reader sees the previous content or all of the new one. */
    static void writeJsonAtomically(Path file, Object value) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.writeString(
                temporaryFile,
                Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
