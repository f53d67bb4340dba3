package io.edgetopk.client.ship;

import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A leader epoch and an offset of one partition, as the offset of the site's stream, which saves both atomically with each batch. Positions are
 * ordered by epoch first. A record that reuses an offset after a truncation has a later epoch, so the stream still only advances.
 *
 * <p>The 18 digits of {@code value} have three ranges, in this order:
 *
 * <ol>
 *   <li>Only the offset: a new stream, or one that release 0.5 has written.
 *   <li>The epoch, the offset, and a bit for {@link #isInsideRecord}.
 *   <li>The offset and that bit, for a partition whose epoch or offset exceeds the second range, or whose epochs have restarted.
 * </ol>
 */
record KafkaPosition(long value) {
    static final KafkaPosition ZERO = new KafkaPosition(0);

    private static final long EPOCH_RANGE_START = 10_000_000_000_000_000L;
    private static final long FINAL_RANGE_START = 99 * EPOCH_RANGE_START;
    private static final long EPOCH_SIZE = 20_000_000_000_000L;
    private static final int NO_EPOCH = -1;

    /** Offset 0 of a partition that has replaced another in the same stream. */
    static final KafkaPosition RESTART = new KafkaPosition(FINAL_RANGE_START);

    static KafkaPosition ofOffset(long offset) {
        return ZERO.moveTo(Optional.empty(), offset);
    }

    /** Returns whether release 0.5 has written it, which moved a stream only with valid records. */
    boolean isLegacy() {
        return value < EPOCH_RANGE_START;
    }

    /** Returns the offset of the next record to read. */
    long getOffset() {
        if (value < EPOCH_RANGE_START) {
            return value;
        }
        return (value < FINAL_RANGE_START ? (value - EPOCH_RANGE_START) % EPOCH_SIZE : value - FINAL_RANGE_START) / 2;
    }

    Optional<Integer> getEpoch() {
        boolean hasEpoch = value >= EPOCH_RANGE_START + EPOCH_SIZE && value < FINAL_RANGE_START;
        return hasEpoch ? Optional.of((int) ((value - EPOCH_RANGE_START) / EPOCH_SIZE) + NO_EPOCH) : Optional.empty();
    }

    /** Returns the position at {@code offset}, in the later of {@code epoch} and this epoch. It can precede this position. */
    KafkaPosition moveTo(Optional<Integer> epoch, long offset) {
        long epochIndex = (long) Math.max(epoch.orElse(NO_EPOCH), getEpoch().orElse(NO_EPOCH)) - NO_EPOCH;
        boolean fitsEpochRange = value < FINAL_RANGE_START
                && epochIndex < (FINAL_RANGE_START - EPOCH_RANGE_START) / EPOCH_SIZE
                && 2 * offset < EPOCH_SIZE;
        return new KafkaPosition(
                2 * offset + (fitsEpochRange ? EPOCH_RANGE_START + epochIndex * EPOCH_SIZE : FINAL_RANGE_START));
    }

    /** Returns whether the record at the offset is being sent in parts, as a {@link KafkaLargeRecord}. */
    boolean isInsideRecord() {
        return value >= EPOCH_RANGE_START && value % 2 == 1;
    }

    /** Call it on a result of {@link #moveTo}. */
    KafkaPosition enterRecord() {
        return new KafkaPosition(value | 1);
    }

    boolean isAfter(KafkaPosition other) {
        return value > other.value;
    }

    /** Returns the argument of a seek, which checks for a truncation if it has an epoch. */
    OffsetAndMetadata toOffsetAndEpoch() {
        return new OffsetAndMetadata(getOffset(), getEpoch(), "");
    }
}
