package io.edgetopk.site.storage;

import io.edgetopk.site.storage.count.CountSnapshot;
import io.edgetopk.site.storage.dedup.Sender;
import io.edgetopk.site.storage.dedup.SenderTable;
import io.edgetopk.site.storage.disk.BlockFileReader;
import io.edgetopk.site.storage.disk.BlockFileWriter;
import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.run.RunSet;
import io.edgetopk.site.storage.run.RunWriter;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * The state at one log position: captured on the writer thread, and written on another while ingest continues.
 *
 * <p>The runs of frozen tables and of evicted senders are written first, and the snapshot commits them.
 */
final class Snapshot {
    static final String PREFIX = "snapshot-";

    private final StoreState state;
    private final long position;
    private final long watermark;
    private final ByteWriter history = new ByteWriter();
    private final SenderTable.Partition senders;
    private final List<SenderIdentity> reportingSenders;
    private final String senderRunName;
    private final long senderSpillCount;
    private final CountSnapshot counts;
    private final long senderBytes;
    /** The file ends with it, unless it is 0, which means that the batch times imply it. */
    private final long maxEventTimeMs;

    private long fileBytes;

    /** Every key of {@code state} must be in the log, and every frame up to {@code position} must be applied. */
    Snapshot(StoreState state, long position, long maxSenderBytes) {
        this.state = state;
        this.position = position;
        watermark = state.getWatermark();
        state.getHistory().writeTo(history);
        state.getMerges().writeTo(history);
        state.getBatchTimes().writeTo(history);
        state.writeBackfillState(history);
        reportingSenders = List.copyOf(state.getReportingSenders());
        history.writeVarint(reportingSenders.size());
        maxEventTimeMs =
                state.getMaxEventTimeMs() > state.getBatchTimes().getMaxTimeMs() ? state.getMaxEventTimeMs() : 0;
        RunSet senderRuns = state.getSenders().getRuns();
        senders = state.getSenders().partitionSenders(maxSenderBytes);
        senderRunName = senderRuns.getNextSpillName();
        senderSpillCount = senderRuns.getSpillCount() + (senders.evicted().isEmpty() ? 0 : 1);
        counts = state.getCounts().captureSnapshot();
        senderBytes = state.getSenders().getUsedBytes();
    }

    static String getFileName(long position) {
        return PREFIX + StoreDirectory.formatNumber(position);
    }

    /** Returns the state in the snapshot at {@code position}, with its runs open. */
    static StoreState read(StoreDirectory directory, PageMemory memory, long position) throws IOException {
        String name = getFileName(position);
        try (DiskFile file = directory.getDisk().openFile(name)) {
            var reader = new BlockFileReader(name, file, 0, file.getSize());
            ByteReader header = reader.getInput();
            var state = new StoreState(directory, memory, header.readLong(), header.readLong());
            try {
                long headerPosition = header.readVarint();
                if (headerPosition != position) {
                    throw new CorruptDataException("file " + name + " holds the state at position=" + headerPosition);
                }
                readContent(reader, header, state);
            } catch (IOException e) {
                state.close();
                throw e;
            }
            return state;
        }
    }

    long getPosition() {
        return position;
    }

    long estimateBytes() {
        return counts.estimateBytes() + senderBytes;
    }

    /** Returns the size of the snapshot's own file, once it is written. */
    long getFileBytes() {
        return fileBytes;
    }

    /** See {@link CountSnapshot#getSpillProgress}. */
    OptionalDouble getSpillProgress() {
        return counts.getSpillProgress();
    }

    /** Writes the runs and the snapshot. It can be called again after a failure. */
    void writeAndSync(StoreDirectory directory) throws IOException {
        counts.writeRuns(directory, position);
        if (!senders.evicted().isEmpty()) {
            RunWriter.writeAndSync(directory, senderRunName, state.getSenders().openCursor(senders.evicted()), 0, 0);
        }
        try (var writer = new BlockFileWriter(directory, getFileName(position))) {
            ByteWriter output = writer.getOutput();
            writeHeader(output);
            for (SenderIdentity sender : reportingSenders) {
                writer.endBlockIfFull();
                sender.writeTo(output);
            }
            for (Map.Entry<Sender, long[]> entry : senders.retained().entrySet()) {
                writer.endBlockIfFull();
                output.writeByteArray(entry.getKey().toBytes());
                output.writeVarintArray(entry.getValue());
            }
            counts.writeCounts(writer);
            if (maxEventTimeMs > 0) {
                output.writeVarint(maxEventTimeMs);
            }
            writer.finishAndSync();
            fileBytes = writer.getBlockOffset();
        }
    }

    /** Releases the memory of what {@link #writeAndSync} has moved to runs. Call it on the writer thread. */
    void installRuns() throws IOException {
        state.getCounts().installSnapshot(counts);
        state.getSenders().finishEviction(senders.evicted());
    }

    private void writeHeader(ByteWriter output) {
        output.writeLong(state.getLogId());
        output.writeLong(state.getHashSeed());
        output.writeVarint(position);
        output.writeVarint(watermark);
        output.writeVarint(senderSpillCount);
        output.writeVarint(senders.retained().size());
        output.writeVarint(counts.getKeyCount());
        output.writeBytes(history.getBytes(), 0, history.getSize());
    }

    private static void readContent(BlockFileReader reader, ByteReader header, StoreState state) throws IOException {
        boolean isVersion1 = reader.getFormatVersion() == Blocks.FIRST_FORMAT_VERSION;
        state.advanceWatermark(header.readVarint());
        long version1SpillCount = isVersion1 ? header.readVarint() : 0;
        state.getSenders().getRuns().openRuns(0, header.readVarint());
        int senderCount = header.readVarintAsInt();
        int keyCount = header.readVarintAsInt();
        state.getHistory().readFrom(header, reader.getFormatVersion());
        if (!isVersion1) {
            state.getMerges().readFrom(header, reader.getFormatVersion());
        }
        if (reader.getFormatVersion() >= 3) {
            state.setBatchTimes(BatchTimes.readFrom(header));
        }
        if (reader.getFormatVersion() >= 4) {
            state.readBackfillState(header, reader.getFormatVersion());
        }
        for (int count = reader.getFormatVersion() >= 5 ? header.readVarintAsInt() : 0; count > 0; count--) {
            state.getReportingSenders().add(SenderIdentity.readFrom(reader.getInput()));
        }
        for (int i = 0; i < senderCount; i++) {
            ByteReader input = reader.getInput();
            state.getSenders().putState(Sender.fromBytes(input.readByteArray()), input.readVarintArray());
        }
        if (isVersion1) {
            CountSnapshot.readVersion1Counts(
                    reader, keyCount, version1SpillCount, state.getWatermark(), state.getCounts());
        } else {
            CountSnapshot.readCounts(reader, keyCount, state.getCounts());
            if (reader.hasRemaining()) {
                state.raiseMaxEventTime(reader.getInput().readVarint());
            }
        }
    }
}
