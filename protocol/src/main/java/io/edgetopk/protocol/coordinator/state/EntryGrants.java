package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.certificate.Limits;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Moves the rankings' shares towards those of {@link EntryShares}. A share falls at once, but the sites
 * keep their entries until they adopt the next plan. So a share rises only by what no ranking has been granted or still holds.
 */
final class EntryGrants {
    private EntryGrants() {}

    /**
     * Returns a share for each of {@code rankings}, oldest first. Only those at {@code dueIndexes} may take it.
     *
     * @param ks the k of each
     */
    static int[] grantShares(int limit, int memoryUnits, List<RankingState> rankings, int[] ks, int[] dueIndexes) {
        long[] demands = new long[ks.length];
        long[] reserves = new long[ks.length];
        Arrays.setAll(demands, index -> rankings.get(index).computeEntryDemand(ks[index]));
        Arrays.setAll(
                reserves,
                index -> EntryShares.computeReserve(
                        ks[index], rankings.get(index).countSharingSites()));
        long[] claims = new long[ks.length];
        Arrays.setAll(claims, index -> rankings.get(index).computeEntryClaim(ks[index], limit / ks.length));
        EntryShares.discardUnreservedClaims(limit, reserves, claims);
        int divisibleUnits = findLargestValue(
                0,
                limit,
                units -> sumReservedUnits(
                                rankings, EntryShares.divideLimit(units, demands, claims), /* haveShrunk= */ true)
                        <= limit);
        int[] fairShares = EntryShares.divideLimit(divisibleUnits, demands, claims);
        int[] memoryShares = EntryShares.divideMemory(
                memoryUnits,
                demands,
                claims,
                rankings.stream()
                        .mapToDouble(RankingState::computeUnitsPerEntry)
                        .toArray());
        Arrays.setAll(fairShares, index -> Math.min(fairShares[index], memoryShares[index]));
        int[] shares = rankings.stream().mapToInt(ranking -> ranking.entryShare).toArray();
        // A ranking without reachable sites is not due until one returns, and its share falls then.
        IntStream lostIndexes = IntStream.range(0, shares.length)
                .filter(index -> !rankings.get(index).getTable().hasReachableSite());
        IntStream.concat(IntStream.of(dueIndexes), lostIndexes)
                .forEach(index -> shares[index] = Math.min(shares[index], fairShares[index]));
        long freeUnits = limit - sumReservedUnits(rankings, shares, false);
        for (int index : dueIndexes) {
            RankingState ranking = rankings.get(index);
            if (shares[index] < fairShares[index]) {
                long maxUnits = freeUnits + computeReservedUnits(ranking, shares[index], false);
                shares[index] = findLargestValue(
                        shares[index],
                        fairShares[index],
                        share -> computeReservedUnits(ranking, share, false) <= maxUnits);
                freeUnits = maxUnits - computeReservedUnits(ranking, shares[index], false);
            }
        }
        return shares;
    }

    private static long sumReservedUnits(List<RankingState> rankings, int[] shares, boolean haveShrunk) {
        return IntStream.range(0, shares.length)
                .mapToLong(index -> computeReservedUnits(rankings.get(index), shares[index], haveShrunk))
                .sum();
    }

    /**
     * Returns the units that the ranking's certificates can reach under {@code share}.
     *
     * @param haveShrunk true to assume that the reachable sites have adopted it. An unreachable site keeps its entries.
     */
    private static long computeReservedUnits(RankingState ranking, int share, boolean haveShrunk) {
        SiteTable table = ranking.getTable();
        int siteCount = table.countSharingSites();
        int siteCapacity = Limits.divideCapacity(share, siteCount);
        return (long) siteCount * siteCapacity
                + (haveShrunk ? table.sumUnreachableExcessUnits(siteCapacity) : table.sumExcessUnits(siteCapacity));
    }

    /** Returns the largest value in {@code min..max} that is accepted, by bisection, or {@code min} if none is. */
    private static int findLargestValue(int min, int max, IntPredicate isAccepted) {
        int accepted = isAccepted.test(max) ? max : min;
        for (int rejected = max; rejected - accepted > 1; ) {
            int middle = (accepted + rejected) >>> 1;
            if (isAccepted.test(middle)) {
                accepted = middle;
            } else {
                rejected = middle;
            }
        }
        return accepted;
    }
}
