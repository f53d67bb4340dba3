package io.edgetopk.protocol.coordinator;

import java.util.List;

/** The commands that any replica may append to the replicated log. */
public final class Commands {
    private Commands() {}

    /** A replica that has applied this command has an answer at least as new as any that was read before it. */
    public static byte[] barrier() {
        return CommandCodec.encode(new Command.Barrier(false));
    }

    /**
     * The barrier of a replica that has just started. If its machine lost power, the sites have not noticed that their
     * idle links to it are dead, so the leader tells them to probe their links.
     */
    public static byte[] barrierAfterRestart() {
        return CommandCodec.encode(new Command.Barrier(true));
    }

    /**
     * Forms the cluster.
     *
     * @param clusterId not 0
     * @param roster sites that must report before the first answer; empty for a new cluster
     */
    public static byte[] initialize(long clusterId, List<String> roster) {
        return CommandCodec.encode(new Command.Initialize(clusterId, roster));
    }

    /** Stops treating an unreachable site as a fault. Its last certificate stays in the sum. */
    public static byte[] retire(String siteId) {
        return CommandCodec.encode(new Command.Retire(siteId));
    }

    /** Drops a site's certificate and starts its next generation, with whichever log connects next. */
    public static byte[] reset(String siteId) {
        return CommandCodec.encode(new Command.Reset(siteId));
    }
}
