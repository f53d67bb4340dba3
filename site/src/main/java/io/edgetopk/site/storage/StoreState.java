package io.edgetopk.site.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** The state that a snapshot and the log after it determine. {@link LogRecords} changes it. */
final class StoreState implements Closeable {
    static final String COUNT_RUN_PREFIX = "counts-";
    static final String SENDER_RUN_PREFIX = "senders-";

    private final long logId;
    private final long hashSeed;
    private final History history = new History();
    private final Counts counts;
    private final SenderTable senders;
    private long watermark;

    StoreState(StoreDirectory directory, long logId, long hashSeed) {
        this.logId = logId;
        this.hashSeed = hashSeed;
        var hasher = new KeyHasher(hashSeed);
        counts = new Counts(new RunSet(directory, COUNT_RUN_PREFIX, ColdCount::addValues), hasher);
        senders = new SenderTable(new RunSet(directory, SENDER_RUN_PREFIX, (older, newer) -> newer), hasher);
    }

    long getLogId() {
        return logId;
    }

    long getHashSeed() {
        return hashSeed;
    }

    History getHistory() {
        return history;
    }

    Counts getCounts() {
        return counts;
    }

    SenderTable getSenders() {
        return senders;
    }

    List<RunSet> getRunSets() {
        return List.of(counts.getCold().getRuns(), senders.getRuns());
    }

    long getWatermark() {
        return watermark;
    }

    void advanceWatermark(long eventCount) {
        watermark += eventCount;
    }

    @Override
    public void close() throws IOException {
        for (RunSet runs : getRunSets()) {
            runs.close();
        }
    }
}
