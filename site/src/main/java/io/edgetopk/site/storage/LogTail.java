package io.edgetopk.site.storage;

import io.edgetopk.site.storage.dedup.Sender;
import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.log.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The last batches of a log: those whose frames are still on the disk, without a gap, and have the current key ids. */
final class LogTail {
    interface BatchVisitor {
        /** {@code watermark} is the log's after {@code batch}. */
        void visitBatch(LoggedBatch batch, long watermark) throws IOException;
    }

    private interface FrameVisitor {
        void visitFrame(long position, long endPosition, ByteReader payload) throws IOException;
    }

    private final LoggedState logged;
    private final LoggedBatch.Parser parser = new LoggedBatch.Parser();
    private final NavigableMap<Long, String> segmentNames = new TreeMap<>();
    private final Map<Sender, Long> batchCounts = new HashMap<>();

    /** With watermarks that count from the start of the tail. */
    private final List<ForkStep.GapRefusal> gapRefusals = new ArrayList<>();

    private long startPosition;
    private long scannedPosition;
    private long recordCount;

    LogTail(LoggedState logged) throws IOException {
        this.logged = logged;
        for (String prefix : List.of(RetainedSegments.PREFIX, WriteAheadLog.PREFIX)) {
            for (String name : logged.getDirectory().listFiles(prefix)) {
                segmentNames.put(StoreDirectory.parseNumber(name, prefix.length()), name);
            }
        }
        visitFrames(this::scanFrame);
        if (scannedPosition != logged.getLog().getEndPosition()) {
            restartAt(logged.getLog().getEndPosition());
        }
    }

    /** Returns the watermark before the first batch. */
    long getStartWatermark() {
        return logged.getWatermark() - recordCount;
    }

    /** Returns how many batches of {@code producer} the tail has. */
    long getBatchCount(Sender producer) {
        return batchCounts.getOrDefault(producer, 0L);
    }

    List<ForkStep.GapRefusal> getGapRefusals() {
        return gapRefusals.stream()
                .map(refusal -> new ForkStep.GapRefusal(
                        refusal.producerId(), refusal.sequence(), getStartWatermark() + refusal.watermark()))
                .toList();
    }

    void visitBatches(BatchVisitor visitor) throws IOException {
        long[] watermark = {getStartWatermark()};
        scannedPosition = startPosition;
        visitFrames((position, endPosition, payload) -> {
            if (position == scannedPosition) {
                scannedPosition = endPosition;
                for (LoggedBatch batch : parser.parseFrame(payload, true).orElseThrow()) {
                    watermark[0] += batch.recordCount;
                    visitor.visitBatch(batch, watermark[0]);
                }
            }
        });
        if (scannedPosition != logged.getLog().getEndPosition()) {
            throw new CorruptDataException("the log has no valid frame at position=" + scannedPosition);
        }
    }

    private void scanFrame(long position, long endPosition, ByteReader payload) {
        if (position != scannedPosition) {
            restartAt(position);
        }
        scannedPosition = endPosition;
        Optional<List<LoggedBatch>> batches = parser.parseFrame(payload, false);
        if (batches.isEmpty()) {
            restartAt(endPosition);
            return;
        }
        for (LoggedBatch batch : batches.get()) {
            recordCount += batch.recordCount;
            if (batch.producer != null) {
                batchCounts.merge(batch.producer.sender(), 1L, Long::sum);
            }
            for (LoggedBatch.Ranges ranges : batch.ranges) {
                if (ranges.sender().isGapRefusals()) {
                    gapRefusals.add(
                            new ForkStep.GapRefusal(ranges.sender().getName(), ranges.bounds()[1], recordCount));
                }
            }
        }
    }

    private void restartAt(long position) {
        startPosition = position;
        recordCount = 0;
        batchCounts.clear();
        gapRefusals.clear();
    }

    /** Visits the valid frames at the start of each segment. */
    private void visitFrames(FrameVisitor visitor) throws IOException {
        var buffer = new ByteWriter();
        for (Map.Entry<Long, String> entry : segmentNames.entrySet()) {
            try (DiskFile segment = logged.getDirectory().getDisk().openFile(entry.getValue())) {
                long size = segment.getSize();
                long position = entry.getKey();
                ByteReader payload;
                while ((payload = Blocks.readBlock(
                                segment,
                                position - entry.getKey(),
                                size,
                                logged.getLog().getTag(position),
                                buffer))
                        != null) {
                    visitor.visitFrame(position, position + buffer.getSize(), payload);
                    position += buffer.getSize();
                }
            }
        }
    }
}
