package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.IndexedCertificate;
import io.edgetopk.protocol.certificate.KeyTable;
import io.edgetopk.protocol.certificate.VerificationResult;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What the planner knows.
 *
 * @param result what the certificates of all sites prove
 * @param reachableResult what those of the reachable sites prove
 * @param hasDormantCapacity false if the coordinator may hold no more dormant keys
 * @param sharedLevels the step level of each key whose increments the sites report anyway, for another ranking
 * @param rankingCount how many rankings share the leader
 */
public record PlannerInput(
        List<Site> sites,
        KeyTable keys,
        VerificationResult result,
        VerificationResult reachableResult,
        boolean exactCounts,
        int maxSiteCapacity,
        int dormantKeyCount,
        boolean hasDormantCapacity,
        Map<Key, Integer> sharedLevels,
        int rankingCount,
        int tickMs,
        long nowMs) {
    /** A site's latest certificate. */
    public record Site(IndexedCertificate indexed, boolean reachable) {
        Certificate certificate() {
            return indexed.certificate();
        }
    }

    /** Identifies the counts of one site: they are unchanged while both sums are. */
    record Counts(long progress, long total) {}

    List<Counts> getReachableCounts() {
        return getReachableCertificates().stream()
                .map(certificate -> new Counts(
                        certificate.coverage().progress(),
                        certificate.coverage().total()))
                .toList();
    }

    List<Certificate> getReachableCertificates() {
        return sites.stream().filter(Site::reachable).map(Site::certificate).toList();
    }

    double getTotal() {
        return sites.stream()
                .mapToDouble(site -> (double) site.certificate().coverage().total())
                .sum();
    }

    double getReachableTotal() {
        return sumReachable(certificate -> certificate.coverage().total());
    }

    double getReachableBorderSum() {
        return sumReachable(Certificate::getBorder);
    }

    /** Returns how many ticks of the present load the counts amount to, or 0 if every site is idle. */
    double getAgeTicks() {
        double progressPerTick = sumReachable(Certificate::progressPerTick);
        return progressPerTick == 0 ? 0 : getReachableTotal() / progressPerTick;
    }

    /** Returns true if a site gets new keys faster than it could send them. */
    boolean hasGrowingBacklog() {
        return getReachableCertificates().stream()
                .anyMatch(certificate -> certificate.backlog().growing());
    }

    boolean isAtTotalLimit() {
        return reachableResult.limitReached();
    }

    boolean hasWindow() {
        return sites.stream().anyMatch(site -> site.certificate().coverage().hasWindow());
    }

    boolean isWeighted() {
        return sites.stream().anyMatch(site -> site.certificate().coverage().weighted());
    }

    boolean isProved() {
        return result.isProved() && reachableResult.isProved();
    }

    private double sumReachable(ToLongFunction<Certificate> value) {
        return sites.stream()
                .filter(Site::reachable)
                .mapToDouble(site -> (double) value.applyAsLong(site.certificate()))
                .sum();
    }
}
