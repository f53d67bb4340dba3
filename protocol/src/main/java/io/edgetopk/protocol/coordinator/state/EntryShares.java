package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.certificate.Limits;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Divides the cluster's limit on entries among the rankings, by max-min fairness. A ranking keeps the capacity to double, and
 * those that need more than is left get equal shares. A ranking can grow into its reserve at any demand of the others, unless older ones need that for theirs.
 */
public final class EntryShares {
    /** A share has this many significant bits, so that it changes rarely: each change can cost a plan at every site. */
    private static final int SIGNIFICANT_BITS = 4;

    /** Twice what skewed traffic takes, so that a new ranking has room for its first reports. */
    private static final int MIN_UNITS_PER_RANK = 6;

    private EntryShares() {}

    /** Returns the entries that a ranking can have whatever the others need. */
    public static long computeReserve(int k, int siteCount) {
        return (long) siteCount * MIN_UNITS_PER_RANK * k;
    }

    /** Returns the part of its reserve that a ranking claims now: room for its largest certificate to grow by a quarter. Others may use the rest. */
    static long computeClaim(int k, int siteCount, int maxUsedUnits) {
        return Math.min(
                computeReserve(k, siteCount), (long) siteCount * roundDown(maxUsedUnits + maxUsedUnits / 4 + 1));
    }

    /** Sets each of {@code claims} to 0 whose reserve does not fit {@code limit} beside the earlier ones. */
    static void discardUnreservedClaims(int limit, long[] reserves, long[] claims) {
        long unreserved = limit;
        for (int index = 0; index < claims.length; index++) {
            if (reserves[index] <= unreserved) {
                unreserved -= reserves[index];
            } else {
                claims[index] = 0;
            }
        }
    }

    /** Returns the capacity that a ranking should have, in entries, if its largest certificate takes {@code maxSiteUnits}. */
    static long computeDemand(int k, int siteCount, int maxSiteUnits) {
        return Math.max(computeReserve(k, siteCount), 2L * siteCount * (maxSiteUnits + Limits.MAX_KEY_UNITS));
    }

    /** Like {@link #divideLimit(int, long[])}, with at least each of {@code claims}, as far as the earlier ones leave it. */
    static int[] divideLimit(int limit, long[] demands, long[] claims) {
        int[] minShares = new int[demands.length];
        for (int index = 0, unclaimed = limit; index < demands.length; index++) {
            minShares[index] = (int) Math.min(claims[index], unclaimed);
            unclaimed -= minShares[index];
        }
        int[] shares = minShares.clone();
        int[] openIndexes = IntStream.range(0, demands.length).toArray();
        // Each pass fixes the shares that would be below their claims, and divides the rest among the others.
        for (int remaining = limit; openIndexes.length > 0; ) {
            int[] divided = divideLimit(
                    remaining,
                    IntStream.of(openIndexes).mapToLong(index -> demands[index]).toArray());
            for (int position = 0; position < divided.length; position++) {
                shares[openIndexes[position]] = divided[position];
            }
            int[] shortIndexes = IntStream.of(openIndexes)
                    .filter(index -> shares[index] < minShares[index])
                    .toArray();
            if (shortIndexes.length == 0) {
                break;
            }
            openIndexes = IntStream.of(openIndexes)
                    .filter(index -> shares[index] >= minShares[index])
                    .toArray();
            for (int index : shortIndexes) {
                shares[index] = minShares[index];
                remaining -= minShares[index];
            }
        }
        return shares;
    }

    /**
     * Returns the entries of each ranking that fit {@code memoryUnits}.
     *
     * @param unitsPerEntry what an entry of each ranking takes with its part of the keys
     */
    static int[] divideMemory(int memoryUnits, long[] demands, long[] claims, double[] unitsPerEntry) {
        long[] unitDemands = new long[demands.length];
        Arrays.setAll(unitDemands, index -> (long) (demands[index] * unitsPerEntry[index]));
        int[] shares = divideLimit(memoryUnits, unitDemands, claims);
        Arrays.setAll(shares, index -> (int) (shares[index] / unitsPerEntry[index]));
        return shares;
    }

    /** Returns a share for each demand. They sum to at most {@code limit}, and none is rounded below an equal part of it. */
    static int[] divideLimit(int limit, long[] demands) {
        if (demands.length == 1) {
            return new int[] {limit};
        }
        long[] sorted = Arrays.stream(demands).sorted().toArray();
        long remaining = limit;
        int metCount = 0;
        while (metCount < sorted.length && sorted[metCount] * (sorted.length - metCount) <= remaining) {
            remaining -= sorted[metCount++];
        }
        boolean areAllMet = metCount == sorted.length;
        long equalPart = remaining / Math.max(1, areAllMet ? sorted.length : sorted.length - metCount);
        return Arrays.stream(demands)
                .mapToInt(demand -> (int) (areAllMet ? demand + equalPart : Math.min(demand, equalPart)))
                .map(share -> Math.max(roundDown(share), Math.min(share, limit / demands.length)))
                .toArray();
    }

    private static int roundDown(int share) {
        return share & -Math.max(1, Integer.highestOneBit(share) >> (SIGNIFICANT_BITS - 1));
    }
}
