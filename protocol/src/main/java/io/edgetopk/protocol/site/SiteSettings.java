package io.edgetopk.protocol.site;

/**
 * A site's protocol settings.
 *
 * @param linkBytesPerSecond the capacity of the link to the coordinator, to which bursts of new keys are paced
 */
public record SiteSettings(String siteId, int linkBytesPerSecond) {
    public static final int MIN_LINK_BYTES_PER_SECOND = 1000;

    public SiteSettings {
        if (linkBytesPerSecond < MIN_LINK_BYTES_PER_SECOND) {
            throw new IllegalArgumentException("siteId=" + siteId + ": linkBytesPerSecond=" + linkBytesPerSecond
                    + " must be at least " + MIN_LINK_BYTES_PER_SECOND);
        }
    }
}
