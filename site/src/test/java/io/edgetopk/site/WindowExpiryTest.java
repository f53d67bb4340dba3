package io.edgetopk.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteTime;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreFixture;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class WindowExpiryTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final long HOUR_MS = 3_600_000;
    private static final Window WINDOW = new Window.Sliding(10_000, 1000);

    private final MemoryDisk disk = new MemoryDisk();
    private SiteStore store;

    @BeforeEach
    void openStore() throws IOException {
        store = openStoreOnDisk();
        var entry = new RankingCatalog.Entry(1, "hot", new RankingDefinition(RecordProjection.KEY, WINDOW, 100, false));
        store.saveRegistrationAndSync(new Registration(1, 1, false, 1, new RankingCatalog(1, List.of(entry), false)));
        assertThat(store.sealCut(1, WINDOW.getStartMs(START_MS)).getCount(Key.of("a")))
                .isZero();
    }

    @Test
    void windowWithoutALeaderStaysSmallAndExact() {
        var expiry = new WindowExpiry(store, () -> false);
        for (int second = 0; second <= 300; second++) {
            expiry.advanceWindows(StoreFixture.createAgreedTime(START_MS + 1000L * second), 1000L * second);
            List<String> keys = new ArrayList<>(StoreFixture.createKeys(second + "/", 200));
            keys.add("a");
            EventBatch batch = StoreFixture.createBatch(keys);
            batch.setTimeMs(START_MS + 1000L * second);
            store.append(batch, result -> {});
            store.commit();
            store.maintain();
        }

        assertThat(store.getStatistics().coldEntryCount()).isBetween(1L, 40 * 200L);
        Cut cut = store.sealCut(1, WINDOW.getStartMs(START_MS + 300_000));
        assertThat(cut.getCoverage().windowStartMs()).isEqualTo(START_MS + 290_000);
        assertThat(cut.getCoverage().total()).isEqualTo(11 * 201);
        assertThat(List.of("a", "289/0", "290/0"))
                .map(key -> cut.getCount(Key.of(key)))
                .containsExactly(11L, 0L, 1L);
    }

    @Test
    void calendarWindowMovesJustAfterItsPeriodEnds() {
        var hour = new Window.Calendar(Window.Period.HOUR, ZoneOffset.UTC);
        var entry =
                new RankingCatalog.Entry(2, "hourly", new RankingDefinition(RecordProjection.KEY, hour, 100, false));
        store.saveRegistrationAndSync(new Registration(1, 1, false, 1, new RankingCatalog(2, List.of(entry), false)));
        store.sealCut(2, START_MS);
        var expiry = new WindowExpiry(store, () -> false);

        expiry.advanceWindows(StoreFixture.createAgreedTime(START_MS + HOUR_MS + 9000), 0);
        assertThat(store.getWindowStarts()).isEqualTo(Map.of(2, START_MS));
        expiry.advanceWindows(StoreFixture.createAgreedTime(START_MS + HOUR_MS + 10_000), 1000);
        assertThat(store.getWindowStarts()).isEqualTo(Map.of(2, START_MS + HOUR_MS));
    }

    @Test
    void uncheckedClockMovesAWindowOnlyByTheUptime() throws IOException {
        store.close();
        store = openStoreOnDisk();
        var expiry = new WindowExpiry(store, () -> false);

        expiry.advanceWindows(new SiteTime(START_MS + HOUR_MS, OptionalLong.empty(), false, 60_000), 65_000);

        assertThat(store.getWindowStarts()).isEqualTo(Map.of(1, WINDOW.getStartMs(START_MS + 50_000)));
    }

    @Test
    void cutInUseKeepsItsWindow() {
        var expiry = new WindowExpiry(store, () -> true);
        expiry.advanceWindows(StoreFixture.createAgreedTime(START_MS + 300_000), 300_000);

        assertThat(store.getWindowStarts()).isEqualTo(Map.of(1, WINDOW.getStartMs(START_MS)));
    }

    private SiteStore openStoreOnDisk() throws IOException {
        return SiteStore.open(
                disk, StoreFixture.createSettings(1000, 1, 1 << 20), Runnable::run, new SplittableRandom());
    }
}
