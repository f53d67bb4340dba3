package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The true count of each ranked key lies in {@code [countMin, countMax]}. */
final class CountBounds {
    private CountBounds() {}

    /** Skips keys that are not in {@code expected}, which {@link ExactTopK} reports. */
    static void check(TopK answer, List<Oracle.KeyCount> expected, Violations violations) {
        Map<String, Long> counts =
                expected.stream().collect(Collectors.toMap(Oracle.KeyCount::key, Oracle.KeyCount::count));
        for (TopK.Entry entry : answer.ranking()) {
            Long count = counts.get(entry.key());
            if (count != null && (count < entry.countMin() || count > entry.countMax())) {
                violations.add(
                        Promise.COUNT_BOUNDS,
                        "version=" + answer.version() + " key=" + entry.key() + " has count=" + count + ", outside ["
                                + entry.countMin() + ", " + entry.countMax() + "]");
                return;
            }
        }
    }
}
