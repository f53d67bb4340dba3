package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.state.ReplicatedState;
import io.edgetopk.protocol.coordinator.state.RollbackCheck;
import io.edgetopk.protocol.coordinator.state.SiteRecord;
import java.util.Collection;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * Tells the sites, in turn, the highest published version, by which a {@link RollbackCheck} recognizes a restored log. One site
 * a tick is enough, because any of a majority can show the rollback. Nothing is sent while no site has events, except that
 * every site is told once after a start of the whole group.
 */
final class VersionNotifier {
    /** The time of a round, unless there are more sites than its ticks. */
    private static final long ROUND_MS = 60_000;

    private long nextNoticeMs = Long.MIN_VALUE;
    private long watermarkSum;

    /** Call it once a tick. */
    void sendDueNotice(Collection<Session> sessions, ReplicatedState state, long nowMs, Output output) {
        long previousSum = watermarkSum;
        watermarkSum = state.sites.getAll().stream()
                .mapToLong(SiteRecord::getCertifiedWatermark)
                .sum();
        long version = state.rollbackCheck.getMaxVersion();
        long firstVersion = state.rollbackCheck.getFirstVersionAfterStart();
        if (version >= firstVersion) {
            streamUntold(sessions, state, firstVersion)
                    .forEach(session -> session.sendPublishedVersion(version, output));
        }
        if (nowMs < nextNoticeMs || watermarkSum == previousSum) {
            return;
        }
        streamUntold(sessions, state, version)
                .min(Comparator.comparingLong(Session::getToldVersion))
                .ifPresent(session -> {
                    session.sendPublishedVersion(version, output);
                    nextNoticeMs = nowMs + ROUND_MS / sessions.size();
                });
    }

    private static Stream<Session> streamUntold(Collection<Session> sessions, ReplicatedState state, long version) {
        return sessions.stream()
                .filter(session -> session.isConfirmed()
                        && session.getToldVersion() < version
                        && state.rollbackCheck.isCompared(session.getSiteId()));
    }
}
