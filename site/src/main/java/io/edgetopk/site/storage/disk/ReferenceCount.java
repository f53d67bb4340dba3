package io.edgetopk.site.storage.disk;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts the users of a resource that several threads share. It starts at 1, for the creator. */
public final class ReferenceCount {
    private final AtomicInteger count = new AtomicInteger(1);

    /** The caller must hold a reference already, or a lock that keeps a holder from releasing its own. */
    public void retain() {
        if (count.getAndIncrement() <= 0) {
            throw new IllegalStateException("the resource was released");
        }
    }

    /** Returns true if that was the last reference. */
    public boolean release() {
        return count.decrementAndGet() == 0;
    }
}
