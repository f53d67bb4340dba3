package io.edgetopk.site.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The keys of a deleted ranking must leave the disk, whatever interrupts their erasure. */
final class KeyErasureTest {
    private static final String CLIENT = "203.0.113.77";
    private static final RankingDefinition KEYS = StoreFixture.createDefinition(RecordProjection.KEY, Window.ALL);
    private static final RankingDefinition CLIENTS = StoreFixture.createDefinition(StoreModel.CLIENT, Window.ALL);

    @Test
    void keysLeaveAfterAKillAndASnapshotOfTheWaitingSite() throws IOException {
        StoreFixture fixture = createFixture();
        fixture.saveRankings(KEYS);
        fixture.disk = fixture.disk.killProcess();

        ReplicaStore replica = ReplicaStore.open(fixture.disk, fixture.settings, new PageMemory(), Runnable::run);
        replica.maintain();
        replica.maintain();
        fixture.store = SiteStore.promote(replica, fixture.settings, fixture.random);

        assertErased(fixture);
    }

    @Test
    void keysLeaveAfterAKillAtAnyOperationOfTheErasure() throws IOException {
        boolean hasCrashed = true;
        for (int operationCount = 0; hasCrashed; operationCount++) {
            StoreFixture fixture = createFixture();
            fixture.saveRankings(KEYS);
            fixture.disk.crashAfterOperations(operationCount);
            try {
                fixture.finishTasks();
                hasCrashed = false;
            } catch (MemoryDisk.CrashException e) {
                fixture.open(fixture.disk.killProcess());
                assertErased(fixture);
            }
        }
    }

    @Test
    void runsAreEmptiedWhileAGroupWaitsForAMirror() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(1000, 16 << 20, 1 << 20));
        fixture.saveRankings(KEYS, CLIENTS);
        List<String> clients = StoreFixture.createRandomKeys(1, 2000, 40);
        fixture.commitGroup(createBatch(clients));
        fixture.finishTasks();
        assertThat(StoreFixture.readText(fixture.disk)).contains(clients.get(0));
        fixture.store.append(createBatch(List.of("other")), result -> {});
        fixture.store.write();
        fixture.store.sync();

        fixture.saveRankings(KEYS);
        fixture.finishTasks();
        fixture.finishTasks();

        assertThat(StoreFixture.readText(fixture.disk)).doesNotContain(clients.get(0));
        fixture.store.apply();
        fixture.restartAfterPowerLoss();
        assertThat(fixture.getCount("a")).isEqualTo(2001);
    }

    private static StoreFixture createFixture() throws IOException {
        var fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        fixture.saveRankings(KEYS, CLIENTS);
        fixture.commitGroup(createBatch(List.of(CLIENT)));
        assertThat(StoreFixture.readText(fixture.disk)).contains(CLIENT);
        return fixture;
    }

    private static EventBatch createBatch(List<String> clients) {
        List<StoreModel.Event> events = clients.stream()
                .map(client -> new StoreModel.Event("a", client, 1, 1))
                .toList();
        return new StoreModel.Request(events, null, 0, null, 0).toBatch(1);
    }

    private static void assertErased(StoreFixture fixture) throws IOException {
        for (int round = 0; round < 4; round++) {
            fixture.finishTasks();
        }
        assertThat(StoreFixture.readText(fixture.disk)).doesNotContain(CLIENT);
        assertThat(fixture.getCount("a")).isEqualTo(1);
    }
}
