package io.edgetopk.protocol.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntrySharesTest {
    @Test
    void onlyRankingHasTheWholeLimit() {
        assertThat(EntryShares.divideLimit(6001, new long[] {10})).containsExactly(6001);
    }

    @Test
    void smallRankingKeepsItsDemandAndLargeOnesDivideTheRest() {
        assertThat(EntryShares.divideLimit(2304, new long[] {9000, 256, 5000})).containsExactly(1024, 256, 1024);
    }

    @Test
    void unusedEntriesAreDividedEqually() {
        assertThat(EntryShares.divideLimit(1280, new long[] {64, 320})).containsExactly(512, 768);
    }

    @Test
    void sharesNeverExceedTheLimitOrFallBelowAnEqualPart() {
        Random random = new Random(1);
        for (int attempt = 0; attempt < 2000; attempt++) {
            int limit = 1 + random.nextInt(100_000);
            long[] demands = random.longs(1 + random.nextInt(64), 0, 1 + random.nextInt(50_000))
                    .toArray();
            int[] shares = EntryShares.divideLimit(limit, demands);
            assertThat(Arrays.stream(shares).sum()).isLessThanOrEqualTo(limit);
            for (int index = 0; index < shares.length; index++) {
                assertThat(8L * shares[index])
                        .isGreaterThanOrEqualTo(7 * Math.min(demands[index], limit / demands.length));
            }
        }
    }

    @Test
    void largeRankingKeepsItsReserveBesideFloodedOnes() {
        assertThat(EntryShares.divideLimit(8048, new long[] {9000, 6000, 9000}, new long[] {600, 6000, 600}))
                .containsExactly(1024, 6000, 1024);
    }

    @Test
    void olderRankingsKeepTheirReservesIfNotAllFit() {
        long[] reserves = {600, 5000, 600, 600};
        long[] claims = {600, 1000, 600, 600};

        EntryShares.discardUnreservedClaims(1300, reserves, claims);

        assertThat(EntryShares.divideLimit(1300, reserves, claims)).containsExactly(600, 50, 600, 50);
    }

    @Test
    void claimGrowsWithTheLargestCertificateUpToTheReserve() {
        assertThat(EntryShares.computeClaim(100, 10, 0)).isEqualTo(10);
        assertThat(EntryShares.computeClaim(100, 10, 307)).isEqualTo(3840);
        assertThat(EntryShares.computeClaim(100, 10, 600)).isEqualTo(6000);
    }

    @Test
    void sharesWithReservesNeverExceedTheLimit() {
        Random random = new Random(1);
        for (int attempt = 0; attempt < 2000; attempt++) {
            int limit = 1 + random.nextInt(100_000);
            long[] reserves = random.longs(1 + random.nextInt(64), 0, 1 + random.nextInt(10_000))
                    .toArray();
            long[] demands = Arrays.stream(reserves)
                    .map(reserve -> reserve + random.nextInt(5000))
                    .toArray();
            int[] shares = EntryShares.divideLimit(limit, demands, reserves);

            assertThat(Arrays.stream(shares).sum()).isLessThanOrEqualTo(limit);
            long reserveSum = 0;
            for (int index = 0; index < shares.length; index++) {
                reserveSum += reserves[index];
                assertThat((long) shares[index]).isGreaterThanOrEqualTo(reserveSum <= limit ? reserves[index] : 0);
            }
        }
    }

    @Test
    void equalSharesAreNotRounded() {
        assertThat(EntryShares.divideLimit(111, new long[] {500, 500, 500, 500}))
                .containsOnly(27);
    }
}
