package io.edgetopk.site.ingest;

import io.edgetopk.transport.IpNetwork;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Maps networks to bit masks, and finds the union of those that contain an address by one binary search. Immutable. */
final class NetworkTable {
    private static final int ADDRESS_BITS = 128;

    // The networks divide the addresses into ranges. These are their starts, in unsigned order.
    private final long[] highs;
    private final long[] lows;
    private final long[][] masks;

    /** No IPv6 network contains an IPv4 address, not even in its mapped form. */
    NetworkTable(Map<IpNetwork, long[]> masksByNetwork, int maskLength) {
        BigInteger ipv4Start = BigInteger.valueOf(AddressReader.IPV4_BASE);
        BigInteger ipv4End = ipv4Start.add(BigInteger.ONE.shiftLeft(Integer.SIZE));
        NavigableMap<BigInteger, long[]> ranges = new TreeMap<>();
        List.of(BigInteger.ZERO, ipv4Start, ipv4End).forEach(start -> ranges.put(start, new long[maskLength]));
        for (IpNetwork network : masksByNetwork.keySet()) {
            ranges.put(computeStart(network), new long[maskLength]);
            ranges.put(computeEnd(network), new long[maskLength]);
        }
        masksByNetwork.forEach((network, mask) -> ranges.subMap(computeStart(network), computeEnd(network))
                .forEach((start, union) -> {
                    if (network.isIpv4() == (start.compareTo(ipv4Start) >= 0 && start.compareTo(ipv4End) < 0)) {
                        Masks.addAll(union, mask);
                    }
                }));
        ranges.remove(BigInteger.ONE.shiftLeft(ADDRESS_BITS));
        highs = ranges.keySet().stream()
                .mapToLong(start -> start.shiftRight(Long.SIZE).longValue())
                .toArray();
        lows = ranges.keySet().stream().mapToLong(BigInteger::longValue).toArray();
        masks = ranges.values().toArray(long[][]::new);
    }

    long[] findMask(AddressReader address) {
        int first = 0;
        for (int last = highs.length - 1; first < last; ) {
            int middle = (first + last + 1) >>> 1;
            int order = highs[middle] == address.getHigh()
                    ? Long.compareUnsigned(lows[middle], address.getLow())
                    : Long.compareUnsigned(highs[middle], address.getHigh());
            first = order <= 0 ? middle : first;
            last = order <= 0 ? last : middle - 1;
        }
        return masks[first];
    }

    private static BigInteger computeStart(IpNetwork network) {
        return network.isIpv4() ? network.start().add(BigInteger.valueOf(AddressReader.IPV4_BASE)) : network.start();
    }

    private static BigInteger computeEnd(IpNetwork network) {
        return computeStart(network).add(BigInteger.ONE.shiftLeft(network.hostBitCount()));
    }
}
