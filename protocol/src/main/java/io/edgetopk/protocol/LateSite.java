package io.edgetopk.protocol;

/** The leader has published events of a site {@code delayMs} after the cut that they had missed, which is too late. */
public record LateSite(String siteId, Cause cause, long delayMs) {
    /** The stage that exceeded its usual time by the most. */
    public enum Cause {
        /** The report was lost or delayed, or waited in the bulk lane. */
        LINK,
        /** The site sealed its cut late, or took long to read it. */
        SITE,
        /** The committed reports did not prove the order. */
        ROUND,
        /** The report waited at the leader, or for the replicated log. */
        COMMIT
    }
}
