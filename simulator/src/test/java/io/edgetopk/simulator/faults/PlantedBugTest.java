package io.edgetopk.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.site.Cut;
import io.edgetopk.simulator.check.PromiseViolation;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Shows that the checks can fail, with bugs planted around the production store. The script {@code plant-bugs} plants
 * bugs inside the protocol and the store.
 */
final class PlantedBugTest {
    private static final int MAX_SEED_COUNT = 300;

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

    @Test
    @Tag("system")
    void undetectedRollbackIsCaught() {
        // The check of the protocol nearly always notices this bug before P3, so every fault is a rollback.
        assertCaught(
                "P3",
                List.of(FaultKind.SITE_DISK_ROLLED_BACK),
                wrapStore(store -> replace(SiteStore.class, store, "containsHistory", original -> true)));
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

    private static void assertCaught(String promise, StoreFactory factory) {
        assertCaught(promise, List.of(), factory);
    }

    /** With empty {@code faultKinds}, each seed draws its own. */
    private static void assertCaught(String promise, List<FaultKind> faultKinds, StoreFactory factory) {
        Optional<String> violation = LongStream.rangeClosed(1, MAX_SEED_COUNT)
                .mapToObj(seed -> findViolation(seed, faultKinds, factory))
                .filter(message -> message.startsWith(promise))
                .findFirst();
        assertThat(violation).isPresent();
    }

    private static String findViolation(long seed, List<FaultKind> faultKinds, StoreFactory factory) {
        try {
            new Simulation(new SimulationContext(seed, factory, null), faultKinds).run();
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
