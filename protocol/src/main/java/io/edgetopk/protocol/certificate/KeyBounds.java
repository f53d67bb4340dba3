package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.DormantKeys.DormantKey;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntToLongFunction;

/**
 * The bounds on each key's total over a set of sites, for one verification: the sums of the entries, plus the borders
 * and the offsets of the sites without one. There can be millions of keys, so only the selected ones become objects.
 */
final class KeyBounds {
    /** Beyond k, this many dormant keys are candidates. That limits the keys that one round reactivates. */
    private static final int EXTRA_DORMANT_CANDIDATES = 200;

    private static final Comparator<Bounds> BY_ESTIMATE =
            Comparator.comparingLong(Bounds::estimate).reversed().thenComparing(Bounds::key);
    private static final Comparator<Bounds> BY_UPPER_BOUND =
            Comparator.comparingLong(Bounds::upper).reversed().thenComparing(Bounds::key);

    /** The arrays of one {@link KeyBounds} at a time. New ones would be megabytes of garbage in each verification. */
    static final class Buffers {
        private long[] estimates = LongArrays.EMPTY_ARRAY;
        private long[] lowerBounds = LongArrays.EMPTY_ARRAY;
        private long[] upperBounds = LongArrays.EMPTY_ARRAY;
    }

    private final EntrySums sums;
    private final DormantKeys dormantKeys;
    private final long borderSum;

    /** The sites that are counted, and the others, by their index in {@link #dormantKeys}. */
    private final BitSet countedSites = new BitSet();

    private final BitSet excludedSites = new BitSet();

    /** By that index: what a dormant key adds to an upper bound in place of the site's border, apart from its offset. */
    private final long[] siteAdjustments;

    private final IdentityHashMap<BitSet, Long> holderAdjustments = new IdentityHashMap<>();
    private long dormantExcessSum;

    /** The locators of tracked names. The estimate of such a locator repeats a part of its name's. */
    private final BitSet namedLocatorIds = new BitSet();

    private final int idLimit;

    /** By key id, up to {@link #idLimit}. All three are 0 for a key without entries. */
    private final long[] estimates;

    private final long[] lowerBounds;
    private final long[] upperBounds;

    /**
     * Of the keys without any entry, those with the highest upper bounds. There are more than k unless none is omitted,
     * and a key that precedes one of them precedes every omitted key.
     */
    private final List<Bounds> dormantCandidates;

    /** {@code sums} has the entries of {@code sites}. It is read in one pass, and the searches then scan one array each. */
    KeyBounds(
            List<CertificateTable.Site> sites,
            EntrySums sums,
            DormantKeys dormantKeys,
            long borderSum,
            int k,
            Buffers buffers) {
        this.sums = sums;
        this.dormantKeys = dormantKeys;
        this.borderSum = borderSum;
        siteAdjustments = new long[dormantKeys.getSiteCount()];
        idLimit = sums.keys.getIdLimit();
        estimates = buffers.estimates = LongArrays.grow(buffers.estimates, idLimit, 0);
        lowerBounds = buffers.lowerBounds = LongArrays.grow(buffers.lowerBounds, idLimit, 0);
        upperBounds = buffers.upperBounds = LongArrays.grow(buffers.upperBounds, idLimit, 0);
        readSums();
        if (dormantKeys.getKeyCount() > 0) {
            sites.forEach(this::addHolder);
            excludedSites.set(0, siteAdjustments.length);
            excludedSites.andNot(countedSites);
            addOffsetsToTrackedKeys();
        }
        dormantCandidates = findDormantCandidates(k + EXTRA_DORMANT_CANDIDATES);
    }

    /** Returns the first {@code k} keys by estimate and then by key, without the locators of tracked names. */
    List<Bounds> findLeaders(int k) {
        long minEstimate = findKthLargest(k, estimates, id -> namedLocatorIds.get(id) ? 0 : estimates[id]);
        Queue<Bounds> leaders = new PriorityQueue<>(BY_ESTIMATE.reversed());
        for (int id = 0; id < idLimit; id++) {
            if (estimates[id] >= minEstimate && mayHaveEvents(id) && !namedLocatorIds.get(id)) {
                addIfAmongFirst(leaders, k, createBounds(id), BY_ESTIMATE);
            }
        }
        dormantCandidates.forEach(bounds -> addIfAmongFirst(leaders, k, bounds, BY_ESTIMATE));
        return leaders.stream().sorted(BY_ESTIMATE).toList();
    }

    /** Returns the k-th largest lower bound, or 0 if there are fewer keys. */
    long findKthLowerBound(int k) {
        return findKthLargest(k, lowerBounds, id -> lowerBounds[id]);
    }

    /** Returns about what {@link #findKthLowerBound} would be if the sites named their keys. It is no bound. */
    long estimateKthLowerBound(int k) {
        return findKthLargest(
                k,
                estimates,
                id -> namedLocatorIds.get(id) ? 0 : hasUnnamedCount(id) ? estimates[id] : lowerBounds[id]);
    }

    /** Returns true if a part of the key's estimate may be in the entries of a locator. */
    boolean hasUnnamedCount(Key key) {
        return hasUnnamedCount(sums.keys.findId(key));
    }

    private boolean hasUnnamedCount(int id) {
        return sums.hasEntries(id) && sums.getEstimate(sums.keys.isLocator(id) ? id : sums.keys.findLocatorId(id)) > 0;
    }

    /** Returns the keys whose upper bound reaches {@code minUpper}, or whose estimate exceeds {@code maxOmittedEstimate}. */
    List<Bounds> selectKeys(long minUpper, long maxOmittedEstimate) {
        List<Bounds> selected = new ArrayList<>();
        for (int id = 0; id < idLimit; id++) {
            if ((upperBounds[id] >= minUpper || estimates[id] > maxOmittedEstimate) && mayHaveEvents(id)) {
                selected.add(createBounds(id));
            }
        }
        dormantCandidates.stream()
                .filter(bounds -> bounds.upper() >= minUpper || bounds.estimate() > maxOmittedEstimate)
                .forEach(selected::add);
        return selected;
    }

    private void readSums() {
        for (int id = 0; id < idLimit; id++) {
            boolean hasEntries = sums.hasEntries(id);
            estimates[id] = sums.getEstimate(id);
            lowerBounds[id] = sums.getLower(id);
            upperBounds[id] = hasEntries ? sums.getUpperLessBorders(id) + borderSum : 0;
            if (hasEntries && sums.keys.findLocatorId(id) != KeyTable.NO_ID) {
                namedLocatorIds.set(sums.keys.findLocatorId(id));
            }
        }
    }

    private boolean mayHaveEvents(int id) {
        return upperBounds[id] != 0;
    }

    private Bounds createBounds(int id) {
        long offsetSum = estimates[id] - sums.getEstimate(id);
        return new Bounds(sums.keys.getKey(id), estimates[id], lowerBounds[id], upperBounds[id], offsetSum);
    }

    /** No value exceeds its limit in {@code maxValues}, so few are computed. */
    private long findKthLargest(int k, long[] maxValues, IntToLongFunction values) {
        LongHeapPriorityQueue largest = new LongHeapPriorityQueue(new long[k]);
        long kthValue = 0;
        for (int id = 0; id < idLimit; id++) {
            long value = maxValues[id] > kthValue ? values.applyAsLong(id) : 0;
            if (value > kthValue) {
                largest.dequeueLong();
                largest.enqueue(value);
                kthValue = largest.firstLong();
            }
        }
        return kthValue;
    }

    private void addHolder(CertificateTable.Site site) {
        int siteIndex = dormantKeys.findSiteIndex(site.id);
        if (siteIndex >= 0) {
            countedSites.set(siteIndex);
            siteAdjustments[siteIndex] = site.dormantExcess - site.border;
            dormantExcessSum += site.dormantExcess;
        }
    }

    private void addOffsetsToTrackedKeys() {
        for (int id = 0; id < idLimit; id++) {
            DormantKey dormant = sums.hasEntries(id) ? dormantKeys.find(sums.keys.getKey(id)) : null;
            if (dormant != null && dormant.holders().intersects(countedSites)) {
                long offsetSum = dormantKeys.getTotalWithout(dormant, excludedSites);
                estimates[id] += offsetSum;
                upperBounds[id] += offsetSum
                        + getAdjustment(dormant.holders())
                        + sums.getBorderDeficit(sums.keys.findLocatorId(id));
            }
        }
    }

    private List<Bounds> findDormantCandidates(int limit) {
        Queue<Bounds> highest = new PriorityQueue<>(BY_UPPER_BOUND.reversed());
        if (dormantKeys.getKeyCount() > 0) {
            addDormantKeysOfLocators(highest, limit);
        }
        for (NavigableSet<DormantKey> group : dormantKeys.getGroups()) {
            BitSet holders = group.first().holders();
            boolean isTooLow = highest.size() == limit
                    && group.first().total() + borderSum + dormantExcessSum
                            < highest.element().upper();
            if (isTooLow) {
                break;
            } else if (!holders.intersects(countedSites)) {
                continue;
            }
            long margin = borderSum + getAdjustment(holders);
            for (DormantKey dormant : group) {
                // The group is sorted by the totals over all holders, which bound those over the counted ones.
                if (!isAmongFirst(
                        highest, limit, createDormantBounds(dormant.key(), dormant.total(), margin), BY_UPPER_BOUND)) {
                    break;
                } else if (!sums.hasEntries(sums.keys.findId(dormant.key()))
                        && !sums.hasEntries(sums.keys.findLocatorId(dormant.key()))) {
                    long total = dormantKeys.getTotalWithout(dormant, excludedSites);
                    addIfAmongFirst(highest, limit, createDormantBounds(dormant.key(), total, margin), BY_UPPER_BOUND);
                }
            }
        }
        return highest.stream().filter(bounds -> bounds.upper() != 0).toList();
    }

    /** The entries of its locator can lift a dormant key of any total, so the order of the groups does not find these. */
    private void addDormantKeysOfLocators(Queue<Bounds> highest, int limit) {
        for (int id = 0; id < idLimit; id++) {
            if (!sums.hasEntries(id) || !sums.keys.isLocator(id)) {
                continue;
            }
            for (DormantKey dormant : dormantKeys.findByLocator(sums.keys.getKey(id))) {
                if (dormant.holders().intersects(countedSites) && !sums.hasEntries(sums.keys.findId(dormant.key()))) {
                    long total = dormantKeys.getTotalWithout(dormant, excludedSites);
                    long upper = upperBounds[id] + sums.getBorderDeficit(id) + total + getAdjustment(dormant.holders());
                    addIfAmongFirst(
                            highest,
                            limit,
                            new Bounds(dormant.key(), estimates[id] + total, 0, upper, total),
                            BY_UPPER_BOUND);
                }
            }
        }
    }

    private long getAdjustment(BitSet holders) {
        return holderAdjustments.computeIfAbsent(
                holders,
                unused -> holders.stream()
                        .mapToLong(index -> siteAdjustments[index])
                        .sum());
    }

    private static Bounds createDormantBounds(Key key, long total, long margin) {
        return new Bounds(key, total, 0, total + margin, total);
    }

    /** {@code first} has the first {@code limit} keys so far, with the last of them at its head. */
    private static boolean isAmongFirst(Queue<Bounds> first, int limit, Bounds bounds, Comparator<Bounds> order) {
        return first.size() < limit || order.compare(bounds, first.element()) < 0;
    }

    private static void addIfAmongFirst(Queue<Bounds> first, int limit, Bounds bounds, Comparator<Bounds> order) {
        if (isAmongFirst(first, limit, bounds, order)) {
            if (first.size() == limit) {
                first.remove();
            }
            first.add(bounds);
        }
    }
}
