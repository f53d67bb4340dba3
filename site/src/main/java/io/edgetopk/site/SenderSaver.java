package io.edgetopk.site;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.SenderReport;
import io.edgetopk.site.ingest.SenderMonitor;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.SenderIdentity;
import io.edgetopk.site.storage.SiteStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Saves the changes of the senders that no request waits for: an expiry, one that was refused, and the import of the files in which
 * releases up to 0.5.0 keep them. Writer thread only.
 */
final class SenderSaver {
    private final SenderMonitor monitor;
    private final IngestQueue queue;

    /** Null once the log has its senders. */
    private @Nullable Path oldDirectory;

    private @Nullable CompletableFuture<AppendResult> pending;

    /** Gives {@code monitor} the senders of earlier runs. */
    SenderSaver(SenderMonitor monitor, IngestQueue queue, SiteStore store, Path dataDirectory) throws IOException {
        this.monitor = monitor;
        this.queue = queue;
        Path directory = dataDirectory.resolve("senders");
        oldDirectory = Files.isDirectory(directory) ? directory : null;
        monitor.restoreSenders(
                store.getReportingSenders(),
                oldDirectory == null
                        ? List.of()
                        : listFiles(directory).stream()
                                .map(SenderSaver::readIdentity)
                                .toList());
    }

    /** Call about once a second. */
    void saveChanges() {
        if (monitor.hasUnsavedChanges()) {
            pending = pending == null || pending.isDone() ? queue.submitSenders(monitor) : pending;
        } else if (oldDirectory != null) {
            deleteDirectory(oldDirectory);
            oldDirectory = null;
        }
    }

    /** The files were not synced. One that a power loss has emptied still stands for a sender. */
    private static SenderIdentity readIdentity(Path file) {
        String id = file.getFileName().toString();
        try {
            SenderReport report = Json.MAPPER.readValue(file.toFile(), SenderReport.class);
            return new SenderIdentity(id, report.name(), report.process());
        } catch (IOException e) {
            return new SenderIdentity(id, id, id);
        }
    }

    private static void deleteDirectory(Path directory) {
        try {
            for (Path file : listFiles(directory)) {
                Files.delete(file);
            }
            Files.delete(directory);
        } catch (IOException e) {
            LoggerFactory.getLogger(SenderSaver.class)
                    .warn("Cannot delete {}, so the next start imports its senders again: {}", directory, e.toString());
        }
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }
}
