package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.simulator.check.AnswerChecker;
import io.edgetopk.simulator.check.ClockHistory;
import io.edgetopk.simulator.check.Event;
import io.edgetopk.simulator.check.ExpectedLog;
import io.edgetopk.simulator.check.PromiseViolation;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Shows that the checks can fail, with bugs planted around the production store. The script {@code plant-bugs} plants
 * bugs inside the protocol and the store.
 */
final class PlantedBugTest {
    private static final int MAX_SEED_COUNT = 300;
    private static final Key KEY = Key.of("key");

    /** Replaces one method. {@code original} calls the real one. */
    private interface Replacement {
        Object invoke(Invocation original) throws Throwable;
    }

    private interface Invocation {
        Object invoke() throws Throwable;
    }

    @Test
    void acknowledgementWithoutSyncIsCaught() {
        Replacement openWithoutSync = open -> replace(DiskFile.class, (DiskFile) open.invoke(), "sync", sync -> null);
        assertCaught("P1", (disk, settings, executor, random) -> {
            Disk lying = replace(Disk.class, disk, "openFile", openWithoutSync);
            return SiteStore.open(lying, settings, executor, random);
        });
    }

    /** Under random faults, the check of the protocol nearly always notices this bug before P3, so it has a script. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void undetectedRollbackIsCaught(long seed) throws IOException {
        assertThat(runRollback(seed, SiteStore::open).state()).isEqualTo(Answer.SiteState.LOG_LOST);

        StoreFactory trusting =
                wrapStore(store -> replace(SiteStore.class, store, "containsHistory", original -> true));
        assertThatThrownBy(() -> runRollback(seed, trusting))
                .isInstanceOf(PromiseViolation.class)
                .hasMessageStartingWith("P3")
                .hasMessageContaining("which lacks events of");
    }

    @Test
    void wrongCountIsCaught() {
        assertCaught(
                "P2",
                wrapCut(
                        "getCounts",
                        original -> LongStream.of((long[]) original.invoke())
                                .map(count -> count & ~1L)
                                .toArray()));
    }

    @Test
    void keyHiddenAboveTheBorderIsCaught() {
        assertCaught("P2", wrapCut("findLargest", original -> {
            var largest = (Cut.LargestKeys) original.invoke();
            return new Cut.LargestKeys(
                    largest.keys().stream()
                            .filter(entry -> entry.key().getLength() != 2)
                            .toList(),
                    largest.maxOmittedCount(),
                    largest.tiesInKeyOrder());
        }));
    }

    @Test
    void cutThatNeverAdvancesIsCaught() {
        assertCaught("P1", wrapStore(store -> {
            Cut first = store.sealCut();
            return replace(SiteStore.class, store, "sealCut", original -> first);
        }));
    }

    @Test
    void siteThatNeverAcknowledgesIsCaught() {
        assertCaught("liveness", wrapStore(store -> replace(SiteStore.class, store, "hasCapacity", original -> false)));
    }

    /** Restores a site whose log then passes its reported watermark before it connects. Returns its last state. */
    private static Answer.Site runRollback(long seed, StoreFactory factory) throws IOException {
        var expectedLog = new ExpectedLog("s0");
        var settings = new CoordinatorSettings(1, false, CoordinatorSettings.DEFAULT_MAX_TRACKED_ENTRIES);
        var cluster = new ScriptedCluster(seed, 1, 20, settings, factory, scheduler -> {
            var checker = new AnswerChecker(Map.of("s0", expectedLog), List.of(KEY), new ClockHistory(scheduler));
            return (replica, protocol, index, entry) -> checker.checkEntry(protocol, index, entry);
        });
        appendAndReport(cluster, expectedLog, 10);
        MemoryDisk backup = cluster.copyDisk(0);
        assertThat(appendAndReport(cluster, expectedLog, 5).watermark()).isEqualTo(15);

        cluster.restartSite(0, backup);
        expectedLog.startBranch(10, cluster.getNowUs());
        return appendAndReport(cluster, expectedLog, 7);
    }

    private static Answer.Site appendAndReport(ScriptedCluster cluster, ExpectedLog expectedLog, int eventCount) {
        long timeMs = cluster.getSite(0).readBatchTimeMs();
        expectedLog.addBatch(Collections.nCopies(eventCount, new Event(0, timeMs, timeMs, 1)), timeMs);
        cluster.appendBatch(0, Collections.nCopies(eventCount, new KeyCount(KEY, 1)));
        cluster.runFor(10 * SECOND_US);
        return cluster.getRanking("default").answer().sites().get(0);
    }

    private static void assertCaught(String promise, StoreFactory factory) {
        Optional<String> violation = LongStream.rangeClosed(1, MAX_SEED_COUNT)
                .mapToObj(seed -> findViolation(seed, factory))
                .filter(message -> message.startsWith(promise))
                .findFirst();
        assertThat(violation).isPresent();
    }

    private static String findViolation(long seed, StoreFactory factory) {
        try {
            new Simulation(seed, factory, null).run();
            return "";
        } catch (RuntimeException e) {
            // The product's own invariants notice some of these bugs first. That says nothing about the checks.
            return e instanceof PromiseViolation ? e.getMessage() : "";
        }
    }

    private static StoreFactory wrapStore(UnaryOperator<SiteStore> wrapper) {
        return (disk, settings, executor, random) -> wrapper.apply(SiteStore.open(disk, settings, executor, random));
    }

    private static StoreFactory wrapCut(String methodName, Replacement replacement) {
        return wrapStore(store -> replace(
                SiteStore.class,
                store,
                "sealCut",
                seal -> replace(Cut.class, (Cut) seal.invoke(), methodName, replacement)));
    }

    private static <T> T replace(Class<T> type, T target, String methodName, Replacement replacement) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    Invocation original = () -> {
                        try {
                            return method.invoke(target, arguments);
                        } catch (InvocationTargetException e) {
                            throw e.getCause();
                        }
                    };
                    return method.getName().equals(methodName) ? replacement.invoke(original) : original.invoke();
                }));
    }
}
