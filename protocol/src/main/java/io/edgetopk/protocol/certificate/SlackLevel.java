package io.edgetopk.protocol.certificate;

/**
 * The levels in which plans state guards and slack, from the narrowest to the widest. A level is a multiple of the key's {@link
 * Certificate#getDeviation} at the site, so one plan serves sites of any size and mix.
 *
 * <p>Up to {@link #MAX_STEP}, the count is in every report, rounded by about that multiple. Above it, the site is silent while the
 * count is within that multiple of its estimate.
 */
public final class SlackLevel {
    /** No slack: the site reports every change, and rounds nothing. */
    public static final int EXACT = 0;

    /** The levels from here to {@link #MAX_STEP} round by 1/16,384 to 2 deviations. */
    public static final int MIN_STEP = 1;

    public static final int MAX_STEP = 10;

    /** Below this level, the count is in the report in which a pane expires, at {@link Limits#expiryLevel} or finer. */
    public static final int MIN_SILENT_AT_EXPIRY = 16;

    public static final int MAX = 24;

    /** The guard of a key that is not on the watch list: a fraction of the border. The site may evict the key. */
    public static final int LOCAL = 25;

    /** A step level rounds nothing below this deviation. So few events take a shorter code by their Poisson distribution. */
    public static final double MIN_ROUNDED_DEVIATION = 1.5;

    static final int BITS = 5;

    private SlackLevel() {}

    public static double getMultiple(int level) {
        return Estimator.SLACK_MULTIPLES[level];
    }

    /** Returns the widest level of at most {@code multiple} deviations. */
    public static int findLevel(double multiple) {
        int level = MAX;
        while (level > EXACT && getMultiple(level) > multiple) {
            level--;
        }
        return level;
    }
}
