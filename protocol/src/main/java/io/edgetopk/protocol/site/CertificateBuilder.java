package io.edgetopk.protocol.site;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateDiff;
import io.edgetopk.protocol.certificate.DiffCodec;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Plan;
import java.util.List;
import java.util.Objects;

/**
 * Derives one ranking's certificates at a site, for one session. {@link #build} reads the cut, which can take seconds,
 * so it runs on a reader thread, one call at a time.
 */
final class CertificateBuilder {
    /** How a report's cut relates to that of the previous report. */
    enum CutKind {
        /** The session's first cut. */
        FIRST,
        /** A tick has sealed a new cut. */
        NEW,
        /** A tick has kept the cut. */
        HELD,
        /** The same cut, for the reply to an urgent plan or for keys that did not fit in the last report. */
        SAME
    }

    /**
     * The next certificate, and its encoded difference from the previous one.
     *
     * @param hasWaitingKeys true if the byte budget left out keys that the site should send
     */
    @SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
    record Result(Certificate certificate, byte[] diff, boolean hasWaitingKeys) {}

    private final LoadMeter loadMeter = new LoadMeter();
    private Certificate latest;

    CertificateBuilder(Certificate base) {
        latest = base;
    }

    /** Returns true if the site must keep its cut once it has adopted {@code pendingPlans}. */
    static boolean holdsCut(Certificate latest, List<Plan> pendingPlans) {
        Limits limits = latest.limits();
        for (Plan plan : pendingPlans) {
            limits = Objects.requireNonNullElse(plan.limits(), limits);
        }
        return limits.holdCut();
    }

    /**
     * Adopts {@code plans} and certifies {@code cut}.
     *
     * @param elapsedTicks the time between the previous cut and a {@link CutKind#NEW} one
     * @param byteBudget how many bytes of new keys the link can take now
     */
    Result build(List<Plan> plans, Cut cut, CutKind kind, double elapsedTicks, long byteBudget) {
        Certificate draft = latest.adopt(plans);
        long eventsPerTick = kind == CutKind.NEW
                ? loadMeter.update(draft.eventsPerTick(), cut.getWatermark() - draft.watermark(), elapsedTicks)
                : draft.eventsPerTick();
        CertificateDiff diff = kind == CutKind.HELD && plans.isEmpty()
                ? CertificateDiff.createEmpty(draft)
                : RuleChecker.computeDiff(draft, cut, eventsPerTick, byteBudget);
        latest = draft.apply(diff);
        boolean hasWaitingKeys = latest.raisedBorder() > 0
                && !latest.isAtCapacity(latest.limits().capacity());
        return new Result(latest, DiffCodec.encode(draft, diff), hasWaitingKeys);
    }
}
