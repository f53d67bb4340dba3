package io.edgetopk.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.message.Message.RankingReport;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.StatusChange;
import io.edgetopk.protocol.ranking.EventCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReportCodecTest {
    @Test
    void headerOfOneRankingTakesOneByteAndThatOfAHundredThree() {
        assertThat(encodeTick(createRun(1), null)).hasSize(1);
        assertThat(encodeTick(createRun(100), null)).hasSize(3);
    }

    @Test
    void equalEventCountsAreWrittenOnce() {
        SortedMap<Integer, EventCounts> addedCounts = new TreeMap<>();
        IntStream.range(0, 100).forEach(index -> addedCounts.put(index, new EventCounts(300_000 + index / 50, 0, 0)));

        assertThat(encodeTick(List.of(), new StatusChange(0, 0, addedCounts, 0)))
                .hasSizeLessThan(50);
    }

    @Test
    void decodesRandomRankingsAndStatuses() {
        Random random = new Random(1);
        for (int trial = 0; trial < 2000; trial++) {
            List<RankingReport> rankings = new ArrayList<>();
            SortedMap<Integer, EventCounts> addedCounts = new TreeMap<>();
            for (int position = random.nextInt(8), index = 0; position > 0; position--) {
                index = random.nextBoolean() ? index + 1 : random.nextInt(200);
                boolean isExtraCut = random.nextInt(8) == 0;
                long sealAgeMs = random.nextBoolean() ? 0 : random.nextInt(isExtraCut ? 0 : -2, 2);
                rankings.add(new RankingReport(index, sealAgeMs, random.nextInt(5) / 4, isExtraCut));
                addedCounts.put(index, new EventCounts(random.nextInt(-1, 2), random.nextInt(-1, 1), 0));
            }
            var status = new StatusChange(
                    random.nextInt(-5000, 5000),
                    random.nextInt(3),
                    addedCounts,
                    (long) random.nextInt(64) << random.nextInt(40));

            var decoded = (Report) MessageCodec.decode(encodeTick(rankings, status));

            assertThat(decoded.rankings()).isEqualTo(rankings);
            assertThat(decoded.status()).isEqualTo(status);
        }
    }

    private static List<RankingReport> createRun(int rankingCount) {
        return IntStream.range(0, rankingCount)
                .mapToObj(index -> new RankingReport(index, 0, 0))
                .toList();
    }

    private static byte[] encodeTick(List<RankingReport> rankings, StatusChange status) {
        return MessageCodec.encode(new Report(
                true, 0, rankings, status, new byte[0], rankings.isEmpty() ? List.of() : List.of(new byte[0])));
    }
}
