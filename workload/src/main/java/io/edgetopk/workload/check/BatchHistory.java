package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The saved batches of all logs. */
final class BatchHistory {
    /** A batch that an answer does not count, and the answer's entry for its site, if there is one. */
    record Omission(SavedBatch batch, TopK.@Nullable Site site) {
        @Override
        public String toString() {
            return batch.log() + " positions " + batch.first() + ".." + batch.watermark() + " ("
                    + (site == null
                            ? "site not listed"
                            : "generation=" + site.generation() + " watermark=" + site.watermark() + " reachable="
                                    + site.reachable())
                    + ")";
        }
    }

    private final Map<LogId, BatchLog> logs;
    private final AtomicLong firstAcknowledgementMs;
    private final Predicate<String> siteFilter;

    BatchHistory() {
        this(new LinkedHashMap<>(), new AtomicLong(SavedBatch.NOT_ACKNOWLEDGED), siteId -> true);
    }

    private BatchHistory(Map<LogId, BatchLog> logs, AtomicLong firstAcknowledgementMs, Predicate<String> siteFilter) {
        this.logs = logs;
        this.firstAcknowledgementMs = firstAcknowledgementMs;
        this.siteFilter = siteFilter;
    }

    /** Returns a live view of the logs whose site ids pass {@code filter}. */
    BatchHistory selectSites(Predicate<String> filter) {
        return new BatchHistory(logs, firstAcknowledgementMs, filter);
    }

    /** Returns false, and adds nothing, if {@code batch} overlaps another. */
    boolean addBatch(SavedBatch batch) {
        firstAcknowledgementMs.accumulateAndGet(batch.acknowledgedAtMs(), Math::min);
        return getLog(batch.log()).add(batch);
    }

    long getFirstAcknowledgementMs() {
        return firstAcknowledgementMs.get();
    }

    BatchLog getLog(LogId id) {
        return logs.computeIfAbsent(id, BatchLog::new);
    }

    Collection<BatchLog> getLogs() {
        return logs.values().stream()
                .filter(log -> siteFilter.test(log.getId().siteId()))
                .toList();
    }

    /**
     * Passes {@code action} the first batch of each log that was acknowledged before {@code timeMs} and that {@code
     * answer} does not count. A log that an operator has reset is skipped.
     */
    void forEachOmission(TopK answer, long timeMs, Consumer<Omission> action) {
        Map<String, TopK.Site> sites = new HashMap<>();
        answer.sites().forEach(site -> sites.put(site.id(), site));
        for (BatchLog log : getLogs()) {
            TopK.Site site = sites.get(log.getId().siteId());
            if (site != null && site.generation() > log.getId().generation()) {
                continue;
            }
            long watermark = site != null && site.generation() == log.getId().generation() ? site.watermark() : 0;
            for (int index = log.findFirstBeyond(watermark); index < log.getBatchCount(); index++) {
                SavedBatch batch = log.getBatch(index);
                if (batch.acknowledgedAtMs() < timeMs) {
                    action.accept(new Omission(batch, site));
                    break;
                }
            }
        }
    }
}
