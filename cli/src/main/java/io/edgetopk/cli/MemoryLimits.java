package io.edgetopk.cli;

import com.sun.management.OperatingSystemMXBean;
import io.edgetopk.site.storage.StoreSettings;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Fits a site's {@code --memory-limit} to its machine or container. */
final class MemoryLimits {
    /** The limit is where spilling starts. The rest is for large requests, the spill itself and the page cache. */
    private static final int DEFAULT_MAX_PERCENT = 60;

    private MemoryLimits() {}

    static long chooseLimit(@Nullable Long configuredBytes) {
        // The JDK reports a container's limit if there is one.
        return chooseLimit(
                configuredBytes,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    }

    static long chooseLimit(@Nullable Long configuredBytes, long availableBytes) {
        if (configuredBytes == null) {
            return Math.min(StoreSettings.DEFAULT_MEMORY_LIMIT_BYTES, availableBytes / 100 * DEFAULT_MAX_PERCENT);
        } else if (configuredBytes >= availableBytes) {
            LoggerFactory.getLogger(MemoryLimits.class)
                    .warn(
                            "--memory-limit={} is not below the {} bytes of this machine or container, so the kernel may kill the site",
                            configuredBytes,
                            availableBytes);
        }
        return configuredBytes;
    }
}
