package io.edgetopk.site.storage;

import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The logs that have been merged into this one, and the latest attempt to merge another. See {@link MergeStep}. */
final class MergeState {
    private final Map<Long, Long> watermarksByLogId = new LinkedHashMap<>();
    private long attemptId;
    private long nextSequence;

    /** The number of the latest attempt, which names the panes in which it stages its counts. */
    private long attemptNumber;

    List<MergeStep.Log> getMergedLogs() {
        return watermarksByLogId.entrySet().stream()
                .map(entry -> new MergeStep.Log(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Returns the sequence that {@code stepAttemptId} must continue with. */
    long getNextSequence(long stepAttemptId) {
        return stepAttemptId == attemptId ? nextSequence : 0;
    }

    /** Returns the number of the attempt of the step with {@code sequence}, which is the next one. */
    long getAttemptNumber(long sequence) {
        return sequence == 0 ? attemptNumber + 1 : attemptNumber;
    }

    void addStep(long stepAttemptId, long sequence) {
        attemptNumber = getAttemptNumber(sequence);
        attemptId = stepAttemptId;
        nextSequence = sequence + 1;
    }

    /** Reads what {@link #writeLogs} wrote, and adds those logs. */
    void readLogs(ByteReader input) {
        for (int count = input.readVarintAsInt(); count > 0; count--) {
            watermarksByLogId.put(input.readLong(), input.readVarint());
        }
    }

    static void writeLogs(ByteWriter output, List<MergeStep.Log> logs) {
        output.writeVarint(logs.size());
        for (MergeStep.Log log : logs) {
            output.writeLong(log.logId());
            output.writeVarint(log.watermark());
        }
    }

    void writeTo(ByteWriter output) {
        output.writeLong(attemptId);
        output.writeVarint(nextSequence);
        output.writeVarint(attemptNumber);
        writeLogs(output, getMergedLogs());
    }

    void readFrom(ByteReader input) {
        attemptId = input.readLong();
        nextSequence = input.readVarint();
        attemptNumber = input.readVarint();
        readLogs(input);
    }
}
