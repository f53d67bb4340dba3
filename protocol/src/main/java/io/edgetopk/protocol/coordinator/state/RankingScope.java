package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.IndexedCertificate;
import io.edgetopk.protocol.certificate.KeyTable;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.Verifier;
import io.edgetopk.protocol.coordinator.Answer.BlockedReason;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of sites, all or only the reachable ones, with what their certificates prove.
 *
 * @param sites has no site that is merged into another
 * @param impreciseSites those whose certificates leave open a count that the proof needs
 */
public record RankingScope(
        List<RankedSite> sites,
        MergedSites mergedSites,
        VerificationResult result,
        List<RankedSite> impreciseSites,

        boolean hasDormantKeys,
        int siteCapacity) {
    static final RankingScope EMPTY = new RankingScope(
            List.of(),
            MergedSites.NONE,
            new Verifier(new DormantKeys(), Locators.createForCluster(0)).verify(1, false),
            List.of(),
            false,
            1);

    /** Why a ranking cannot be proved, and the sites responsible. */
    record Blockage(BlockedReason reason, List<String> siteIds) {}

    /** {@code verifier} has the certificates of {@code sites}. */
    static RankingScope verify(
            List<RankedSite> sites,
            MergedSites mergedSites,
            Verifier verifier,
            CoordinatorSettings settings,
            int siteCapacity) {
        VerificationResult result = verifier.verify(settings.k(), settings.exactCounts());
        return new RankingScope(
                sites,
                mergedSites,
                result,
                findImpreciseSites(sites, verifier, result),
                verifier.hasDormantKeys(),
                siteCapacity);
    }

    boolean isProved() {
        return result.isProved() && mergedSites.conflictingSiteIds().isEmpty();
    }

    List<VerificationResult.Bounds> getProvedPrefix() {
        return mergedSites.conflictingSiteIds().isEmpty() ? result.getProvedPrefix() : List.of();
    }

    /** Returns the sum of all keys' counts, or null if a site has stopped counting or an event could count twice. */
    @Nullable
    BigInteger sumTotals() {
        return result.limitReached() || !mergedSites.conflictingSiteIds().isEmpty()
                ? null
                : sites.stream()
                        .map(site ->
                                BigInteger.valueOf(site.certificate.coverage().total()))
                        .reduce(BigInteger.ZERO, BigInteger::add);
    }

    /** Returns true if a site has half of its capacity, or may have less only because keys have become dormant. */
    boolean isNearStateLimit() {
        return sites.stream()
                .map(site -> site.certificate)
                .anyMatch(certificate -> certificate.limits().dormancyThreshold() > 0
                        || hasDormantKeys
                        || certificate.getCapacityUnits() > siteCapacity / 2);
    }

    Blockage explainBlockage(Collection<RankedSite> allSites) {
        if (!mergedSites.conflictingSiteIds().isEmpty()) {
            return new Blockage(BlockedReason.MERGE_CONFLICT, mergedSites.conflictingSiteIds());
        } else if (result.limitReached()) {
            return new Blockage(
                    BlockedReason.TOTAL_LIMIT,
                    getIds(sites.stream()
                            .filter(site -> site.certificate.coverage().stopped())
                            .toList()));
        }
        List<RankedSite> backlogged = sites.stream()
                .filter(site -> site.isReachable() && site.certificate.backlog().growing())
                .toList();
        if (!backlogged.isEmpty()) {
            return new Blockage(BlockedReason.LINK_LIMIT, getIds(backlogged));
        }
        List<RankedSite> excludedHolders = allSites.stream()
                .filter(site -> !site.isReachable()
                        && site.certificate.limits().dormancyThreshold() > 0
                        && !sites.contains(site))
                .filter(site -> !mergedSites.merges().containsKey(site.getId()))
                .toList();
        if (!excludedHolders.isEmpty() && result.hasUnprovedDormantKey()) {
            return new Blockage(BlockedReason.UNREACHABLE_SITES, getIds(excludedHolders));
        }
        List<RankedSite> unreachable =
                impreciseSites.stream().filter(site -> !site.isReachable()).toList();
        List<RankedSite> full =
                impreciseSites.stream().filter(site -> isFull(site.certificate)).toList();
        if (!unreachable.isEmpty() && !isBlockedByBordersOf(full)) {
            return new Blockage(BlockedReason.UNREACHABLE_SITES, getIds(unreachable));
        }
        return full.isEmpty()
                ? new Blockage(BlockedReason.RESOLVING, getIds(impreciseSites))
                : new Blockage(BlockedReason.STATE_LIMIT, getIds(full));
    }

    /** A site whose watch list can grow no further is full too, although it has capacity for the keys that become dormant. */
    private boolean isFull(Certificate certificate) {
        return certificate.isAtCapacity(siteCapacity - certificate.limits().getMaxReservedUnits());
    }

    /**
     * Returns true if the borders that the capacity forces on {@code fullSites} leave rank k open by themselves, so
     * that the return of no site can help. A tie of tracked keys is different for a full site that is unreachable: it
     * has not been asked for those keys yet.
     */
    private boolean isBlockedByBordersOf(List<RankedSite> fullSites) {
        long borderSum = fullSites.stream()
                .filter(site -> site.isReachable() || !result.borderProved())
                .mapToLong(site -> site.certificate.backlog().raisedBorder())
                .sum();
        List<VerificationResult.Bounds> candidates = result.candidates();
        long nextEstimate =
                candidates.size() > result.k() ? candidates.get(result.k()).estimate() : 0;
        return borderSum > 0 && borderSum >= result.getKthEstimate() - nextEstimate;
    }

    private static List<RankedSite> findImpreciseSites(
            List<RankedSite> sites, Verifier verifier, VerificationResult result) {
        if (result.isProved()) {
            return List.of();
        } else if (!result.borderProved()) {
            return sites.stream()
                    .filter(site -> site.certificate.getBorder() > 0)
                    .toList();
        }
        KeyTable keys = verifier.getKeyTable();
        BitSet unprovedIds = new BitSet();
        result.unprovedKeys().stream()
                .mapToInt(keys::findId)
                .filter(id -> id != KeyTable.NO_ID)
                .forEach(unprovedIds::set);
        return sites.stream()
                .filter(site -> isImprecise(
                        verifier.getCertificate(site.getId()),
                        unprovedIds,
                        result.unprovedKeys().size()))
                .toList();
    }

    /** {@code unprovedCount} includes the keys that no site tracks, which have no id. */
    private static boolean isImprecise(IndexedCertificate indexed, BitSet unprovedIds, int unprovedCount) {
        Certificate certificate = indexed.certificate();
        int trackedCount = 0;
        for (int index = 0; index < indexed.keyIds().length; index++) {
            if (unprovedIds.get(indexed.keyIds()[index])) {
                trackedCount++;
                Entry entry = certificate.entries().get(index);
                if (certificate.getLowerBound(entry) < certificate.getUpperBound(entry)) {
                    return true;
                }
            }
        }
        boolean mayHaveOffsets = certificate.limits().dormancyThreshold() > 0;
        return (certificate.getBorder() > 0 || mayHaveOffsets) && trackedCount < unprovedCount;
    }

    private static List<String> getIds(List<RankedSite> sites) {
        return sites.stream().map(RankedSite::getId).toList();
    }
}
