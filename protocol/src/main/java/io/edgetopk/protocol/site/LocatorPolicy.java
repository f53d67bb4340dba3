package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.FixedPointRatio;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;

/**
 * Decides which keys a site states by locator, and which of those it names later without a request. A locator saves the name of a
 * key that is never ranked, but gives no lower bound if its site is lost. So it serves new and short-lived keys (journal/locators.md).
 */
final class LocatorPolicy {
    /** A key that still grows after this many ticks is named. */
    private static final int LONG_LIFE_TICKS = 60;

    /** A key still grows if its share of the progress is this part of its share of the total. */
    private static final double MIN_GROWTH_RATIO = 0.25;

    /** A key with fewer events is noise, which a lost site leaves uncertain anyway. */
    private static final int MIN_LONG_LIVED_EVENTS = 8;

    /** Before compression. The names then leave a tick's report within one datagram. */
    private static final long MAX_UNREQUESTED_BYTES = 1200;

    /** A rising key is named at once from this part of the site's usual count for a ranked key, which is this quantile of those. */
    private static final double RANKED_RATIO = Double.parseDouble(System.getProperty("rr", "0.7"));

    private static final double RANKED_QUANTILE = Double.parseDouble(System.getProperty("rq", "0.5"));

    static final double TF = Double.parseDouble(System.getProperty("tf", "0.33"));
    private final long secret;

    /** The next handle at each of the latest ticks. */
    private final Deque<Integer> nextHandles = new ArrayDeque<>();

    private boolean isNewCut;

    LocatorPolicy(long secret) {
        this.secret = secret;
    }

    /** Prepares for the report that completes {@code draft}. */
    void startReport(Certificate draft, boolean sealsNewCut) {
        isNewCut = sealsNewCut;
        if (sealsNewCut) {
            nextHandles.addLast(draft.nextHandle());
            if (nextHandles.size() > LONG_LIFE_TICKS) {
                nextHandles.removeFirst();
            }
        }
    }

    Locators createFunction(Certificate draft) {
        return new Locators(secret, draft.limits().locatorBits());
    }

    /** Returns false if every key should have a name. An idle site's certificate may be its last, and its link is free. */
    boolean usesLocators(Certificate draft) {
        return draft.limits().allowsLocators() && draft.coverage().findsLocators() && !isIdle(draft);
    }

    /** Returns true if the site should name the keys of {@code entry}, whose {@link Key key} is a locator, when its link has room. */
    boolean prefersName(Certificate draft, Entry entry) {
        if (!usesLocators(draft)) {
            return true;
        }
        double estimate = (double) draft.getEstimate(entry);
        return nextHandles.size() == LONG_LIFE_TICKS
                && entry.handle() < nextHandles.getFirst()
                && estimate >= MIN_LONG_LIVED_EVENTS * entry.dispersion()
                && FixedPointRatio.toDouble(entry.slope()) * (double) draft.coverage().total() >= MIN_GROWTH_RATIO * estimate;
    }

    /**
     * Returns the count from which a rising key may be ranked before a plan could request its name. {@code counts} has that of
     * each name in {@code draft}.
     */
    static long estimateRankedCount(Certificate draft, long[] counts, java.util.List<io.edgetopk.protocol.KeyCount> largest) {
        long[] watchedCounts = IntStream.range(0, counts.length)
                .filter(index -> counts[index] > 0 && draft.entries().get(index).isWatched())
                .mapToLong(index -> counts[index])
                .sorted()
                .toArray();
        return watchedCounts.length == 0
                ? (draft.entries().isEmpty() && TF > 0 && !largest.isEmpty() ? largest.get((int) (TF * largest.size())).count() + 1 : Long.MAX_VALUE)
                : (long) (RANKED_RATIO * Math.max(2 * draft.getPlannedBorder() + 8, watchedCounts[(int) (RANKED_QUANTILE * watchedCounts.length)]));
    }

    /** Returns the most bytes of keys that a report may have if it adds such a name. A round's reply has none. */
    long getUnrequestedBytes(Certificate draft) {
        return !isNewCut ? 0 : isIdle(draft) ? Long.MAX_VALUE : MAX_UNREQUESTED_BYTES;
    }

    private boolean isIdle(Certificate draft) {
        return isNewCut && draft.progressPerTick() == 0;
    }
}
