package io.edgetopk.simulator.faults;

import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.site.storage.disk.Disk;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** {@link SiteStore#open}, or a store with a planted bug in the simulator's own tests. */
@FunctionalInterface
interface StoreFactory {
    SiteStore open(Disk disk, StoreSettings settings, Executor backgroundExecutor, RandomGenerator random)
            throws IOException;
}
