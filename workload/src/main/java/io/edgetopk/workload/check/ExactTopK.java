package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;
import java.util.List;

/** P2: the ranking has exactly the keys of the true top-k, in the same order. */
final class ExactTopK {
    private ExactTopK() {}

    static void check(TopK answer, List<Oracle.KeyCount> expected, Violations violations) {
        List<TopK.Entry> actual = answer.ranking();
        for (int index = 0; index < Math.max(actual.size(), expected.size()); index++) {
            String actualText = index < actual.size()
                    ? "rank=" + actual.get(index).rank() + " key="
                            + actual.get(index).key()
                    : "no entry";
            String expectedText = index < expected.size()
                    ? "rank=" + (index + 1) + " key=" + expected.get(index).key()
                    : "no entry";
            if (!actualText.equals(expectedText)) {
                violations.add(
                        Promise.P2,
                        "version=" + answer.version() + " has " + actualText + ", expected " + expectedText);
                return;
            }
        }
    }
}
