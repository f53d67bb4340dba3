package io.edgetopk.protocol.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.MapCut;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EntrySelectionTest {
    private static final long BYTE_BUDGET = 40_000;

    private final Map<Key, Long> counts = new HashMap<>();
    private Certificate certificate = Certificate.EMPTY.adopt(
            List.of(new Plan(true, new Limits(0, Limits.MAX_CAPACITY, false), List.of(), List.of())));
    private int readKeyCount;

    @Test
    void readsFewMoreLongKeysThanBudgetAllows() {
        addKeys(2000, 4000);
        applyReport();
        readKeyCount = 0;
        applyReport();
        assertThat(certificate.entries()).hasSize(20);
        assertThat(certificate.getBorder()).isEqualTo(1);
        assertThat(readKeyCount).isLessThan(50);
    }

    @Test
    void findsAllShortKeysWhileLongKeysAreTracked() {
        addKeys(5, 4000);
        applyReport();
        addKeys(2000, 10);
        applyReport();
        assertThat(certificate.entries()).hasSize(2005);
        assertThat(certificate.getBorder()).isZero();
    }

    @Test
    void tieDoesNotDisplaceTrackedLongKey() {
        certificate = certificate.adopt(List.of(new Plan(true, new Limits(0, 32, false), List.of(), List.of())));
        counts.put(Key.of("z".repeat(4000)), 1L);
        applyReport();
        addKeys(5, 4000);
        applyReport();
        assertThat(certificate.entries())
                .extracting(entry -> entry.key().toString().charAt(0))
                .containsExactly('z');
    }

    private void addKeys(int keyCount, int keyLength) {
        for (int index = 0; index < keyCount; index++) {
            counts.put(Key.of(String.format("%04d", index) + "x".repeat(keyLength - 4)), 1L);
        }
    }

    private void applyReport() {
        Cut cut = new CountingCut(new MapCut(counts));
        certificate = certificate.apply(RuleChecker.computeDiff(certificate, cut, 0, BYTE_BUDGET));
    }

    /** Adds the size of each query's result to {@link #readKeyCount}. */
    private final class CountingCut implements Cut {
        private final Cut delegate;

        CountingCut(Cut delegate) {
            this.delegate = delegate;
        }

        @Override
        public long getWatermark() {
            return delegate.getWatermark();
        }

        @Override
        public long getCount(Key key) {
            return delegate.getCount(key);
        }

        @Override
        public List<KeyCount> findLargest(long threshold, int limit) {
            List<KeyCount> largest = delegate.findLargest(threshold, limit);
            readKeyCount += largest.size();
            return largest;
        }
    }
}
