package io.edgetopk.site;

import io.edgetopk.site.storage.StoreStatistics;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.link.LinkCounters;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** The status and metrics of a site that has recovered its log. Thread-safe. */
record SiteStatusReader(
        String siteId, long logId, IngestQueue queue, SiteWriter writer, SiteProtocolDriver driver, LinkCounters wan) {

    /** Returns the response of {@code GET /v1/status}. */
    Response getStatus() {
        SiteProtocolDriver.Status coordinator = driver.getStatus();
        Optional<String> notReadyReason = queue.getNotReadyReason();
        return Response.ofJson(200, json -> {
            json.writeStartObject();
            json.writeStringField("site", siteId);
            json.writeStringField("log_id", getLogIdText());
            if (coordinator.clusterId().isPresent()) {
                json.writeStringField(
                        "cluster_id",
                        HexFormat.of().toHexDigits(coordinator.clusterId().get()));
            }
            json.writeNumberField("watermark", queue.getWatermark());
            json.writeBooleanField("ready", notReadyReason.isEmpty());
            if (notReadyReason.isPresent()) {
                json.writeStringField("not_ready_reason", notReadyReason.get());
            }
            if (coordinator.leaderId() != null) {
                json.writeStringField("leader", coordinator.leaderId());
                json.writeBooleanField("relayed", coordinator.isRelayed());
                json.writeStringField("path", wan.getDatagramLinkCount() > 0 ? "udp" : "tls");
            }
            if (coordinator.refusal() != null) {
                json.writeStringField("coordinator_refusal", coordinator.refusal());
            }
            json.writeObjectFieldStart("wan");
            json.writeNumberField("messages_sent", wan.getMessagesSent());
            json.writeNumberField("messages_received", wan.getMessagesReceived());
            json.writeNumberField("bytes_sent", wan.getBytesSent());
            json.writeNumberField("bytes_received", wan.getBytesReceived());
            json.writeEndObject();
            json.writeEndObject();
        });
    }

    void registerMetrics(Metrics metrics) {
        metrics.addGauge("edgetopk_site_watermark", "Events saved in the log.", queue::getWatermark);
        metrics.addGauge("edgetopk_site_reporting", "1 if a leader receives this site's reports.", () -> {
            SiteProtocolDriver.Status status = driver.getStatus();
            return status.leaderId() != null && status.refusal() == null ? 1 : 0;
        });
        addGauge(metrics, "disk_full", "1 if the last write to the data directory failed.", s -> s.diskFull() ? 1 : 0);
        addGauge(metrics, "memory_keys", "Keys whose counts are in memory.", StoreStatistics::memoryKeyCount);
        addGauge(metrics, "table_bytes", "Memory of the count table.", StoreStatistics::tableBytes);
        addGauge(metrics, "cold_entries", "Entries in cold-key files.", StoreStatistics::coldEntryCount);
        addGauge(metrics, "cold_bytes", "Size of the cold-key files.", StoreStatistics::coldBytes);
        addGauge(metrics, "log_bytes", "Log written since the last snapshot.", StoreStatistics::logBytes);
        addGauge(metrics, "senders", "Producers and sources in memory.", StoreStatistics::senderCount);
        addGauge(metrics, "retained_bytes", "Size of the retained records.", s ->
                (double) s.retained().byteCount());
        addCounter(metrics, "unretained_records", "Records that could not be retained.", s ->
                (double) s.retained().droppedCount());
        addCounter(metrics, "disk_written_bytes", "Bytes written to the disk.", StoreStatistics::writtenBytes);
        addCounter(metrics, "commits", "Groups of batches synced.", StoreStatistics::commitCount);
        addCounter(metrics, "snapshots", "Snapshots written.", StoreStatistics::snapshotCount);
        addCounter(metrics, "spills", "Moves of cold keys to disk.", StoreStatistics::spillCount);
        addCounter(metrics, "cold_lookups", "Keys looked up on disk.", StoreStatistics::coldLookupCount);
        addCounter(metrics, "cold_scans", "Queries that read all cold keys.", StoreStatistics::coldScanCount);
        addCounter(
                metrics,
                "future_events",
                "Events dated after their acknowledgement.",
                StoreStatistics::futureEventCount);
    }

    private void addGauge(Metrics metrics, String name, String help, ToDoubleFunction<StoreStatistics> value) {
        metrics.addGauge("edgetopk_site_" + name, help, () -> value.applyAsDouble(writer.getStatistics()));
    }

    private void addCounter(Metrics metrics, String name, String help, ToDoubleFunction<StoreStatistics> value) {
        metrics.addCounter("edgetopk_site_" + name, help, () -> value.applyAsDouble(writer.getStatistics()));
    }

    String getLogIdText() {
        return HexFormat.of().toHexDigits(logId);
    }
}
