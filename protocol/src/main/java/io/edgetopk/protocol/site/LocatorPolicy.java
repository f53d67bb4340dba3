package io.edgetopk.protocol.site;

import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.FixedPointRatio;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.LocatorMode;
import io.edgetopk.protocol.site.Cut.LargestKeys;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Decides which keys a site states by locator, and which of those it names without a request. A locator saves the name of a key
 * that is never ranked. But it costs a round if its key is ranked at once, and gives no lower bound if its site is lost. So it
 * serves keys that are new and far from the ranking (journal/locators.md).
 */
final class LocatorPolicy {
    /** The first report has 3k keys, and names the largest k of them. */
    private static final int FIRST_KEYS_PER_NAME = 3;

    /** A locator's key is rising if a tick adds this part of its count, and this multiple of its mean growth. */
    private static final double MIN_RISING_PART = 0.25;

    private static final double MIN_RISING_SPEEDUP = 1.5;

    /** A key that still grows after this many ticks is named, if it grows at this part of its mean rate. */
    private static final int LONG_LIFE_TICKS = 60;

    private static final double MIN_LONG_LIVED_SPEED = 0.25;

    /** A count of fewer events is noise, and shows neither a rise nor a long life. */
    private static final int MIN_EVENT_COUNT = 8;

    /** Before compression. The names that no rule requests then leave a tick's report within one datagram. */
    private static final long MAX_UNREQUESTED_BYTES = 1200;

    private final long secret;

    /** The next handle at each of the latest ticks. */
    private final Deque<Integer> nextHandles = new ArrayDeque<>();

    // Of the present report.
    private Certificate draft = Certificate.EMPTY;
    private Locators function;
    private boolean isNewCut;
    private long minNamedCount;
    private boolean namesRisingKeys;

    /** Where many keys rise at once, as single downloads do in a young ranking by bytes, few of them are ranked. */
    private long remainingNameBytes;

    LocatorPolicy(long secret) {
        this.secret = secret;
        function = Locators.createForCluster(secret);
    }

    /**
     * Prepares for the report that completes {@code newDraft}. A key that rises at all sites is ranked without a round, but only by
     * name. One that rises in a region needs a round anyway, for its count elsewhere, and that can request its name.
     *
     * @param minRisingCount from this count on a new key is rising
     */
    void startReport(Certificate newDraft, boolean sealsNewCut, long minRisingCount) {
        draft = newDraft;
        isNewCut = sealsNewCut;
        namesRisingKeys = keepsLocators() && sealsNewCut && !areWatchedKeysRegional();
        minNamedCount = namesRisingKeys ? minRisingCount : Long.MAX_VALUE;
        remainingNameBytes = MAX_UNREQUESTED_BYTES;
        if (sealsNewCut) {
            nextHandles.addLast(draft.nextHandle());
            if (nextHandles.size() > LONG_LIFE_TICKS) {
                nextHandles.removeFirst();
            }
        }
    }

    /**
     * Without entries there is no history, so the order decides. Names need no round if there are at most k keys, or if all are tied. Otherwise the largest
     * counts are likely to be ranked, whereas the largest sums of weights are mostly single events.
     */
    void observeLargestKeys(LargestKeys largest) {
        if (!draft.entries().isEmpty()) {
            return;
        }
        List<KeyCount> keys = largest.keys();
        remainingNameBytes = Long.MAX_VALUE;
        boolean areFew =
                keys.size() <= draft.limits().capacity() / FIRST_KEYS_PER_NAME && largest.maxOmittedCount() == 0;
        if (keys.isEmpty() || areFew || keys.get(0).count() == largest.maxOmittedCount()) {
            minNamedCount = 0;
        } else if (draft.coverage().weighted()) {
            minNamedCount = Long.MAX_VALUE;
        } else {
            minNamedCount = keys.get(keys.size() / FIRST_KEYS_PER_NAME).count() + 1;
        }
    }

    /** Returns the function that {@code limits} state. */
    Locators selectFunction(Limits limits) {
        function =
                function.getBitCount() == limits.locatorBits() ? function : new Locators(secret, limits.locatorBits());
        return function;
    }

    boolean isNewCut() {
        return isNewCut;
    }

    Locators getFunction() {
        return selectFunction(draft.limits());
    }

    /** Returns false if every key should have a name. An idle site's certificate may be its last, and its link is free. */
    boolean keepsLocators() {
        return draft.limits().locatorMode() != LocatorMode.OFF
                && draft.coverage().findsLocators()
                && !isIdle();
    }

    /** Returns true if {@code name}, which has passed the border, should get an entry by its locator. Call once for each such key, the largest first. */
    boolean prefersLocator(KeyCount name) {
        return draft.limits().allowsLocators()
                && keepsLocators()
                && getFunction().shortensName(name.key())
                && !(name.count() >= minNamedCount && tryReserveName(name));
    }

    private boolean tryReserveName(KeyCount name) {
        remainingNameBytes -= name.key().getLength();
        return remainingNameBytes >= 0;
    }

    /** Returns true if {@code name}, the largest under the locator of {@code entry}, may be ranked before a plan could request it. */
    boolean needsNameNow(Entry entry, KeyCount name) {
        return namesRisingKeys && entry.isReported() && isRising(entry, name.count()) && tryReserveName(name);
    }

    /** Returns true if much of {@code count}, that of the largest name under the locator of {@code entry}, is recent. */
    boolean isRising(Entry entry, long count) {
        double growth = draft.getGrowthPerTick(entry) + (double) Math.max(0, count - draft.getUpperBound(entry));
        return count >= MIN_EVENT_COUNT * entry.dispersion()
                && growth >= MIN_RISING_PART * count
                && growth * draft.coverage().total() >= MIN_RISING_SPEEDUP * count * draft.progressPerTick();
    }

    /** Returns true if the site should name the key of {@code entry}, a locator, when its link has room. */
    boolean prefersName(Entry entry) {
        double estimate = (double) draft.getEstimate(entry);
        boolean isLongLived = nextHandles.size() == LONG_LIFE_TICKS
                && entry.handle() < nextHandles.getFirst()
                && estimate >= MIN_EVENT_COUNT * entry.dispersion()
                && FixedPointRatio.toDouble(entry.slope())
                                * (double) draft.coverage().total()
                        >= MIN_LONG_LIVED_SPEED * estimate;
        return isLongLived || !keepsLocators();
    }

    /** Returns the most bytes of keys that a report may have if it adds such a name. A round's reply has none. */
    long getUnrequestedBytes() {
        return !isNewCut ? 0 : isIdle() ? Long.MAX_VALUE : MAX_UNREQUESTED_BYTES;
    }

    /** Returns true if this site has no events for most watched keys. */
    private boolean areWatchedKeysRegional() {
        int balance = 0;
        Entry entry = draft.createEntryView();
        for (int index = 0; index < draft.entries().size(); index++) {
            if (entry.moveTo(index).isWatched() && entry.isReported()) {
                balance += draft.getEstimate(entry) == 0 ? 1 : -1;
            }
        }
        return balance > 0;
    }

    private boolean isIdle() {
        return isNewCut && draft.progressPerTick() == 0;
    }
}
