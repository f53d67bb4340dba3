package io.edgetopk.site;

import io.edgetopk.site.storage.SiteStore;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Moves the windows while no leader does, so that an outage does not fill the disk. Each start is the last one that the
 * leader has set plus the monotonic time since, so a wrong wall clock expires nothing. Writer thread only.
 */
final class WindowExpiry {
    /** The windows stay this far behind those that a leader would set, which covers days of clock drift. */
    private static final long MARGIN_MS = 10_000;

    private final SiteStore store;
    private final BooleanSupplier isCutInUse;
    private Map<Integer, Long> initialStartsMsById = Map.of();
    private long initialTimeMs;

    /** {@code isCutInUse} returns true while the site has a leader or reads a cut, which an expiry would invalidate. */
    WindowExpiry(SiteStore store, BooleanSupplier isCutInUse) {
        this.store = store;
        this.isCutInUse = isCutInUse;
    }

    /** Call it in each iteration of the writer, before a group is appended. */
    void advanceWindows(long nowMs) {
        if (isCutInUse.getAsBoolean()) {
            initialStartsMsById = Map.of();
        } else if (initialStartsMsById.isEmpty()) {
            initialStartsMsById = store.getWindowStarts();
            initialTimeMs = nowMs;
        } else if (nowMs - initialTimeMs > MARGIN_MS) {
            Map<Integer, Long> startsMsById = new HashMap<>(initialStartsMsById);
            startsMsById.keySet().retainAll(store.getWindowStarts().keySet());
            startsMsById.replaceAll((id, startMs) -> startMs + nowMs - initialTimeMs - MARGIN_MS);
            store.advanceWindows(startsMsById);
        }
    }
}
