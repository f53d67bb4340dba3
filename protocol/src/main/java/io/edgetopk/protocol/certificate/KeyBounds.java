package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.DormantKeys.DormantKey;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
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

    /** By key id: the offsets of the sites at which it is dormant, and the sum of their adjustments. */
    private final long[] offsetSums;

    private final long[] adjustmentSums;

    /**
     * Of the keys without any entry, those with the highest upper bounds. There are more than k unless none is omitted,
     * and a key that precedes one of them precedes every omitted key.
     */
    private final List<Bounds> dormantCandidates;

    /** {@code sums} has the entries of {@code sites}. */
    KeyBounds(List<CertificateTable.Site> sites, EntrySums sums, DormantKeys dormantKeys, long borderSum, int k) {
        this.sums = sums;
        this.dormantKeys = dormantKeys;
        this.borderSum = borderSum;
        siteAdjustments = new long[dormantKeys.getSiteCount()];
        offsetSums = new long[sums.keys.getIdLimit()];
        adjustmentSums = new long[offsetSums.length];
        if (dormantKeys.getKeyCount() > 0) {
            sites.forEach(this::addHolder);
            excludedSites.set(0, siteAdjustments.length);
            excludedSites.andNot(countedSites);
            addOffsetsToTrackedKeys();
        }
        for (int id = 0; id < offsetSums.length; id++) {
            if (sums.keys.findLocatorId(id) != KeyTable.NO_ID && sums.hasEntries(id)) {
                namedLocatorIds.set(sums.keys.findLocatorId(id));
            }
        }
        dormantCandidates = findDormantCandidates(k + EXTRA_DORMANT_CANDIDATES);
    }

    /** Returns the first {@code k} keys by estimate and then by key, without the locators of tracked names. */
    List<Bounds> findLeaders(int k) {
        long minEstimate = findKthLargest(k, id -> namedLocatorIds.get(id) ? 0 : getEstimate(id));
        Queue<Bounds> leaders = new PriorityQueue<>(BY_ESTIMATE.reversed());
        for (int id = 0; id < offsetSums.length; id++) {
            if (getEstimate(id) >= minEstimate && mayHaveEvents(id) && !namedLocatorIds.get(id)) {
                addIfAmongFirst(leaders, k, createBounds(id), BY_ESTIMATE);
            }
        }
        dormantCandidates.forEach(bounds -> addIfAmongFirst(leaders, k, bounds, BY_ESTIMATE));
        return leaders.stream().sorted(BY_ESTIMATE).toList();
    }

    /** Returns the k-th largest lower bound, or 0 if there are fewer keys. */
    long findKthLowerBound(int k) {
        return findKthLargest(k, sums::getLower);
    }

    /** Returns about what {@link #findKthLowerBound} would be if the sites named their keys. It is no bound. */
    long estimateKthLowerBound(int k) {
        return findKthLargest(
                k, id -> namedLocatorIds.get(id) ? 0 : hasUnnamedCount(id) ? getEstimate(id) : sums.getLower(id));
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
        for (int id = 0; id < offsetSums.length; id++) {
            if ((getUpper(id) >= minUpper || getEstimate(id) > maxOmittedEstimate) && mayHaveEvents(id)) {
                selected.add(createBounds(id));
            }
        }
        dormantCandidates.stream()
                .filter(bounds -> bounds.upper() >= minUpper || bounds.estimate() > maxOmittedEstimate)
                .forEach(selected::add);
        return selected;
    }

    private long getEstimate(int id) {
        return sums.getEstimate(id) + offsetSums[id];
    }

    private long getUpper(int id) {
        return sums.getUpperLessBorders(id) + borderSum + offsetSums[id] + adjustmentSums[id];
    }

    private boolean mayHaveEvents(int id) {
        return sums.hasEntries(id) && getUpper(id) != 0;
    }

    private Bounds createBounds(int id) {
        return new Bounds(sums.keys.getKey(id), getEstimate(id), sums.getLower(id), getUpper(id), offsetSums[id]);
    }

    /** The value of an unused id is 0. */
    private long findKthLargest(int k, IntToLongFunction values) {
        LongHeapPriorityQueue largest = new LongHeapPriorityQueue(new long[k]);
        for (int id = 0; id < offsetSums.length; id++) {
            long value = values.applyAsLong(id);
            if (value > largest.firstLong()) {
                largest.dequeueLong();
                largest.enqueue(value);
            }
        }
        return largest.firstLong();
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
        for (int id = 0; id < offsetSums.length; id++) {
            DormantKey dormant = sums.hasEntries(id) ? dormantKeys.find(sums.keys.getKey(id)) : null;
            if (dormant != null && dormant.holders().intersects(countedSites)) {
                offsetSums[id] = dormantKeys.getTotalWithout(dormant, excludedSites);
                adjustmentSums[id] =
                        getAdjustment(dormant.holders()) + sums.getBorderDeficit(sums.keys.findLocatorId(id));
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
        for (int id = 0; id < offsetSums.length; id++) {
            if (!sums.hasEntries(id) || !sums.keys.isLocator(id)) {
                continue;
            }
            for (DormantKey dormant : dormantKeys.findByLocator(sums.keys.getKey(id))) {
                if (dormant.holders().intersects(countedSites) && !sums.hasEntries(sums.keys.findId(dormant.key()))) {
                    long total = dormantKeys.getTotalWithout(dormant, excludedSites);
                    long upper = getUpper(id) + sums.getBorderDeficit(id) + total + getAdjustment(dormant.holders());
                    addIfAmongFirst(
                            highest,
                            limit,
                            new Bounds(dormant.key(), getEstimate(id) + total, 0, upper, total),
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
