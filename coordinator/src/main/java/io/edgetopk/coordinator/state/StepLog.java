package io.edgetopk.coordinator.state;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.edgetopk.protocol.LateSite;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs at debug level where the protocol thread's time goes: each entry, and each step that is slow or sends to many sites. */
final class StepLog {
    private static final long MIN_STEP_MS = 20;
    private static final int MIN_SEND_COUNT = 20;
    private static final Logger LOG = LoggerFactory.getLogger(StepLog.class);

    private StepLog() {}

    /** {@code commitMs} is the time from the leader's stamp, on the wall clock, until this replica began to apply the entry. */
    static void logEntry(AppliedState state, byte[] command, long commitMs, long applyMs) {
        if (LOG.isDebugEnabled()) {
            LOG.debug(
                    "Entry {}: {} bytes, committed in {} ms, applied in {} ms: {}; blocked {}; rounds={} plans={}",
                    state.logIndex(),
                    command.length,
                    commitMs,
                    applyMs,
                    describeCommand(CommandCodec.decode(command)),
                    state.rankings().values().stream()
                            .filter(ranking -> ranking.findAnswer()
                                    .filter(answer -> answer.blockedReason() != null)
                                    .isPresent())
                            .map(PublishedRanking::name)
                            .toList(),
                    state.statistics().rounds(),
                    state.statistics().plans());
        }
    }

    static void logStep(Output output, long queuedMs, long durationMs) {
        if (LOG.isDebugEnabled() && !output.lateSites().isEmpty()) {
            LOG.debug(
                    "Late proofs by cause: {}, such as {}",
                    output.lateSites().stream().collect(groupingBy(LateSite::cause, TreeMap::new, counting())),
                    output.lateSites().get(0));
        }
        if (LOG.isDebugEnabled() && (durationMs >= MIN_STEP_MS || output.sends().size() >= MIN_SEND_COUNT)) {
            LOG.debug(
                    "Step: queued for {} ms, took {} ms, sent {} frames of {} bytes",
                    queuedMs,
                    durationMs,
                    output.sends().size(),
                    output.sends().stream()
                            .mapToLong(send -> send.frame().length)
                            .sum());
        }
    }

    private static String describeCommand(Command command) {
        if (command instanceof Command.Batch batch) {
            var updateCounts = batch.updates().stream()
                    .collect(groupingBy(update -> update.getClass().getSimpleName(), TreeMap::new, counting()));
            return updateCounts + ", verifying " + batch.scheduledRankingIds();
        }
        return command.getClass().getSimpleName();
    }
}
