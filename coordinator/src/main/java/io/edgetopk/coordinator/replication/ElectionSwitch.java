package io.edgetopk.coordinator.replication;

import java.lang.reflect.Method;
import java.util.List;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;

/**
 * Pauses and resumes a replica's candidacy, and keeps it a voter meanwhile. Two states of Ratis end only at a leader's
 * append, so a group that needs this replica for its election would never have one. No public method ends them.
 */
final class ElectionSwitch {
    private final RaftServer.Division division;
    private final Consumer<Boolean> setPausedInRatis;
    private boolean isPaused;

    /** @param setPausedInRatis blocks until Ratis has set its flag */
    ElectionSwitch(RaftServer.Division division, Consumer<Boolean> setPausedInRatis) {
        this.division = division;
        this.setPausedInRatis = setPausedInRatis;
    }

    /** A replica that restarts during its addition or removal stays in STARTING, where it refuses votes. */
    synchronized void finishStart() {
        // The division's lock holds back the election timer until the elections are paused.
        synchronized (division) {
            if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
                callPrivateMethod("startAsPeer", List.of(RaftPeerRole.class), RaftPeerRole.FOLLOWER);
                setPaused(true);
            }
        }
    }

    /** A timer that expires during a pause leaves a candidate that holds no election, so a resume restarts the timer. */
    synchronized void setPaused(boolean shouldPause) {
        if (shouldPause == isPaused) {
            return;
        }
        setPausedInRatis.accept(shouldPause);
        isPaused = shouldPause;
        synchronized (division) {
            if (!isPaused && division.getInfo().isCandidate()) {
                callPrivateMethod(
                        "changeToFollowerAndPersistMetadata",
                        List.of(long.class, boolean.class, Object.class),
                        division.getInfo().getCurrentTerm(),
                        false,
                        "elections resumed");
            }
        }
    }

    private void callPrivateMethod(String name, List<Class<?>> parameterTypes, Object... arguments) {
        try {
            Method method = division.getClass().getDeclaredMethod(name, parameterTypes.toArray(Class<?>[]::new));
            method.setAccessible(true);
            method.invoke(division, arguments);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot call " + name + " of " + division.getClass(), e);
        }
    }
}
