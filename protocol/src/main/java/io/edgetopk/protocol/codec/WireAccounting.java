package io.edgetopk.protocol.codec;

import org.jspecify.annotations.Nullable;

/**
 * Tells a benchmark for which ranking and cause the calling thread encodes bits and sends plans. Without a listener it
 * does nothing. The bits of a frame that no encoder accounts for are its header.
 */
public final class WireAccounting {
    public enum Cause {
        /** The watermark, the totals and the window. */
        COVERAGE,
        /** A count that is due in every tick. */
        EXACT_COUNT,
        /** A count that has broken its rule, with its index. */
        REPAIR,
        /** A count that is due in a report in which a pane has expired. */
        EXPIRY,
        /** The indexes of evicted and dormant entries, and the counts of added ones. */
        ENTRY_CHANGE,
        KEY_NAME_UP,
        KEY_NAME_DOWN,
        PLAN
    }

    /** Why a ranking is unproved. */
    public enum RoundCause {
        BORDER,
        UNWATCHED_KEY,
        SLACK,
        /** The leader has asked for every unproved key, but a site's certificate does not have them exactly yet. */
        LATE_SITE
    }

    public interface Listener {
        /** The calls that follow are for this ranking. */
        void selectRanking(int rankingId);

        /** {@code itemCount} is the number of counts, keys or rules in those bits. */
        void addBits(Cause cause, long bitCount, int itemCount);

        /** Applies to the ranking's next round. */
        void setRoundCause(RoundCause cause);

        /** Plans go to {@code siteCount} sites. They start a round if {@code isUrgent}. */
        void addPlans(int rankingId, boolean isUrgent, int siteCount);

        /** A link sends {@code byteCount} bytes on either path. {@code frame} is empty, or the same array in each repetition. */
        default void addPacket(String kind, byte[] frame, boolean isDatagram, int byteCount) {}
    }

    public static final Listener NO_LISTENER = new Listener() {
        @Override
        public void selectRanking(int rankingId) {}

        @Override
        public void addBits(Cause cause, long bitCount, int itemCount) {}

        @Override
        public void setRoundCause(RoundCause cause) {}

        @Override
        public void addPlans(int rankingId, boolean isUrgent, int siteCount) {}
    };

    private static volatile Listener current = NO_LISTENER;

    private WireAccounting() {}

    public static boolean isEnabled() {
        return !getListener().equals(NO_LISTENER);
    }

    /** Returns the listener, after it has selected the ranking. */
    public static Listener selectRanking(int rankingId) {
        getListener().selectRanking(rankingId);
        return getListener();
    }

    /** Accounts for one ranking's part of {@code keyNames}, which has {@code frameKeyCount} keys. */
    public static void addKeyNames(int rankingId, Cause cause, int keyCount, int frameKeyCount, byte[] keyNames) {
        selectRanking(rankingId)
                .addBits(cause, (long) Byte.SIZE * keyNames.length * keyCount / Math.max(1, frameKeyCount), keyCount);
    }

    public static Listener getListener() {
        return current;
    }

    /** Sets the listener of all threads, or removes it if {@code listener} is null. */
    public static void setListener(@Nullable Listener listener) {
        current = listener == null ? NO_LISTENER : listener;
    }
}
