package io.edgetopk.benchmarks.wan;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.simulator.network.Host;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;

/**
 * Decides how much simulated time the leader's computation and a site's read take. The leader runs on one core, and all else waits
 * for it. The modelled costs are those of release 0.4.0 on real processes (journal/start-in-one-round.md).
 */
final class ComputationModel {
    enum Mode {
        /** Computation takes no time. */
        NONE,
        /** The leader pays for entries, bytes and plans, and more while it is cold. A run depends on its seed alone. */
        MODELLED,
        /** Each call takes the real time that it took here, without garbage collections. It needs an idle core. */
        MEASURED
    }

    private static final long NANOS_PER_MS = 1_000_000;
    /** Planning, building and framing a plan, relative to a report of the same site. */
    private static final double PLAN_COST_RATIO = 0.5;
    /** A cold leader's excess falls by a factor of e with each such amount of work. */
    private static final double LEADER_WARM_UP_NANOS = 1e9;
    /** A site is cold for this long after its first event. */
    static final int SITE_WARM_UP_SECONDS = 5;

    private final Scenario scenario;
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    /** What each replica's work as the leader would have taken in a warm JVM. */
    private final Map<Host, Double> workNanos = new HashMap<>();

    private long collectionNanos;
    private double unchargedFrameCount;
    private long unchargedByteCount;
    private long busyNanos;

    ComputationModel(Scenario scenario) {
        this.scenario = scenario;
    }

    /** Returns the upper bound of the uniform time that a site's read of a cut takes. */
    long getMaxReadUs(boolean isCold) {
        return scenario.computation == Mode.NONE
                ? 0
                : (long) (1000 * scenario.maxReadMs * (isCold ? scenario.coldFactor : 1));
    }

    /** Probes and set-up messages have no entries. Copies of reports go to two followers, of which one becomes the leader. */
    void countSiteFrame(byte[] frame) {
        Message message = MessageCodec.decode(frame);
        if (message instanceof Message.ReportCopies copies) {
            long rankingCount = copies.copies().stream()
                    .map(Message.ReportCopy::rankingId)
                    .distinct()
                    .count();
            unchargedFrameCount += 0.5 * copies.copies().size() / (double) Math.max(1, rankingCount);
        } else if (message instanceof Message.Report
                || message instanceof Message.Bulk
                || message instanceof Message.Fragment) {
            unchargedFrameCount++;
        }
        unchargedByteCount += frame.length;
    }

    /** Returns the duration of one call of {@code leader}. The sites' frames are charged to the call that proposes them to the log. */
    long chargeCallUs(Host leader, Output output, long elapsedNanos, DoubleSupplier entriesPerSite) {
        long netNanos = elapsedNanos < NANOS_PER_MS ? elapsedNanos : subtractCollections(elapsedNanos);
        busyNanos += netNanos;
        if (scenario.computation != Mode.MODELLED) {
            return scenario.computation == Mode.MEASURED ? netNanos / 1000 : 0;
        }
        double frameCount = PLAN_COST_RATIO
                * output.sends().stream().filter(ComputationModel::endsPlan).count();
        long byteCount =
                output.sends().stream().mapToLong(send -> send.frame().length).sum();
        if (!output.proposals().isEmpty()) {
            frameCount += unchargedFrameCount;
            byteCount += unchargedByteCount;
            unchargedFrameCount = 0;
            unchargedByteCount = 0;
        }
        double entryCount = frameCount == 0 ? 0 : frameCount * entriesPerSite.getAsDouble();
        double nanos = entryCount * scenario.nanosPerEntry + (double) byteCount * scenario.nanosPerByte;
        double earlierNanos = workNanos.merge(leader, nanos, Double::sum) - nanos;
        double coldNanos = LEADER_WARM_UP_NANOS
                * Math.exp(-earlierNanos / LEADER_WARM_UP_NANOS)
                * -Math.expm1(-nanos / LEADER_WARM_UP_NANOS);
        return (long) ((nanos + (scenario.coldFactor - 1) * coldNanos) / 1000);
    }

    /** Returns the real time of all calls so far. */
    long getBusyNanos() {
        return busyNanos;
    }

    private static boolean endsPlan(Output.Send send) {
        Message message = MessageCodec.decode(send.frame());
        return message instanceof Message.PlanUpdate
                || message instanceof Message.Bulk
                || (message instanceof Message.Fragment fragment && fragment.isLast());
    }

    /** The heap holds all sites, so a pause says nothing of a coordinator. A pause that fits in the call is taken as its. */
    private long subtractCollections(long elapsedNanos) {
        long previousNanos = collectionNanos;
        collectionNanos = NANOS_PER_MS
                * collectors.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum();
        long pauseNanos = collectionNanos - previousNanos;
        return pauseNanos <= elapsedNanos + NANOS_PER_MS ? Math.max(0, elapsedNanos - pauseNanos) : elapsedNanos;
    }
}
