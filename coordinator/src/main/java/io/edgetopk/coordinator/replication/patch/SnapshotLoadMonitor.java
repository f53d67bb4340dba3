package io.edgetopk.coordinator.replication.patch;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.ratis.server.RaftServer;

/** Reads whether Ratis has yet to load a snapshot that it has installed. It has no public method for that. */
final class SnapshotLoadMonitor {
    private static final String PACKAGE = "org.apache.ratis.server.impl.";

    private final Method getServerState;
    private final Method getUpdater;
    private final Field updaterState;

    /** Resolves the private members, so that another version of Ratis fails the start and not a later installation. */
    SnapshotLoadMonitor() {
        try {
            getServerState = Class.forName(PACKAGE + "RaftServerImpl").getDeclaredMethod("getState");
            getUpdater = getServerState.getReturnType().getDeclaredMethod("getStateMachineUpdater");
            updaterState = getUpdater.getReturnType().getDeclaredField("state");
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis loads its snapshots in another way", e);
        }
        AccessibleObject.setAccessible(new AccessibleObject[] {getServerState, getUpdater, updaterState}, true);
    }

    boolean isLoadPending(RaftServer.Division division) {
        try {
            var state = (Enum<?>) updaterState.get(getUpdater.invoke(getServerState.invoke(division)));
            return state.name().equals("RELOAD");
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot read " + updaterState, e);
        }
    }
}
