package io.edgetopk.site.storage.run;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.edgetopk.site.storage.disk.BlockFileWriter;
import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.Sections;
import io.edgetopk.site.storage.disk.StoreDirectory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;

/** Writes a {@link RunFile} with one or more columns of values. */
public final class RunWriter implements Closeable {
    /** A lookup reads and expands one block. Smaller ones spend more on the code tables of each section. */
    private static final int MIN_BLOCK_BYTES = 32 << 10;

    private static final int MAX_BLOCK_COUNT = 1 << 16;

    private final StoreDirectory directory;
    private final String name;
    private final RunLayout layout;
    private final long blockBytes;
    private final BlockFileWriter file;
    private final ByteWriter headers = new ByteWriter();
    private final ByteWriter keys = new ByteWriter();
    private final ByteWriter[] columns;
    private final long[] entryCounts;
    private final long[] maxFirstValues;
    private final IntArrayList firstHashes = new IntArrayList();
    private final LongArrayList blockOffsets = new LongArrayList();
    private long keyCount;
    private int previousHash;

    /** {@code expectedBytes} is about the size before compression. */
    public RunWriter(StoreDirectory directory, String name, int columnCount, long expectedBytes) throws IOException {
        this.directory = directory;
        this.name = name;
        layout = supportsColumns(directory) ? RunLayout.COLUMNS : RunLayout.ROWS;
        blockBytes = Math.max(MIN_BLOCK_BYTES, expectedBytes / MAX_BLOCK_COUNT);
        columns = new ByteWriter[columnCount];
        Arrays.setAll(columns, column -> new ByteWriter());
        entryCounts = new long[columnCount];
        maxFirstValues = new long[columnCount];
        file = new BlockFileWriter(directory, name, directory.getFormatVersion());
    }

    /** Returns false for the log of an earlier release, whose files have one column. */
    public static boolean supportsColumns(StoreDirectory directory) {
        return directory.getFormatVersion() >= 3;
    }

    /** Writes a run of one column. */
    public static void writeAndSync(
            StoreDirectory directory, String name, RunCursor entries, long expectedBytes, long newestPane)
            throws IOException {
        try (var writer = new RunWriter(directory, name, 1, expectedBytes)) {
            for (RunEntry entry = entries.readNext(); entry != null; entry = entries.readNext()) {
                writer.addKey(entry.hash(), entry.key());
                writer.addValues(0, entry.values());
            }
            writer.finishAndSync(newestPane);
        }
    }

    /** Starts the next entry in {@link RunEntry#ORDER}. Every column must then get its values. */
    public void addKey(int hash, byte[] key) throws IOException {
        if (keys.getSize() + columns[0].getSize() >= blockBytes && hash != previousHash) {
            writeBlock();
        }
        if (keys.getSize() == 0) {
            firstHashes.add(hash);
            previousHash = Integer.MIN_VALUE;
        }
        if (layout == RunLayout.ROWS) {
            keys.writeInt(hash);
            keys.writeByteArray(key);
        } else {
            headers.writeVarintPair(Integer.toUnsignedLong(hash - previousHash), key.length);
            keys.writeBytes(key, 0, key.length);
        }
        previousHash = hash;
        keyCount++;
    }

    /** Empty {@code values} give the key no entry in this column. */
    public void addValues(int column, long[] values) {
        (layout == RunLayout.ROWS ? keys : columns[column]).writeVarintArray(values);
        if (values.length > 0) {
            entryCounts[column]++;
            maxFirstValues[column] = Math.max(maxFirstValues[column], values[0]);
        }
    }

    /** See {@link Run#getMaxFirstValue()}. */
    public long getMaxFirstValue(int column) {
        return maxFirstValues[column];
    }

    /** Makes the file durable under its name, as the run of column 0. */
    public void finishAndSync(long newestPane) throws IOException {
        if (keys.getSize() > 0) {
            writeBlock();
        }
        long indexOffset = file.getBlockOffset();
        ByteWriter index = file.getOutput();
        index.writeVarint(entryCounts[0]);
        index.writeVarint(maxFirstValues[0]);
        index.writeVarintArray(blockOffsets.toLongArray());
        firstHashes.forEach(index::writeInt);
        if (directory.getFormatVersion() != Blocks.FIRST_FORMAT_VERSION) {
            index.writeVarint(newestPane);
            index.writeVarint(layout.code);
        }
        writeTrailerAndSync(file, indexOffset);
    }

    /**
     * Writes the run {@code runName} as a reference to a column of this file, which is finished.
     *
     * @param keyOwner the number of a ranking that counts all of the file's keys
     */
    public void writeReferenceAndSync(String runName, int column, long newestPane, int keyOwner) throws IOException {
        try (var reference = new BlockFileWriter(directory, runName, directory.getFormatVersion())) {
            ByteWriter index = reference.getOutput();
            index.writeVarint(entryCounts[column]);
            index.writeVarint(maxFirstValues[column]);
            index.writeVarintArray(new long[0]);
            index.writeVarint(newestPane);
            index.writeVarint(RunLayout.REFERENCE.code);
            index.writeByteArray(name.getBytes(US_ASCII));
            index.writeVarint(column);
            index.writeVarint(columns.length);
            index.writeVarint(entryCounts[column] == keyCount ? 0 : keyOwner + 1L);
            writeTrailerAndSync(reference, 0);
        }
    }

    /** Deletes the file unless it was finished. */
    @Override
    public void close() throws IOException {
        file.close();
    }

    private void writeBlock() throws IOException {
        blockOffsets.add(file.getBlockOffset());
        ByteWriter output = file.getOutput();
        if (layout == RunLayout.ROWS) {
            output.writeBytes(keys.getBytes(), 0, keys.getSize());
        } else {
            Sections.writeSection(output, headers);
            Sections.writeSection(output, keys);
            for (ByteWriter column : columns) {
                Sections.writeSection(output, column);
                column.clear();
            }
        }
        headers.clear();
        keys.clear();
        file.endBlock();
    }

    private static void writeTrailerAndSync(BlockFileWriter writer, long indexOffset) throws IOException {
        writer.endBlock();
        writer.getOutput().writeLong(indexOffset);
        writer.finishAndSync();
    }
}
