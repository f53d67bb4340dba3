package io.edgetopk.site;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.SenderReport;
import io.edgetopk.site.storage.SenderIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The files in which releases up to 0.5.0 keep the reporting senders of a data directory. */
public record SenderFiles(Path dataDirectory) {
    public List<SenderIdentity> readSenders() throws IOException {
        return listFiles().stream().map(SenderFiles::readIdentity).toList();
    }

    void deleteAll() {
        try {
            for (Path file : listFiles()) {
                Files.delete(file);
            }
            Files.deleteIfExists(getDirectory());
        } catch (IOException e) {
            LoggerFactory.getLogger(SenderFiles.class)
                    .warn("Cannot delete {}, so the next start imports it again: {}", getDirectory(), e.toString());
        }
    }

    /** The files were not synced. One that a power loss has emptied still stands for a sender. */
    private static SenderIdentity readIdentity(Path file) {
        String id = file.getFileName().toString();
        try {
            SenderReport report = Json.MAPPER.readValue(file.toFile(), SenderReport.class);
            if (report != null && report.name() != null && report.process() != null) {
                return new SenderIdentity(id, report.name(), report.process());
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(SenderFiles.class).debug("Cannot read {}: {}", file, e.toString());
        }
        return new SenderIdentity(id, id, id);
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.isDirectory(getDirectory()) ? Files.list(getDirectory()) : Stream.empty()) {
            return files.toList();
        }
    }

    private Path getDirectory() {
        return dataDirectory.resolve("senders");
    }
}
