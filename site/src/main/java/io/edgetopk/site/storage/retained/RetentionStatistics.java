package io.edgetopk.site.storage.retained;

/**
 * The gauges and counters of a site's retained records.
 *
 * @param droppedCount the records that this process has not retained, because the disk or the store's thread could not take them
 */
public record RetentionStatistics(int segmentCount, long byteCount, long droppedCount) {
    static final RetentionStatistics NONE = new RetentionStatistics(0, 0, 0);
}
