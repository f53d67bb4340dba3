package io.edgetopk.transport.http;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of all requests in progress, so that no kind of request starves another. Thread-safe.
 *
 * <ul>
 *   <li>Small requests have a reserve above the limit, which large ones cannot take.
 *   <li>One request at a time may exceed the limit, so the largest valid request always has a turn.
 *   <li>Before a request is refused, the uploads that have stalled are aborted.
 * </ul>
 */
final class MemoryBudget {
    /** A request is small up to this fraction of the limit: 4 MiB at a site, several times a shipper's batch. */
    private static final int SMALL_REQUEST_DIVISOR = 16;

    private static final int RESERVE_DIVISOR = 4;

    /** An upload has stalled if less than {@link #PROGRESS_BYTES} have arrived in this time. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int PROGRESS_BYTES = 16 << 10;

    private final long limitBytes;
    private final Set<Account> uploads = new HashSet<>();
    private long usedBytes;
    private long smallRequestBytes;
    private @Nullable Account exceedingAccount;

    MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Opens the account of a request that is arriving. {@code stallHandler} runs on any thread and must abort it. */
    synchronized Account openAccount(Runnable stallHandler) {
        var account = new Account(stallHandler);
        uploads.add(account);
        return account;
    }

    synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** Returns why even the smallest request would be refused now, if it would. */
    synchronized Optional<String> getRefusal() {
        return isAdmitted(new Account(() -> {}), 1) ? Optional.empty() : Optional.of(describeRefusal());
    }

    private String describeRefusal() {
        return "requests in progress exceed the memory limit of " + limitBytes + " bytes";
    }

    private boolean isAdmitted(Account account, long byteCount) {
        if (!hasRoom(account, byteCount) && !mayExceed(account)) {
            abortStalledUploads(account);
        }
        return hasRoom(account, byteCount) || mayExceed(account);
    }

    private boolean hasRoom(Account account, long byteCount) {
        return usedBytes + byteCount <= limitBytes
                || (isSmall(account.bytes + byteCount)
                        && smallRequestBytes + byteCount <= limitBytes / RESERVE_DIVISOR);
    }

    private boolean mayExceed(Account account) {
        return exceedingAccount == null || exceedingAccount.equals(account);
    }

    private boolean isSmall(long requestBytes) {
        return requestBytes <= limitBytes / SMALL_REQUEST_DIVISOR;
    }

    private void abortStalledUploads(Account requester) {
        long nowNanos = System.nanoTime();
        for (Account upload : new ArrayList<>(uploads)) {
            if (!upload.equals(requester) && upload.bytes > 0 && nowNanos - upload.progressNanos > STALL_NANOS) {
                upload.release();
                upload.stallHandler.run();
            }
        }
    }

    /** The memory of one request. */
    final class Account {
        private final Runnable stallHandler;
        private volatile long progressNanos = System.nanoTime();
        private int bytesSinceProgress;
        private long bytes;

        private Account(Runnable stallHandler) {
            this.stallHandler = stallHandler;
        }

        /** Called on the connection's I/O thread. */
        void recordReceived(int byteCount) {
            bytesSinceProgress += byteCount;
            if (bytesSinceProgress >= PROGRESS_BYTES) {
                bytesSinceProgress = 0;
                progressNanos = System.nanoTime();
            }
        }

        void endUpload() {
            synchronized (MemoryBudget.this) {
                uploads.remove(this);
            }
        }

        /** Reserves {@code byteCount} more bytes, or throws 429. */
        void reserve(long byteCount) {
            synchronized (MemoryBudget.this) {
                if (!isAdmitted(this, byteCount)) {
                    throw new HttpException(429, "overloaded", describeRefusal());
                }
                if (!hasRoom(this, byteCount)) {
                    exceedingAccount = this;
                }
                setBytes(bytes + byteCount);
            }
        }

        void release() {
            synchronized (MemoryBudget.this) {
                uploads.remove(this);
                setBytes(0);
                if (equals(exceedingAccount)) {
                    exceedingAccount = null;
                }
            }
        }

        private void setBytes(long newBytes) {
            usedBytes += newBytes - bytes;
            smallRequestBytes += (isSmall(newBytes) ? newBytes : 0) - (isSmall(bytes) ? bytes : 0);
            bytes = newBytes;
        }
    }
}
