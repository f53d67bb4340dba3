package io.edgetopk.coordinator.upgrade;

import io.edgetopk.coordinator.state.TrendSnapshot;
import io.edgetopk.importer.OldCoordinatorState;
import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.ByteSource;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.state.ReplayedState;
import java.util.List;
import java.util.Optional;

/** The state of a log whose entries have an earlier format. Not thread-safe. */
sealed interface OldLog {
    boolean hasFormat(int formatVersion);

    /** Returns why the command was refused, or empty. */
    Optional<String> applyCommand(Stamp stamp, byte[] command);

    /** Ends the log at the stamp of the first entry after it. Returns its state as a current snapshot, in consecutive chunks. */
    List<byte[]> convertState(Stamp stamp);

    /** Returns the format version with which a command or a protocol's snapshot starts. */
    static int readFormatVersion(byte[] bytes) {
        return new BitReader(bytes).readInt("format version");
    }

    /** Returns the state before the first entry of a log of {@code formatVersion}. */
    static OldLog createEmpty(int formatVersion) {
        return formatVersion < FormatVersion.FIRST_READABLE
                ? new Frozen(new OldCoordinatorState())
                : new Replayed(new ReplayedState());
    }

    /** Returns empty if {@code snapshot} has the current format. */
    static Optional<OldLog> decodeSnapshot(ByteSource snapshot) {
        long offset = TrendSnapshot.findProtocolOffset(snapshot);
        byte[] start = snapshot.readBytes(offset, Long.BYTES);
        if (OldCoordinatorState.isOldSnapshot(start)) {
            return Optional.of(new Frozen(OldCoordinatorState.decodeSnapshot(snapshot.toByteArray())));
        }
        return readFormatVersion(start) < FormatVersion.LATEST
                ? Optional.of(new Replayed(ReplayedState.decodeSnapshot(snapshot.readBytes(offset, Long.MAX_VALUE))))
                : Optional.empty();
    }

    /** Formats 1 to 4, which a frozen copy of their state machine applies. */
    record Frozen(OldCoordinatorState state) implements OldLog {
        @Override
        public boolean hasFormat(int formatVersion) {
            return formatVersion < FormatVersion.FIRST_READABLE;
        }

        @Override
        public Optional<String> applyCommand(Stamp stamp, byte[] command) {
            return state.applyCommand(stamp.term(), stamp.monotonicMs(), stamp.epochMs(), command);
        }

        @Override
        public List<byte[]> convertState(Stamp stamp) {
            return state.finish(stamp.term(), stamp.monotonicMs(), stamp.epochMs())
                    .encodeSnapshot();
        }
    }

    /** The later formats, which the current state machine applies. */
    record Replayed(ReplayedState state) implements OldLog {
        @Override
        public boolean hasFormat(int formatVersion) {
            return formatVersion >= FormatVersion.FIRST_READABLE && formatVersion < FormatVersion.LATEST;
        }

        @Override
        public Optional<String> applyCommand(Stamp stamp, byte[] command) {
            return state.applyCommand(
                    stamp, command, tasks -> tasks.parallelStream().forEach(Runnable::run));
        }

        @Override
        public List<byte[]> convertState(Stamp stamp) {
            return state.encodeSnapshot();
        }
    }
}
