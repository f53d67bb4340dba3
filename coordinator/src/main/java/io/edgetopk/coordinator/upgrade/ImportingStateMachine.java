package io.edgetopk.coordinator.upgrade;

import io.edgetopk.coordinator.replication.Leadership;
import io.edgetopk.coordinator.replication.RecoveryState;
import io.edgetopk.coordinator.replication.ReplicatedStateMachine;
import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.codec.ByteSource;
import io.edgetopk.protocol.coordinator.Stamp;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a log that begins in an earlier format to the current format. The live state machine sees nothing of it before the
 * imported state, which it gets as a snapshot.
 *
 * <table>
 *   <caption>The phases of a log. They depend on its entries alone, so a restart replays them.</caption>
 *   <tr><th>phase<th>begins with<th>an old command<th>any other command
 *   <tr><td>empty<td><td>begins the old phase<td>begins the live phase
 *   <tr><td>old<td>an old snapshot or command<td>is applied by {@link OldLog}<td>begins the import
 *   <tr><td>importing<td><td>is refused<td>is refused, but for the {@link ImportChunks}, whose last begins the live phase
 *   <tr><td>live<td>a current snapshot<td>is refused<td>is applied
 * </table>
 *
 * <p>Each leader of the old or importing phase commits its own conversion from the first chunk on, until one has committed
 * the last. So replicas need not derive equal states from their different snapshots. No snapshot is taken before that,
 * so the old files stay until the imported state is committed.
 *
 * <p>The log can contain an earlier release's own import. Its chunks give an old snapshot, which begins the old phase again.
 */
public final class ImportingStateMachine implements ReplicatedStateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(ImportingStateMachine.class);
    private static final String IMPORTING = "is importing the data of an earlier release";
    private static final long RETRY_DELAY_MS = 200;

    private sealed interface Phase {}

    private record Empty() implements Phase {}

    private record Old(OldLog log) implements Phase {}

    private record Importing(Conversion conversion, ImportChunks received, boolean hasRolledBack) implements Phase {}

    private record Live() implements Phase {}

    /** Converts the old state when a leader first needs it, and then keeps only the result. */
    private static final class Conversion {
        private @Nullable Supplier<List<byte[]>> source;
        private List<byte[]> commands = List.of();

        Conversion(Supplier<List<byte[]>> source) {
            this.source = source;
        }

        synchronized List<byte[]> getCommands() {
            if (source != null) {
                List<byte[]> snapshot = source.get();
                source = null;
                commands = ImportChunks.createCommands(snapshot);
            }
            return commands;
        }

        synchronized void releaseMemory() {
            source = null;
            commands = List.of();
        }
    }

    private final ReplicatedStateMachine live;
    private final Function<byte[], CompletableFuture<?>> appendCommand;
    private final ExecutorService importThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("import", true));
    private volatile Phase phase = new Empty();
    private volatile boolean hasAppliedOwnFormat;
    private volatile Leadership leadership = Leadership.NONE;

    /** @param appendCommand completes when this replica, as the leader, has applied the command */
    public ImportingStateMachine(ReplicatedStateMachine live, Function<byte[], CompletableFuture<?>> appendCommand) {
        this.live = live;
        this.appendCommand = appendCommand;
    }

    @Override
    public Optional<String> applyCommand(long logIndex, long term, long monotonicMs, long epochMs, byte[] command) {
        if (ImportChunks.isChunk(command)) {
            applyChunk(logIndex, new Stamp(term, monotonicMs, epochMs), command);
            return Optional.empty();
        }
        int formatVersion = OldLog.readFormatVersion(command);
        boolean isOld = formatVersion < FormatVersion.LATEST;
        if (phase instanceof Empty) {
            phase = isOld ? new Old(OldLog.createEmpty(formatVersion)) : new Live();
        }
        if (phase instanceof Old old) {
            var stamp = new Stamp(term, monotonicMs, epochMs);
            if (old.log().hasFormat(formatVersion)) {
                return old.log().applyCommand(stamp, command);
            } else if (formatVersion >= FormatVersion.FIRST_READABLE) {
                phase = new Importing(new Conversion(() -> old.log().convertState(stamp)), new ImportChunks(), false);
            }
        }
        if (isOld) {
            return Optional.of("the command is from a replica of an earlier release: upgrade that replica");
        }
        hasAppliedOwnFormat = true;
        if (phase instanceof Importing importing
                && Arrays.equals(command, createBarrierCommand(RecoveryState.ROLLED_BACK))) {
            phase = new Importing(importing.conversion(), importing.received(), true);
        }
        return phase instanceof Live
                ? live.applyCommand(logIndex, term, monotonicMs, epochMs, command)
                : Optional.of("the cluster " + IMPORTING + ": repeat the command");
    }

    @Override
    public Optional<String> findImportReason() {
        Phase current = phase;
        return current instanceof Old || current instanceof Importing ? Optional.of(IMPORTING) : Optional.empty();
    }

    @Override
    public Stream<byte[]> captureSnapshot() {
        return live.captureSnapshot();
    }

    @Override
    public void restoreSnapshot(long logIndex, ByteSource snapshot) {
        OldLog.decodeSnapshot(snapshot)
                .ifPresentOrElse(log -> phase = new Old(log), () -> beginLivePhase(logIndex, snapshot));
    }

    @Override
    public byte[] createBarrierCommand(RecoveryState recoveryState) {
        return live.createBarrierCommand(recoveryState);
    }

    @Override
    public int getFormatVersion() {
        return live.getFormatVersion();
    }

    @Override
    public boolean hasAppliedOwnFormat() {
        return hasAppliedOwnFormat;
    }

    @Override
    public void handleLeaderSuspected() {
        live.handleLeaderSuspected();
    }

    /** A leader has applied every entry of the earlier terms, so it knows whether the log needs an import. */
    @Override
    public synchronized void handleLeadershipChanged(Leadership current) {
        leadership = current;
        if (current.isSelf() && findImportReason().isPresent()) {
            live.handleLeadershipChanged(new Leadership(current.term(), null, false));
            importThread.execute(() -> runImport(current));
        } else {
            live.handleLeadershipChanged(current);
        }
    }

    @Override
    public void handleFatalError(Throwable cause) {
        live.handleFatalError(cause);
    }

    /** The barrier ends the old phase, so the old state no longer changes while it is converted. Blocks. */
    private void runImport(Leadership ownLeadership) {
        while (ownLeadership.equals(leadership) && findImportReason().isPresent()) {
            try {
                appendCommand
                        .apply(live.createBarrierCommand(RecoveryState.RECOVERED))
                        .join();
                if (phase instanceof Importing importing) {
                    List<byte[]> commands = importing.conversion().getCommands();
                    LOG.info("Importing the data of an earlier release in {} log entries", commands.size());
                    commands.forEach(command -> appendCommand.apply(command).join());
                }
            } catch (CompletionException e) {
                LOG.info("The import was interrupted, and the next leader repeats it: {}", e.getMessage());
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MS));
            } catch (RuntimeException | Error e) {
                handleFatalError(e);
                return;
            }
        }
    }

    private void applyChunk(long logIndex, Stamp stamp, byte[] command) {
        if (phase instanceof Importing importing && importing.received().addChunk(stamp.term(), command)) {
            importing.conversion().releaseMemory();
            restoreSnapshot(logIndex, ByteSource.of(importing.received().takeSnapshot()));
            if (importing.hasRolledBack() && phase instanceof Live) {
                // The old log is a backup, and no replica repeats the barrier that said so.
                live.applyCommand(
                        logIndex,
                        stamp.term(),
                        stamp.monotonicMs(),
                        stamp.epochMs(),
                        createBarrierCommand(RecoveryState.ROLLED_BACK));
            }
            LOG.info("Imported the data of an earlier release at log index {}", logIndex);
        }
    }

    private void beginLivePhase(long logIndex, ByteSource snapshot) {
        live.restoreSnapshot(logIndex, snapshot);
        synchronized (this) {
            boolean wasImporting = findImportReason().isPresent();
            phase = new Live();
            hasAppliedOwnFormat = true;
            if (wasImporting) {
                live.handleLeadershipChanged(leadership);
            }
        }
    }
}
