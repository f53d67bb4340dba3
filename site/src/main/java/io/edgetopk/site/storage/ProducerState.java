package io.edgetopk.site.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Functions on a producer's immutable state: its last sequence, then the fingerprint, first position and watermark of
 * each recent batch, oldest first.
 */
final class ProducerState {
    static final int MAX_RECENT_BATCHES = 32;

    private static final int VALUES_PER_BATCH = 3;

    private ProducerState() {}

    /** Returns the result for a batch that must not be saved, or null if it is the producer's next one. */
    static @Nullable AppendResult checkSequence(long[] state, String producerId, long sequence, long fingerprint) {
        long lastSequence = state[0];
        if (sequence == lastSequence + 1) {
            return null;
        }
        String subject = "sequence " + sequence + " of producer " + producerId;
        if (sequence > lastSequence) {
            return new AppendResult.Refused(
                    AppendResult.Reason.SEQUENCE_GAP, subject + " leaves a gap: the next is " + (lastSequence + 1));
        }
        if (lastSequence - sequence >= getBatchCount(state)) {
            return new AppendResult.Refused(
                    AppendResult.Reason.SEQUENCE_TOO_OLD,
                    subject + " is too old to compare: the next is " + (lastSequence + 1));
        }
        int index = state.length - VALUES_PER_BATCH * (int) (lastSequence - sequence + 1);
        if (state[index] != fingerprint) {
            return new AppendResult.Refused(
                    AppendResult.Reason.SEQUENCE_CONFLICT, subject + " was saved with another body");
        }
        return new AppendResult.Saved(state[index + 1], state[index + 2], true, 0, 0);
    }

    /** Returns the state after the producer's next batch. */
    static long[] addBatch(long[] state, long fingerprint, long first, long watermark) {
        long[] next = retainBatches(state, MAX_RECENT_BATCHES - 1, VALUES_PER_BATCH);
        next[0]++;
        next[next.length - 3] = fingerprint;
        next[next.length - 2] = first;
        next[next.length - 1] = watermark;
        return next;
    }

    /** Returns the state that is kept on disk for an idle producer. */
    static long[] retainLastBatch(long[] state) {
        return retainBatches(state, 1, 0);
    }

    private static long[] retainBatches(long[] state, int maxBatchCount, int paddingLength) {
        int start = state.length - VALUES_PER_BATCH * Math.min(getBatchCount(state), maxBatchCount) - 1;
        long[] retained = Arrays.copyOfRange(state, start, state.length + paddingLength);
        retained[0] = state[0];
        return retained;
    }

    private static int getBatchCount(long[] state) {
        return (state.length - 1) / VALUES_PER_BATCH;
    }
}
