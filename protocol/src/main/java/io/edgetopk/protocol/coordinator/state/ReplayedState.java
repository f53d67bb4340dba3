package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.VersionEra;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import java.util.List;
import java.util.Optional;

/**
 * The state of a log in an earlier format from {@link FormatVersion#FIRST_READABLE} on, which the current state machine replays.
 *
 * <p>That has the effect of every command, but need not publish the same versions as the earlier release. So no reader sees
 * it, the next version exceeds any that the log can have had, and all replicas continue from one replica's result.
 */
public final class ReplayedState {
    private final ReplicatedState state;

    /** An entry raises a version by one, or to the wall clock. */
    private long maxVersion;

    /** Creates the state before the first entry of a log. */
    public ReplayedState() {
        this(new ReplicatedState());
    }

    private ReplayedState(ReplicatedState state) {
        this.state = state;
        state.entryFormatVersion = FormatVersion.FIRST_READABLE;
        maxVersion = state.rollbackCheck.getMaxVersion();
    }

    public static ReplayedState decodeSnapshot(byte[] snapshot) {
        return new ReplayedState(SnapshotCodec.decode(snapshot));
    }

    /** Applies the next committed entry. Returns why it was refused, or empty. */
    public Optional<String> applyCommand(Stamp stamp, byte[] commandBytes, ParallelRunner runner) {
        Command command = state.revisions.resolveCondition(CommandCodec.decode(commandBytes));
        String error = state.apply(stamp, command, runner).error();
        long minVersion = VersionEra.getMinVersion(state.getVersionEra(), stamp.epochMs());
        maxVersion = Math.max(Math.max(maxVersion + 1, minVersion), state.rollbackCheck.getMaxVersion());
        return Optional.ofNullable(error);
    }

    /** Ends the replay, and returns a snapshot of the current format in consecutive chunks. */
    public List<byte[]> encodeSnapshot() {
        state.rankings.maxDeletedVersion = maxVersion;
        state.rollbackCheck.handleImport();
        state.sites.hasChanges = true; // The first entry adds the logs of the running sites to the catalog.
        return SnapshotCodec.startEncoding(state).toList();
    }
}
