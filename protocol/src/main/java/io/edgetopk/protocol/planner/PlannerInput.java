package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.VerificationResult;
import java.util.List;

/**
 * What the planner knows.
 *
 * @param result what the certificates of all sites prove
 * @param reachableResult what those of the reachable sites prove
 */
public record PlannerInput(
        List<Site> sites,
        VerificationResult result,
        VerificationResult reachableResult,
        boolean exactCounts,
        int maxSiteCapacity,
        long nowMs) {

    /** A site's latest certificate. */
    public record Site(Certificate certificate, boolean reachable) {}

    List<Certificate> getReachableCertificates() {
        return sites.stream().filter(Site::reachable).map(Site::certificate).toList();
    }

    /** Returns how many ticks of the present load the counts amount to, or 0 if every site is idle. */
    double getAgeTicks() {
        List<Certificate> certificates = getReachableCertificates();
        long progressPerTick =
                certificates.stream().mapToLong(Certificate::progressPerTick).sum();
        return progressPerTick == 0
                ? 0
                : (double) certificates.stream()
                                .mapToLong(certificate -> certificate.coverage().total())
                                .sum()
                        / progressPerTick;
    }

    boolean isProved() {
        return result.isProved() && reachableResult.isProved();
    }
}
