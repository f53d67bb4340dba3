package io.edgetopk.coordinator.replication.patch;

import io.edgetopk.coordinator.replication.MonotonicClock;
import java.lang.reflect.Method;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;

/**
 * Role changes for which Ratis has no public method. Some of its states end only at a leader's append, so a group that
 * needs this replica for its election would never have a leader.
 */
public final class ElectionSwitch {
    private final RaftServer.Division division;
    private final Consumer<Boolean> setPausedInRatis;
    private final long maxCandidacyMs;
    private final Method startAsPeer;
    private final Method changeToFollower;
    private final Method changeToCandidate;
    private boolean isPaused = true;
    private long candidacyTerm = -1;
    private long candidacyStartMs;

    /**
     * Pauses the elections, since Ratis's timer runs from the server's start. Resolves the private methods, so that another
     * version of Ratis fails the start and not a later election.
     *
     * @param setPausedInRatis blocks until Ratis has set its flag
     * @param maxCandidacyMs longer than an election lasts
     */
    public ElectionSwitch(RaftServer.Division division, Consumer<Boolean> setPausedInRatis, long maxCandidacyMs) {
        this.division = division;
        this.setPausedInRatis = setPausedInRatis;
        this.maxCandidacyMs = maxCandidacyMs;
        startAsPeer = resolveMethod("startAsPeer", RaftPeerRole.class);
        changeToCandidate = resolveMethod("changeToCandidate", boolean.class);
        changeToFollower = resolveMethod("changeToFollowerAndPersistMetadata", long.class, boolean.class, Object.class);
        pauseBeforeStart();
    }

    /** A replica that restarts during its addition or removal stays in STARTING, where it refuses votes. */
    public synchronized void finishStart() {
        synchronized (division) {
            if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
                invokeMethod(startAsPeer, RaftPeerRole.FOLLOWER);
            }
        }
    }

    /** A timer that expires during a pause leaves a candidate that holds no election, so a resume restarts the timer. */
    public synchronized void setPaused(boolean shouldPause) {
        if (shouldPause != isPaused) {
            setPausedInRatis.accept(shouldPause);
            isPaused = shouldPause;
            if (!isPaused) {
                becomeFollowerIf(DivisionInfo::isCandidate, "elections resumed");
            }
        }
    }

    /** Call it periodically. A candidate that fails to write its term never holds another election (RATIS-2645). */
    public synchronized void restartStalledCandidate() {
        DivisionInfo info = division.getInfo();
        long term = info.isCandidate() && !isPaused ? info.getCurrentTerm() : -1;
        long nowMs = MonotonicClock.getNowMs();
        if (term != candidacyTerm) {
            candidacyTerm = term;
            candidacyStartMs = nowMs;
        } else if (term >= 0 && nowMs - candidacyStartMs > maxCandidacyMs) {
            becomeFollowerIf(DivisionInfo::isCandidate, "election stalled");
        }
    }

    /**
     * Starts a pre-vote if the leader has been silent for {@code timeoutMs}. Ratis's own timer sleeps a whole timeout
     * between its checks, and so takes up to twice as long.
     */
    public synchronized void startElectionIfLeaderIsSilent(long timeoutMs) {
        if (!isPaused && getLeaderSilenceMs() >= timeoutMs) {
            synchronized (division) {
                if (getLeaderSilenceMs() >= timeoutMs) {
                    invokeMethod(changeToCandidate, false);
                }
            }
        }
    }

    /** Keeps the term, and so writes nothing. */
    public void becomeFollowerIf(Predicate<DivisionInfo> condition, String reason) {
        synchronized (division) {
            if (condition.test(division.getInfo())) {
                invokeMethod(changeToFollower, division.getInfo().getCurrentTerm(), false, reason);
            }
        }
    }

    /** Saves {@code term}, unless the replica has reached it. */
    public void raiseTerm(long term) {
        synchronized (division) {
            if (term > division.getInfo().getCurrentTerm()) {
                invokeMethod(changeToFollower, term, false, "recovery is forced");
            }
        }
    }

    /** Ratis accepts the public request for this only while it runs. */
    private void pauseBeforeStart() {
        try {
            Object role = resolveMethod("getRole").invoke(division);
            Method setPause = role.getClass().getDeclaredMethod("setLeaderElectionPause", boolean.class);
            setPause.setAccessible(true);
            setPause.invoke(role, true);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis pauses its elections in another way", e);
        }
    }

    /** Returns the time since the leader's last request has ended, or 0 unless this replica follows one. */
    public long getLeaderSilenceMs() {
        DivisionInfo info = division.getInfo();
        if (!info.isFollower() || info.getLeaderId() == null) {
            return 0;
        }
        var follower = info.getRoleInfoProto().getFollowerInfo();
        return follower.getOutstandingOp() == 0 ? follower.getLeaderInfo().getLastRpcElapsedTimeMs() : 0;
    }

    private Method resolveMethod(String name, Class<?>... parameterTypes) {
        try {
            Method method = division.getClass().getDeclaredMethod(name, parameterTypes);
            method.setAccessible(true);
            return method;
        } catch (NoSuchMethodException e) {
            throw new LinkageError("this version of Ratis has no method " + name + " in " + division.getClass(), e);
        }
    }

    private void invokeMethod(Method method, Object... arguments) {
        try {
            method.invoke(division, arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot call " + method, e);
        }
    }
}
