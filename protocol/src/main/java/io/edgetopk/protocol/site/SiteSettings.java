package io.edgetopk.protocol.site;

import io.edgetopk.protocol.ranking.Labels;
import java.util.SortedMap;

/**
 * A site's protocol settings.
 *
 * @param linkBytesPerSecond the capacity of the link to the coordinator, to which bursts of new keys are paced
 * @param labels such as a region, by which rankings select sites and counts are grouped
 * @param heapBytes the limit of the process's heap, of which the certificates get their {@link io.edgetopk.protocol.HeapShare}
 */
public record SiteSettings(String siteId, int linkBytesPerSecond, SortedMap<String, String> labels, long heapBytes) {
    /** For a site that does not have a process to itself, as in a simulation. */
    private static final long DEFAULT_HEAP_BYTES = 2L << 30;

    public static final int MIN_LINK_BYTES_PER_SECOND = 1000;

    public SiteSettings {
        if (linkBytesPerSecond < MIN_LINK_BYTES_PER_SECOND) {
            throw new IllegalArgumentException("siteId=" + siteId + ": linkBytesPerSecond=" + linkBytesPerSecond
                    + " must be at least " + MIN_LINK_BYTES_PER_SECOND);
        }
        Labels.checkLabels("siteId=" + siteId, labels);
    }

    public SiteSettings(String siteId, int linkBytesPerSecond, SortedMap<String, String> labels) {
        this(siteId, linkBytesPerSecond, labels, DEFAULT_HEAP_BYTES);
    }

    public SiteSettings(String siteId, int linkBytesPerSecond) {
        this(siteId, linkBytesPerSecond, Labels.NONE);
    }
}
