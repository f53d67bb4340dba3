package io.edgetopk.site;

import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.SiteTime;
import io.edgetopk.site.storage.SiteStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Moves the windows while no leader does, so that an outage does not fill the disk. They follow a lower bound on the time, so a wrong
 * wall clock expires nothing. Writer thread only.
 */
final class WindowExpiry {
    private static final long INTERVAL_MS = 250;

    private final SiteStore store;
    private final BooleanSupplier isCutInUse;

    private long nextAdvanceMs = Long.MIN_VALUE;

    /** {@code isCutInUse} returns true while the site has a leader or reads a cut, which an expiry would invalidate. */
    WindowExpiry(SiteStore store, BooleanSupplier isCutInUse) {
        this.store = store;
        this.isCutInUse = isCutInUse;
    }

    /** Call it in each iteration of the writer, before a group is appended. */
    void advanceWindows(SiteTime time, long nowMs) {
        if (nowMs < nextAdvanceMs || isCutInUse.getAsBoolean()) {
            return;
        }
        nextAdvanceMs = nowMs + INTERVAL_MS;
        Map<Integer, Long> startsMsById = new HashMap<>();
        for (RankingCatalog.Entry entry : store.getRegistration()
                .map(saved -> saved.getCountedRankings().listRankings())
                .orElse(List.of())) {
            Window window = entry.definition().window();
            if (!window.isAllTime()) {
                startsMsById.put(entry.id(), time.getWindowStartMs(window, store.getLoggedTimeMs()));
            }
        }
        store.advanceWindows(startsMsById);
    }
}
