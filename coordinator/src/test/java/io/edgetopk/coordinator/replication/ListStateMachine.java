package io.edgetopk.coordinator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.protocol.codec.ByteSource;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Appends each command to a list, refuses one that is already in it, and ignores the empty barrier command. */
final class ListStateMachine implements ReplicatedStateMachine {
    final List<String> values = new CopyOnWriteArrayList<>();
    final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    volatile boolean isRestored;
    volatile int formatVersion = 1;
    volatile boolean hasOldLog;
    volatile long barrierDurationMs;
    volatile Runnable restoreListener = () -> {};
    volatile Runnable applyListener = () -> {};

    @Override
    public Optional<String> applyCommand(long logIndex, long term, long monotonicMs, long epochMs, byte[] command) {
        applyListener.run();
        String value = new String(command, UTF_8);
        if (values.contains(value)) {
            return Optional.of("duplicate " + value);
        }
        if (!value.isEmpty()) {
            values.add(value);
        } else {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(barrierDurationMs));
        }
        return Optional.empty();
    }

    @Override
    public Stream<byte[]> captureSnapshot() {
        byte[] bytes = String.join("\n", values).getBytes(UTF_8);
        int middle = bytes.length / 2;
        return Stream.of(Arrays.copyOf(bytes, middle), Arrays.copyOfRange(bytes, middle, bytes.length));
    }

    @Override
    public void restoreSnapshot(long logIndex, ByteSource snapshot) {
        restoreListener.run();
        values.clear();
        values.addAll(new String(snapshot.toByteArray(), UTF_8).lines().toList());
        isRestored = true;
    }

    @Override
    public byte[] createBarrierCommand(RecoveryState recoveryState) {
        return new byte[0];
    }

    @Override
    public int getFormatVersion() {
        return formatVersion;
    }

    @Override
    public boolean hasAppliedOwnFormat() {
        return !hasOldLog;
    }

    @Override
    public void handleLeadershipChanged(Leadership leadership) {}

    @Override
    public void handleFatalError(Throwable cause) {
        fatalErrors.add(cause);
    }
}
