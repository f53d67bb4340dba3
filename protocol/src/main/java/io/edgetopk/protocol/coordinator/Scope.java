package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.Verifier;
import io.edgetopk.protocol.coordinator.Answer.BlockedReason;
import java.util.List;

/** A set of sites, all or only the reachable ones, with what their certificates prove. */
record Scope(List<RankedSite> sites, VerificationResult result, int siteCapacity) {
    /** Why a ranking cannot be proved, and the sites responsible. */
    record Blockage(BlockedReason reason, List<String> siteIds) {}

    /** {@code verifier} has the certificates of {@code sites}. */
    static Scope verify(List<RankedSite> sites, Verifier verifier, CoordinatorSettings settings, int registeredCount) {
        return new Scope(
                sites,
                verifier.verify(settings.k(), settings.exactCounts()),
                Limits.divideCapacity(settings.maxTrackedEntries(), registeredCount));
    }

    Blockage explainBlockage() {
        List<RankedSite> imprecise =
                sites.stream().filter(site -> isImprecise(site.certificate)).toList();
        List<RankedSite> unreachable =
                imprecise.stream().filter(site -> !site.isReachable()).toList();
        List<RankedSite> full = imprecise.stream()
                .filter(site -> site.certificate.isAtCapacity(siteCapacity))
                .toList();
        if (!unreachable.isEmpty() && !isBlockedByBordersOf(full)) {
            return new Blockage(BlockedReason.UNREACHABLE_SITES, getIds(unreachable));
        }
        return full.isEmpty()
                ? new Blockage(BlockedReason.RESOLVING, getIds(imprecise))
                : new Blockage(BlockedReason.STATE_LIMIT, getIds(full));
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

    /** Returns true if the certificate leaves open a count that the proof needs. */
    private boolean isImprecise(Certificate certificate) {
        if (!result.borderProved()) {
            return certificate.getBorder() > 0;
        }
        int trackedCount = 0;
        for (Entry entry : certificate.entries()) {
            if (result.unprovedKeys().contains(entry.key())) {
                trackedCount++;
                if (certificate.getLowerBound(entry) < certificate.getUpperBound(entry)) {
                    return true;
                }
            }
        }
        return certificate.getBorder() > 0
                && trackedCount < result.unprovedKeys().size();
    }

    private static List<String> getIds(List<RankedSite> sites) {
        return sites.stream().map(RankedSite::getId).toList();
    }
}
