package io.edgetopk.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;

/** Compares what certificates state, whatever their representation. */
final class Statements {
    private Statements() {}

    /** The bounds must be equal, except that a key without a rule may have wider ones than in formats 1 and 2. */
    static void checkSameBounds(io.edgetopk.importer.v4.certificate.Certificate old, Certificate converted) {
        assertThat(converted.coverage())
                .usingRecursiveComparison()
                .comparingOnlyFields(
                        "first", "watermark", "total", "stopped", "windowStartMs", "windowEndMs", "mergedLogs")
                .isEqualTo(old.coverage());
        assertThat(converted.getBorder()).isEqualTo(old.getBorder());
        assertThat(converted.getPlannedBorder()).isEqualTo(old.getPlannedBorder());
        assertThat(converted.backlog())
                .usingRecursiveComparison()
                .ignoringFields("isMemoryFull")
                .isEqualTo(old.backlog());
        assertThat(converted.backlog().isMemoryFull()).isFalse();
        assertThat(converted.entries()).hasSameSizeAs(old.entries());
        for (int index = 0; index < old.entries().size(); index++) {
            var oldEntry = old.entries().get(index);
            Entry entry = converted.entries().get(index);
            assertThat(entry.key().toByteArray()).isEqualTo(oldEntry.key().toByteArray());
            long maxWidening = old.formatVersion() < 3 && !entry.isWatched() ? old.getBorder() / 2 : 0;
            assertThat(old.getLowerBound(oldEntry) - converted.getLowerBound(entry))
                    .isBetween(0L, maxWidening);
            assertThat(converted.getUpperBound(entry) - old.getUpperBound(oldEntry))
                    .isBetween(0L, maxWidening);
            int predecessor = old.findIndex(oldEntry.predecessor());
            assertThat(converted.findIndex(entry.predecessor())).isEqualTo(predecessor);
            if (predecessor >= 0) {
                assertThat(converted.getSlack(converted.entries().get(predecessor), entry))
                        .isEqualTo(old.getSlack(old.entries().get(predecessor), oldEntry));
            }
        }
    }

    static Key convertKey(io.edgetopk.importer.v4.Key old) {
        return Key.copyOf(old.toByteArray(), 0, old.getLength());
    }
}
