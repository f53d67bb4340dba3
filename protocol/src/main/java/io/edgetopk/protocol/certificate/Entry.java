package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;

/**
 * One tracked key of a certificate. The anchor is the last exact count that the site reported.
 *
 * @param handle positive, and never reused within a certificate stream
 * @param anchorWatermark the watermark of that count, or {@link #UNREPORTED} between a plan and its report
 */
public record Entry(int handle, Key key, long anchorWatermark, long anchorCount, Rule rule) {
    static final long UNREPORTED = -1;

    public boolean isReported() {
        return anchorWatermark != UNREPORTED;
    }

    public boolean isWatched() {
        return rule.guard() != Guard.LOCAL;
    }

    Entry withAnchor(long watermark, long count) {
        return new Entry(handle, key, watermark, count, rule);
    }

    Entry withRule(Rule newRule) {
        return new Entry(handle, key, anchorWatermark, anchorCount, newRule);
    }
}
