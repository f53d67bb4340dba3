package io.edgetopk.protocol.site;

import io.edgetopk.protocol.message.Message;
import java.util.Collections;
import java.util.SortedMap;
import java.util.regex.Pattern;

/**
 * A site's protocol settings.
 *
 * @param linkBytesPerSecond the capacity of the link to the coordinator, to which bursts of new keys are paced
 * @param labels such as a region, by which counts can be grouped
 */
public record SiteSettings(String siteId, int linkBytesPerSecond, SortedMap<String, String> labels) {
    private static final Pattern LABEL = Pattern.compile("[a-z_][a-z0-9_]{0,62}=[^\\p{Cc}]{1,63}");

    public static final int MIN_LINK_BYTES_PER_SECOND = 1000;

    public SiteSettings {
        if (linkBytesPerSecond < MIN_LINK_BYTES_PER_SECOND) {
            throw new IllegalArgumentException("siteId=" + siteId + ": linkBytesPerSecond=" + linkBytesPerSecond
                    + " must be at least " + MIN_LINK_BYTES_PER_SECOND);
        }
        if (labels.size() > Message.SiteStatus.MAX_LABELS) {
            throw new IllegalArgumentException("siteId=" + siteId + " has " + labels.size()
                    + " labels, and the limit is " + Message.SiteStatus.MAX_LABELS);
        }
        labels.forEach((name, value) -> {
            if (!LABEL.matcher(name + "=" + value).matches()) {
                throw new IllegalArgumentException(
                        "label '" + name + "=" + value
                                + "' needs a name of lowercase letters, digits and '_', and a value, each of 1 to 63 characters");
            }
        });
    }

    public SiteSettings(String siteId, int linkBytesPerSecond) {
        this(siteId, linkBytesPerSecond, Collections.emptySortedMap());
    }
}
