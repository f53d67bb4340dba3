package io.edgetopk.transport.http;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of all requests in progress. One request at a time may exceed the limit, so the largest valid
 * request is never starved by small ones, and the bound is the limit plus that request.
 */
final class MemoryBudget {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicReference<@Nullable RequestBody> exceedingRequest = new AtomicReference<>();

    MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Reserves {@code byteCount} more bytes for {@code request}, or throws 429. */
    void reserveBytes(RequestBody request, long byteCount) {
        if (usedBytes.addAndGet(byteCount) > limitBytes
                && !request.equals(exceedingRequest.get())
                && !exceedingRequest.compareAndSet(null, request)) {
            usedBytes.addAndGet(-byteCount);
            throw new HttpException(
                    429, "overloaded", "requests in progress exceed the memory limit of " + limitBytes + " bytes");
        }
    }

    /** Releases all {@code byteCount} bytes that {@code request} has reserved. */
    void releaseBytes(RequestBody request, long byteCount) {
        usedBytes.addAndGet(-byteCount);
        exceedingRequest.compareAndSet(request, null);
    }

    long getUsedBytes() {
        return usedBytes.get();
    }
}
