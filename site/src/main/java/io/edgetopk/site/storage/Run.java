package io.edgetopk.site.storage;

import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of sorted entries: data blocks, an index block, and a trailer block with the index's offset.
 *
 * <p>Entries with one hash are in one block, so a lookup reads one block. Blocks grow with the file, so the index in
 * memory stays below 1 MB. Thread-safe.
 */
final class Run implements Closeable {
    private static final int MIN_BLOCK_BYTES = 16 << 10;
    private static final int MAX_BLOCK_COUNT = 1 << 16;
    private static final int TRAILER_BYTES = Blocks.HEADER_BYTES + Long.BYTES;

    private final String name;
    private final DiskFile file;
    private final long size;
    private final long indexOffset;
    private final long entryCount;
    private final long maxFirstValue;
    private final int[] firstHashes;
    private final long[] blockOffsets;

    private Run(String name, DiskFile file) throws IOException {
        this.name = name;
        this.file = file;
        size = file.getSize();
        indexOffset = readBlockAt(size - TRAILER_BYTES).readLong();
        ByteReader index = readBlockAt(indexOffset);
        entryCount = index.readVarint();
        maxFirstValue = index.readVarint();
        blockOffsets = index.readVarintArray();
        firstHashes = new int[blockOffsets.length];
        Arrays.setAll(firstHashes, i -> index.readInt());
    }

    static Run open(Disk disk, String name) throws IOException {
        DiskFile file = disk.openFile(name);
        try {
            return new Run(name, file);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    static void writeAndSync(StoreDirectory directory, String name, RunCursor entries, long expectedBytes)
            throws IOException {
        long blockBytes = Math.max(MIN_BLOCK_BYTES, expectedBytes / MAX_BLOCK_COUNT);
        var firstHashes = new IntArrayList();
        var blockOffsets = new LongArrayList();
        long entryCount = 0;
        long maxFirstValue = 0;
        int previousHash = 0;
        try (var writer = new BlockFileWriter(directory, name)) {
            ByteWriter output = writer.getOutput();
            for (RunEntry entry = entries.readNext(); entry != null; entry = entries.readNext()) {
                if (writer.getPayloadSize() >= blockBytes && entry.hash() != previousHash) {
                    writer.endBlock();
                }
                if (writer.getPayloadSize() == 0) {
                    firstHashes.add(entry.hash());
                    blockOffsets.add(writer.getBlockOffset());
                }
                entry.writeTo(output);
                previousHash = entry.hash();
                entryCount++;
                maxFirstValue = Math.max(maxFirstValue, entry.values()[0]);
            }
            if (entryCount > 0) {
                writer.endBlock();
            }
            long indexOffset = writer.getBlockOffset();
            output.writeVarint(entryCount);
            output.writeVarint(maxFirstValue);
            output.writeVarintArray(blockOffsets.toLongArray());
            firstHashes.forEach(output::writeInt);
            writer.endBlock();
            output.writeLong(indexOffset);
            writer.finishAndSync();
        }
    }

    String getName() {
        return name;
    }

    long getSize() {
        return size;
    }

    long getEntryCount() {
        return entryCount;
    }

    /** Returns the greatest first value of any entry, or 0. */
    long getMaxFirstValue() {
        return maxFirstValue;
    }

    long @Nullable [] findValues(int hash, byte[] key) throws IOException {
        int searchResult = Arrays.binarySearch(firstHashes, hash);
        int blockIndex = searchResult >= 0 ? searchResult : -searchResult - 2;
        if (blockIndex < 0) {
            return null;
        }
        for (ByteReader block = readBlockAt(blockOffsets[blockIndex]); block.hasRemaining(); ) {
            RunEntry entry = RunEntry.readFrom(block);
            if (entry.hash() > hash) {
                break;
            }
            if (entry.hash() == hash && Arrays.equals(entry.key(), key)) {
                return entry.values();
            }
        }
        return null;
    }

    RunCursor openCursor() {
        var reader = new BlockFileReader(name, file, 0, indexOffset);
        return () -> reader.hasRemaining() ? RunEntry.readFrom(reader.getInput()) : null;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private ByteReader readBlockAt(long offset) throws IOException {
        return new BlockFileReader(name, file, offset, size).getInput();
    }
}
