package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.CertificateDiff.AddedKey;
import io.edgetopk.protocol.certificate.CertificateDiff.IndexedCount;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One unwatched key in a full window, in which every second tick expires a pane. */
class ExpiryEstimateTest {
    private static final long TICK_EVENTS = 10_000;
    private static final long WINDOW_EVENTS = 60 * TICK_EVENTS;

    private Certificate certificate = Certificate.EMPTY.adopt(
            new Plan(false, new Limits(FixedPointRatio.ONE / 1500, 100, false), List.of(), List.of()));
    private long eventWeight = 1;
    private long tick;
    private int reportedCount;

    @Test
    void keyThatStopsAtAnExpiryIsSilentUntilItsEventsExpire() {
        addKey(450, /* isRising= */ true);
        for (long count : new long[] {610, 760, 760, 760}) {
            reportCount(count);
        }
        reportedCount = 0;

        for (int index = 0; index < 40; index++) {
            reportCount(760);
        }

        assertThat(reportedCount).isZero();
    }

    @Test
    void risingKeyOfWeightsStopsAtOnce() {
        eventWeight = 100_000;
        addKey(450 * eventWeight, /* isRising= */ true);

        for (long eventCount : new long[] {510, 610, 650, 650}) {
            reportCount(eventCount * eventWeight);
        }

        assertThat(certificate.entries().get(0).slope()).isZero();
    }

    @Test
    void driftOutOfTheGuardLeavesTheExpiryShare() {
        addKey(30_000, /* isRising= */ false);
        while (tick < 21) {
            reportCount(getNextEstimate());
        }

        reportCount(getNextEstimate() - certificate.unwatchedGuardWidth() - 5);

        assertThat(certificate.expiredShare()).isPositive();
        assertThat(reportedCount).isOne();
        assertThat(certificate.entries().get(0).expiryShare()).isEqualTo(Entry.UNKNOWN_SHARE);
    }

    @Test
    void endOfAPeriodTakesTheCountOfARisingKey() {
        addKey(450, /* isRising= */ true);
        long progress = certificate.coverage().progress();

        Certificate draft = certificate.advanceTo(
                new Coverage(1, progress + 1000, progress + 1000, 1000, false, false, 70_000, 72_000, List.of()),
                TICK_EVENTS);

        assertThat(draft.getEstimate(draft.entries().get(0))).isLessThan(5);
    }

    private void addKey(long count, boolean isRising) {
        apply(createDraft(), List.of(), List.of(new AddedKey(Key.of("a"), count, isRising)));
    }

    private long getNextEstimate() {
        Certificate draft = createDraft();
        return draft.getEstimate(draft.entries().get(0));
    }

    /** Seals the next tick, and reports {@code count} if the rules require it. */
    private void reportCount(long count) {
        Certificate draft = createDraft();
        Entry entry = draft.entries().get(0);
        boolean isReported =
                draft.isCountDue(entry) || Math.abs(count - draft.getEstimate(entry)) > draft.getGuardWidth(entry);
        reportedCount += isReported ? 1 : 0;
        apply(draft, isReported ? List.of(new IndexedCount(0, count)) : List.of(), List.of());
    }

    private Certificate createDraft() {
        long watermark = WINDOW_EVENTS + (tick + 1) * TICK_EVENTS;
        long paneCount = (tick + 1) / 2;
        long total = (watermark - 2 * paneCount * TICK_EVENTS) * eventWeight;
        long startMs = 2000 * paneCount;
        return certificate.advanceTo(
                new Coverage(
                        1,
                        watermark,
                        watermark * eventWeight,
                        total,
                        eventWeight > 1,
                        false,
                        startMs,
                        startMs + 62_000,
                        List.of()),
                TICK_EVENTS * eventWeight);
    }

    private void apply(Certificate draft, List<IndexedCount> counts, List<AddedKey> addedKeys) {
        certificate = draft.apply(new CertificateDiff(
                draft.coverage(),
                draft.progressPerTick(),
                Backlog.NONE,
                List.of(),
                counts,
                addedKeys,
                List.of(),
                List.of()));
        tick++;
    }
}
