package io.edgetopk.site.storage;

import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The state at one log position: captured on the writer thread, and written on another while ingest continues.
 *
 * <p>Capturing copies only the counts, at about one byte each. Keys and sender states never change, so they are read
 * in place. The runs of the frozen table and of evicted senders are written first, and the snapshot commits them.
 */
final class Snapshot {
    static final String PREFIX = "snapshot-";

    private static final int BLOCK_BYTES = 128 << 10;

    private final StoreState state;
    private final long position;
    private final ByteWriter header = new ByteWriter();
    private final SenderTable.Partition senders;
    private final KeyArena.Cursor keys;
    private final ByteWriter counts = new ByteWriter();
    private final @Nullable FrozenTable frozenTable;
    private final String countRunName;
    private final String senderRunName;
    private final long estimatedBytes;
    private final AtomicInteger spilledKeyCount = new AtomicInteger();

    /** Every key of {@code state} must be in the log, and every frame up to {@code position} must be applied. */
    Snapshot(StoreState state, long position, long maxSenderBytes) {
        this.state = state;
        this.position = position;
        CountTable table = state.getCounts().getTable();
        RunSet countRuns = state.getCounts().getCold().getRuns();
        RunSet senderRuns = state.getSenders().getRuns();
        senders = state.getSenders().partitionSenders(maxSenderBytes);
        frozenTable = state.getCounts().getCold().getFrozenTable();
        countRunName = countRuns.getNextSpillName();
        senderRunName = senderRuns.getNextSpillName();
        header.writeLong(state.getLogId());
        header.writeLong(state.getHashSeed());
        header.writeVarint(position);
        header.writeVarint(state.getWatermark());
        header.writeVarint(countRuns.getSpillCount() + (frozenTable == null ? 0 : 1));
        header.writeVarint(senderRuns.getSpillCount() + (senders.evicted().isEmpty() ? 0 : 1));
        header.writeVarint(senders.retained().size());
        header.writeVarint(table.getKeyCount());
        state.getHistory().writeTo(header);
        keys = table.getArena().openCursor(0, table.getKeyCount());
        counts.ensureCapacity(table.getKeyCount() + table.getKeyCount() / 4);
        table.getCounts().scanGroups((startId, idCount, sealedCounts, totals) -> counts.writeVarints(totals, idCount));
        estimatedBytes = table.getArena().getKeyBytes()
                + table.getKeyCount()
                + counts.getSize()
                + state.getSenders().getUsedBytes()
                + (frozenTable == null ? 0 : frozenTable.estimateRunBytes());
    }

    static String getFileName(long position) {
        return PREFIX + StoreDirectory.formatNumber(position);
    }

    /** Returns the state in the snapshot at {@code position}, with its runs open. */
    static StoreState read(StoreDirectory directory, long position) throws IOException {
        String name = getFileName(position);
        try (DiskFile file = directory.getDisk().openFile(name)) {
            var reader = new BlockFileReader(name, file, 0, file.getSize());
            ByteReader header = reader.getInput();
            var state = new StoreState(directory, header.readLong(), header.readLong());
            long headerPosition = header.readVarint();
            if (headerPosition != position) {
                throw new CorruptDataException("file " + name + " holds the state at position=" + headerPosition);
            }
            try {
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

    long getEstimatedBytes() {
        return estimatedBytes;
    }

    /** Returns the fraction of the frozen table that has been written, or nothing if there is none. Thread-safe. */
    OptionalDouble getSpillProgress() {
        return frozenTable == null
                ? OptionalDouble.empty()
                : OptionalDouble.of(spilledKeyCount.getOpaque() / (frozenTable.getKeyCount() + 1.0));
    }

    /** Writes the runs and the snapshot. It can be called again after a failure. */
    void writeAndSync(StoreDirectory directory) throws IOException {
        if (frozenTable != null) {
            RunCursor entries = frozenTable.openCursor();
            spilledKeyCount.set(0);
            RunCursor countedEntries = () -> {
                spilledKeyCount.setOpaque(spilledKeyCount.getPlain() + 1);
                return entries.readNext();
            };
            Run.writeAndSync(directory, countRunName, countedEntries, frozenTable.estimateRunBytes());
        }
        if (!senders.evicted().isEmpty()) {
            Run.writeAndSync(directory, senderRunName, state.getSenders().openCursor(senders.evicted()), 0);
        }
        try (var writer = new BlockFileWriter(directory, getFileName(position))) {
            ByteWriter output = writer.getOutput();
            output.writeBytes(header.getBytes(), 0, header.getSize());
            for (Map.Entry<Sender, long[]> entry : senders.retained().entrySet()) {
                endBlockIfFull(writer);
                output.writeByteArray(entry.getKey().toBytes());
                output.writeVarintArray(entry.getValue());
            }
            for (KeyArena.Cursor cursor = keys.copy(); cursor.getRemainingCount() > 0; ) {
                endBlockIfFull(writer);
                cursor.writeNextKey(output);
            }
            for (ByteReader input = counts.toReader(); input.hasRemaining(); ) {
                endBlockIfFull(writer);
                output.writeVarint(input.readVarint());
            }
            writer.finishAndSync();
        }
    }

    /** Releases the memory of what {@link #writeAndSync} has moved to runs. Call it on the writer thread. */
    void installRuns() throws IOException {
        state.getCounts().getCold().finishSpill();
        state.getSenders().finishEviction(senders.evicted());
    }

    private static void readContent(BlockFileReader reader, ByteReader header, StoreState state) throws IOException {
        state.advanceWatermark(header.readVarint());
        for (RunSet runs : state.getRunSets()) {
            runs.openRuns(header.readVarint());
        }
        int senderCount = header.readVarintAsInt();
        int keyCount = header.readVarintAsInt();
        state.getHistory().readFrom(header);
        for (int i = 0; i < senderCount; i++) {
            ByteReader input = reader.getInput();
            state.getSenders().putState(Sender.fromBytes(input.readByteArray()), input.readVarintArray());
        }
        CountTable table = state.getCounts().getTable();
        while (table.getKeyCount() < keyCount) {
            table.readKeys(reader.getInput(), keyCount - table.getKeyCount());
        }
        for (int id = 0; id < keyCount; id++) {
            table.getCounts().addSealed(id, reader.getInput().readVarint());
        }
    }

    private static void endBlockIfFull(BlockFileWriter writer) throws IOException {
        if (writer.getPayloadSize() >= BLOCK_BYTES) {
            writer.endBlock();
        }
    }
}
