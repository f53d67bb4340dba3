package io.edgetopk.coordinator.replication.patch;

import java.lang.reflect.Field;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;

/**
 * Ends a transfer of leadership that has failed at once (RATIS-2834). Ratis replies to it but leaves it pending, and then
 * refuses every write until the next election.
 */
public final class TransferGuard {
    private final AtomicReference<?> pendingTransfer;
    private final Field replyField;

    public TransferGuard(RaftServer.Division division) {
        try {
            Field transfersField = division.getClass().getDeclaredField("transferLeadership");
            Field pendingField = transfersField.getType().getDeclaredField("pending");
            replyField = Class.forName(transfersField.getType().getName() + "$PendingRequest")
                    .getDeclaredField("replyFuture");
            Field.setAccessible(new Field[] {transfersField, pendingField, replyField}, true);
            pendingTransfer = (AtomicReference<?>) pendingField.get(transfersField.get(division));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis keeps its pending transfer elsewhere", e);
        }
    }

    /** Call it after each reply to a transfer. It leaves a later transfer that is still running. */
    public void clearFinishedTransfer() {
        pendingTransfer.updateAndGet(transfer -> transfer == null || hasReply(transfer) ? null : transfer);
    }

    private boolean hasReply(Object transfer) {
        try {
            return ((Future<?>) replyField.get(transfer)).isDone();
        } catch (IllegalAccessException e) {
            throw new LinkageError("cannot read " + replyField, e);
        }
    }
}
