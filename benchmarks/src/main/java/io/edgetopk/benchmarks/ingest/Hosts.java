package io.edgetopk.benchmarks.ingest;

import java.util.Arrays;

/** Divides all objects among the hosts of some customers. The shares are 1, 1/2, 1/3 and so on. Immutable. */
final class Hosts {
    private static final int SLOT_BITS = 16;

    private final int count;
    private final int[] hostsBySlot = new int[1 << SLOT_BITS];

    Hosts(int count) {
        this.count = count;
        double[] limits = new double[count];
        Arrays.setAll(limits, host -> 1.0 / (host + 1));
        Arrays.parallelPrefix(limits, Double::sum);
        for (int slot = 0, host = 0; count > 0 && slot < hostsBySlot.length; slot++) {
            host += slot >= limits[host] / limits[count - 1] * hostsBySlot.length ? 1 : 0;
            hostsBySlot[slot] = host;
        }
    }

    int getCount() {
        return count;
    }

    static String getName(int host) {
        return "cdn.customer-" + host + ".example";
    }

    int findHost(long objectId) {
        return hostsBySlot[(int) ((objectId * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - SLOT_BITS))];
    }
}
