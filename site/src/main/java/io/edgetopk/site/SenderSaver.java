package io.edgetopk.site;

import io.edgetopk.site.ingest.SenderMonitor;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.SiteStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Saves the changes of the senders that no request waits for: an expiry, one that was refused, and the import of the {@link SenderFiles}.
 * Writer thread only.
 */
final class SenderSaver {
    private final SenderMonitor monitor;
    private final IngestQueue queue;

    /** Null once the log has their senders. */
    private @Nullable SenderFiles oldFiles;

    private @Nullable CompletableFuture<AppendResult> pending;

    /** Gives {@code monitor} the senders of earlier runs. */
    SenderSaver(SenderMonitor monitor, IngestQueue queue, SiteStore store, Path dataDirectory) throws IOException {
        this.monitor = monitor;
        this.queue = queue;
        oldFiles = new SenderFiles(dataDirectory);
        monitor.restoreSenders(store.getReportingSenders(), oldFiles.readSenders());
    }

    /** Call about once a second. */
    void saveChanges() {
        if (monitor.hasUnsavedChanges()) {
            pending = pending == null || pending.isDone() ? queue.submitSenders(monitor) : pending;
        } else if (oldFiles != null) {
            oldFiles.deleteAll();
            oldFiles = null;
        }
    }
}
