package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One tracked key of a certificate. Its estimate is a line through the anchor, the last exact count that the site
 * reported.
 *
 * <p>An instance is a view of one row of an {@link EntryList}. A loop over many entries {@link #moveTo moves} one view,
 * and so allocates nothing. Only this package changes a row, and only while it derives a certificate.
 */
public final class Entry {
    /** Until an expiry has shown more, a key is expected to lose the same part of its count as the total does. */
    static final float UNKNOWN_SHARE = 2;

    /** A share has no sign, and only 10 bits of its fraction, so that it takes 18 bits. */
    static final int SHARE_SHIFT = 13;

    /** The number of longs in a row. The next five constants are their offsets. */
    static final int WORD_COUNT = 5;

    private static final int PROGRESS = 0;
    private static final int COUNT = 1;

    /** From the lowest bit: the slope, the guard's level, the slack's level, and whether the key is a locator. Four bits are free. */
    private static final int SLOPE_AND_LEVELS = 2;

    /** From the lowest bit: the allowance, the sample count, the error's width, the expiry share and the dispersion. */
    private static final int DETAILS = 3;

    /** The handle in the high half, and that of the predecessor in the low half. */
    private static final int HANDLES = 4;

    private static final long SLOPE_MASK = 2 * FixedPointRatio.ONE - 1;
    private static final int GUARD_POSITION = Long.bitCount(SLOPE_MASK);
    private static final int SLACK_POSITION = GUARD_POSITION + SlackLevel.BITS;
    private static final long LOCATOR_FLAG = 1L << (SLACK_POSITION + SlackLevel.BITS);
    private static final int LEVEL_MASK = (1 << SlackLevel.BITS) - 1;
    private static final int SAMPLE_COUNT_POSITION = 5;
    private static final int ERROR_POSITION = 8;
    private static final int SHARE_POSITION = 14;
    private static final long UNREPORTED = -1;

    private final Key[] keys;
    private final long[] words;
    private int index;

    Entry(Key[] keys, long[] words, int index) {
        this.keys = keys;
        this.words = words;
        this.index = index;
    }

    /** Creates an entry with a row of its own. */
    public Entry(
            int handle,
            Key key,
            long anchorProgress,
            long anchorCount,
            long slope,
            int exactAllowance,
            float dispersion,
            int dispersionSampleCount,
            float expiryShare,
            int errorWidth,
            int guard,
            int predecessor,
            int slack) {
        this(new Key[] {key}, new long[WORD_COUNT], 0);
        if (slope < 0 || slope > FixedPointRatio.ONE) {
            throw new IllegalArgumentException("slope=" + slope + " must be in 0.." + FixedPointRatio.ONE);
        }
        setUnreported(handle, guard);
        setEstimate(anchorProgress, anchorCount, slope, exactAllowance, dispersion, dispersionSampleCount);
        setDetails(expiryShare, 1L << errorWidth >>> 1);
        setRule(guard, predecessor, slack);
    }

    /** Makes this a view of the entry at {@code newIndex} in the same certificate, and returns it. */
    public Entry moveTo(int newIndex) {
        index = newIndex;
        return this;
    }

    /** Returns a positive number that is never reused within a certificate stream. */
    public int handle() {
        return (int) (getWord(HANDLES) >> Integer.SIZE);
    }

    public Key key() {
        return keys[index];
    }

    /** Returns the progress at the anchor, or -1 between a plan and its report. */
    public long anchorProgress() {
        return getWord(PROGRESS);
    }

    /** Returns the anchor's count less what is expected to have expired since, so it can be negative. */
    public long anchorCount() {
        return getWord(COUNT);
    }

    /** Returns the key's expected share of the site's next progress, as a {@link FixedPointRatio}. */
    public long slope() {
        return getWord(SLOPE_AND_LEVELS) & SLOPE_MASK;
    }

    /** Returns how many more counts the site reports unasked. While it is positive, an unwatched key is exact. */
    public int exactAllowance() {
        return getDetail(0, SAMPLE_COUNT_POSITION);
    }

    /** Returns the variance of the key's growth divided by its mean: 1 for unit weights. */
    public float dispersion() {
        return Float.intBitsToFloat((int) (getWord(DETAILS) >> Integer.SIZE));
    }

    public int dispersionSampleCount() {
        return getDetail(SAMPLE_COUNT_POSITION, ERROR_POSITION);
    }

    /** Returns the key's expected share of the next weight that expires, or {@link #UNKNOWN_SHARE}. */
    public float expiryShare() {
        return Float.intBitsToFloat((int) getWord(DETAILS) >>> SHARE_POSITION << SHARE_SHIFT);
    }

    /** Returns the bit length of the anchor's {@link #getAnchorError() rounding error}. */
    public int errorWidth() {
        return getDetail(ERROR_POSITION, SHARE_POSITION);
    }

    /** Returns {@link Rule#guard()}. */
    public int guard() {
        return (int) (getWord(SLOPE_AND_LEVELS) >> GUARD_POSITION) & LEVEL_MASK;
    }

    /** Returns {@link Rule#predecessor()}. */
    public int predecessor() {
        return (int) getWord(HANDLES);
    }

    /** Returns {@link Rule#slack()}. */
    public int slack() {
        return (int) (getWord(SLOPE_AND_LEVELS) >> SLACK_POSITION) & LEVEL_MASK;
    }

    /** Returns {@link Key#isLocator()} without loading the key. */
    public boolean isLocator() {
        return (getWord(SLOPE_AND_LEVELS) & LOCATOR_FLAG) != 0;
    }

    public boolean isReported() {
        return anchorProgress() != UNREPORTED;
    }

    public boolean isWatched() {
        return guard() != SlackLevel.LOCAL;
    }

    public Rule getRule() {
        return new Rule(guard(), predecessor(), slack());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Entry entry && key().equals(entry.key()) && Arrays.equals(copyRow(), entry.copyRow());
    }

    @Override
    public int hashCode() {
        return 31 * key().hashCode() + Arrays.hashCode(copyRow());
    }

    @Override
    public String toString() {
        return "Entry[handle=" + handle() + ", key=" + key() + ", anchorProgress=" + anchorProgress() + ", anchorCount="
                + anchorCount() + ", slope=" + slope() + ", details=" + Long.toHexString(getWord(DETAILS)) + ", "
                + getRule() + "]";
    }

    long estimateAt(long progress) {
        return anchorCount() + FixedPointRatio.multiply(slope(), progress - anchorProgress());
    }

    /** Returns by how much the count may have differed from the anchor when that was reported. */
    long getAnchorError() {
        return 1L << errorWidth() >>> 1;
    }

    /** Returns {@code digest} extended by the state of the estimate. */
    long addToDigest(long digest) {
        long details =
                (long) (Float.floatToRawIntBits(expiryShare()) ^ Float.floatToRawIntBits(UNKNOWN_SHARE)) << Integer.SIZE
                        | errorWidth();
        long mixed = Estimator.extendDigest(Estimator.extendDigest(digest, anchorCount()), slope()) + details;
        return Estimator.extendDigest(
                mixed, ((long) Float.floatToRawIntBits(dispersion()) << Integer.SIZE) + handle() + exactAllowance());
    }

    /** Returns an equal entry with a row of its own. */
    Entry copy() {
        return new Entry(new Key[] {key()}, copyRow(), 0);
    }

    /** Overwrites the row, except for its key, with that of {@code source}. */
    void copyFrom(Entry source) {
        System.arraycopy(source.words, WORD_COUNT * source.index, words, WORD_COUNT * index, WORD_COUNT);
    }

    /** Overwrites the row with that of a key without a count or a predecessor. */
    void setUnreported(int handle, int guard) {
        setWord(HANDLES, (long) handle << Integer.SIZE);
        setWord(SLOPE_AND_LEVELS, key().isLocator() ? LOCATOR_FLAG : 0);
        setEstimate(UNREPORTED, 0, 0, 0, 1, 0);
        setDetails(UNKNOWN_SHARE, 0);
        setRule(guard, Rule.NO_PREDECESSOR, 0);
    }

    void setEstimate(long progress, long count, long slope, int allowance, float dispersion, int sampleCount) {
        setWord(PROGRESS, progress);
        setWord(COUNT, count);
        setWord(SLOPE_AND_LEVELS, (getWord(SLOPE_AND_LEVELS) & ~SLOPE_MASK) | slope);
        setWord(
                DETAILS,
                (long) Float.floatToRawIntBits(dispersion) << Integer.SIZE
                        | (getWord(DETAILS) & getMask(ERROR_POSITION, Integer.SIZE))
                        | sampleCount << SAMPLE_COUNT_POSITION
                        | allowance);
    }

    void setAnchorCount(long count) {
        setWord(COUNT, count);
    }

    /** {@code anchorError} is 0 or a power of two. */
    void setDetails(double expiryShare, long anchorError) {
        setWord(
                DETAILS,
                (getWord(DETAILS) & ~getMask(ERROR_POSITION, Integer.SIZE))
                        | (long) (Float.floatToRawIntBits((float) expiryShare) >> SHARE_SHIFT) << SHARE_POSITION
                        | (Long.SIZE - Long.numberOfLeadingZeros(anchorError)) << ERROR_POSITION);
    }

    void setRule(int guard, int predecessor, int slack) {
        setWord(
                SLOPE_AND_LEVELS,
                (long) slack << SLACK_POSITION
                        | (long) guard << GUARD_POSITION
                        | (getWord(SLOPE_AND_LEVELS) & (SLOPE_MASK | LOCATOR_FLAG)));
        setWord(HANDLES, (long) handle() << Integer.SIZE | Integer.toUnsignedLong(predecessor));
    }

    private long[] copyRow() {
        return Arrays.copyOfRange(words, WORD_COUNT * index, WORD_COUNT * (index + 1));
    }

    private int getDetail(int startBit, int endBit) {
        return (int) (getWord(DETAILS) & getMask(startBit, endBit)) >> startBit;
    }

    private static long getMask(int startBit, int endBit) {
        return (1L << endBit) - (1L << startBit);
    }

    private long getWord(int offset) {
        return words[WORD_COUNT * index + offset];
    }

    private void setWord(int offset, long value) {
        words[WORD_COUNT * index + offset] = value;
    }
}
