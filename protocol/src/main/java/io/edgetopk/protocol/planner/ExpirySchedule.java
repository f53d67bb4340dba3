package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Coverage;
import java.util.List;
import java.util.stream.IntStream;

/**
 * When a window's next panes will expire, as far as its earlier ones show. Between two expiries every count only grows,
 * and a window that is still filling loses nothing.
 */
final class ExpirySchedule {
    /**
     * A longer pane is left out of the forecast: what it will lose is too uncertain to plan for. The keys that are near
     * others are exact in the tick in which it expires, and a new plan follows.
     */
    private static final double MAX_STEP_TICKS = 20;

    private long windowStartMs = Coverage.NO_WINDOW;
    private long movedAtMs;
    private double stepTicks;
    private double elapsedTicks;

    /** The weight that the last expiry has removed, in ticks of the present load. */
    private double paneTicks;

    void update(PlannerInput input) {
        List<Certificate> certificates = input.getReachableCertificates();
        long startMs = certificates.stream()
                .mapToLong(certificate -> certificate.coverage().windowStartMs())
                .max()
                .orElse(windowStartMs);
        if (startMs > windowStartMs) {
            List<Certificate> moved = certificates.stream()
                    .filter(certificate -> certificate.coverage().windowStartMs() == startMs)
                    .toList();
            double progressPerTick = moved.stream()
                    .mapToDouble(certificate -> (double) certificate.progressPerTick())
                    .sum();
            stepTicks = windowStartMs == Coverage.NO_WINDOW ? 0 : (double) (startMs - windowStartMs) / input.tickMs();
            paneTicks = stepTicks > MAX_STEP_TICKS || progressPerTick == 0
                    ? 0
                    : moved.stream().mapToDouble(Certificate::getExpiredWeight).sum() / progressPerTick;
            windowStartMs = startMs;
            movedAtMs = input.nowMs();
        }
        elapsedTicks = Math.rint((double) (input.nowMs() - movedAtMs) / input.tickMs());
    }

    /** Returns how many ticks of the present load will have expired after {@code ticks}. */
    double getExpiredTicks(int ticks) {
        return isForecast() ? paneTicks * Math.floor((elapsedTicks % stepTicks + ticks) / stepTicks) : 0;
    }

    /** Returns how much older than the next pane the observations of the keys' shares are, in ticks. */
    double getLagTicks() {
        return stepTicks;
    }

    /** Returns the ticks up to {@code horizonTicks} between which every projection is smooth or repeats. */
    int[] selectTicks(int horizonTicks) {
        int[] expiries = IntStream.rangeClosed(1, isForecast() ? horizonTicks : 0)
                .filter(tick -> getExpiredTicks(tick) > getExpiredTicks(tick - 1))
                .toArray();
        return expiries.length == 0
                ? new int[] {0, horizonTicks}
                : IntStream.of(
                                0,
                                expiries[0] - 1,
                                expiries[0],
                                expiries[expiries.length - 1] - 1,
                                expiries[expiries.length - 1],
                                horizonTicks)
                        .distinct()
                        .toArray();
    }

    boolean isForecast() {
        return paneTicks > 0 && stepTicks > 0;
    }
}
