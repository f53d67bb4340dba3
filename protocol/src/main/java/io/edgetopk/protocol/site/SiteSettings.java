package io.edgetopk.protocol.site;

import io.edgetopk.protocol.ranking.Labels;
import java.util.SortedMap;

/**
 * A site's protocol settings.
 *
 * @param linkBytesPerSecond the capacity of the link to the coordinator, to which bursts of new keys are paced
 * @param labels such as a region, by which rankings select sites and counts are grouped
 */
public record SiteSettings(String siteId, int linkBytesPerSecond, SortedMap<String, String> labels) {
    public static final int MIN_LINK_BYTES_PER_SECOND = 1000;

    public SiteSettings {
        if (linkBytesPerSecond < MIN_LINK_BYTES_PER_SECOND) {
            throw new IllegalArgumentException("siteId=" + siteId + ": linkBytesPerSecond=" + linkBytesPerSecond
                    + " must be at least " + MIN_LINK_BYTES_PER_SECOND);
        }
        Labels.checkLabels("siteId=" + siteId, labels);
    }

    public SiteSettings(String siteId, int linkBytesPerSecond) {
        this(siteId, linkBytesPerSecond, Labels.NONE);
    }
}
