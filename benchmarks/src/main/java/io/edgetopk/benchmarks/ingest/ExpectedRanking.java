package io.edgetopk.benchmarks.ingest;

import io.edgetopk.client.api.TopK;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The totals of numbered ASCII keys, with which a benchmark compares an answer. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ExpectedRanking(IntFunction<String> keyNames, long[] totals) {
    /** @throws IllegalStateException unless {@code answer} has the first k keys in order, with bounds around their totals */
    void checkAnswer(TopK answer) {
        checkEntries(answer.ranking(), answer.k());
    }

    void checkEntries(List<TopK.Entry> ranking, int k) {
        long threshold = ranking.get(k - 1).countMin();
        List<Integer> expected = IntStream.range(0, totals.length)
                .filter(id -> totals[id] > 0 && totals[id] >= threshold)
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(id -> -totals[id]).thenComparing(keyNames::apply))
                .toList();
        for (int index = 0; index < k; index++) {
            TopK.Entry entry = ranking.get(index);
            String key = keyNames.apply(expected.get(index));
            long total = totals[expected.get(index)];
            if (!entry.key().equals(key) || total < entry.countMin() || total > entry.countMax()) {
                throw new IllegalStateException(
                        "expected key=" + key + " with total=" + total + " but the answer has " + entry);
            }
        }
    }
}
