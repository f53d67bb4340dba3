package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Verdict;
import java.util.List;

/**
 * What the planner knows.
 *
 * @param verdict what the certificates of all sites prove
 * @param reachableVerdict what those of the reachable sites prove
 */
public record Situation(
        List<Site> sites,
        Verdict verdict,
        Verdict reachableVerdict,
        boolean exactCounts,
        int maxTrackedEntries,
        long nowMs) {

    /** A site's latest certificate. */
    public record Site(Certificate certificate, boolean reachable) {}

    List<Certificate> getReachableCertificates() {
        return sites.stream().filter(Site::reachable).map(Site::certificate).toList();
    }

    boolean isProved() {
        return verdict.isProved() && reachableVerdict.isProved();
    }
}
