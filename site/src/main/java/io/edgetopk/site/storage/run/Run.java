package io.edgetopk.site.storage.run;

import io.edgetopk.site.storage.disk.BlockFileReader;
import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.disk.ReferenceCount;
import io.edgetopk.site.storage.disk.StoreDirectory;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of sorted entries: data blocks, an index block, and a trailer block with the index's offset.
 *
 * <p>Entries with one hash are in one block, so a lookup reads one block. Blocks grow with the file, so the index in
 * memory stays within a few megabytes. A compressed data block is its length, and then raw DEFLATE. Thread-safe.
 */
public final class Run {
    private static final int TRAILER_BYTES = Blocks.HEADER_BYTES + Long.BYTES;

    private final String name;
    private final DiskFile file;
    private final long size;
    private final long indexOffset;
    private final long entryCount;
    private final long maxFirstValue;
    private final long newestPane;
    private final boolean isCompressed;
    private final ReferenceCount references = new ReferenceCount();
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
        newestPane = index.hasRemaining() ? index.readVarint() : 0;
        isCompressed = index.hasRemaining() && index.readVarint() != 0;
    }

    public static Run open(Disk disk, String name) throws IOException {
        DiskFile file = disk.openFile(name);
        try {
            return new Run(name, file);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    public String getName() {
        return name;
    }

    public long getSize() {
        return size;
    }

    public long getEntryCount() {
        return entryCount;
    }

    /** Returns the greatest first value of any entry, or 0. */
    public long getMaxFirstValue() {
        return maxFirstValue;
    }

    /** Returns the start time of the newest pane that has a count here, or 0 if the entries never expire. */
    public long getNewestPane() {
        return newestPane;
    }

    /** Returns true if the run has entries, and all their panes are before {@code pane}. */
    public boolean hasOnlyEntriesBefore(long pane) {
        return entryCount > 0 && newestPane < pane;
    }

    /** Returns the number of the first spill that the run holds. */
    public long getFirstSpill() {
        return parseFirstSpill(name);
    }

    /** Returns the number after that of the last spill that the run holds. */
    public long getEndSpill() {
        return parseEndSpill(name);
    }

    static long parseFirstSpill(String name) {
        return StoreDirectory.parseNumber(name, name.lastIndexOf('-') - 2 * Long.BYTES);
    }

    static long parseEndSpill(String name) {
        return StoreDirectory.parseNumber(name, name.lastIndexOf('-') + 1);
    }

    public long @Nullable [] findValues(int hash, byte[] key) throws IOException {
        int blockIndex = findBlockIndex(hash);
        if (blockIndex < 0) {
            return null;
        }
        for (ByteReader block = decodeBlock(readBlockAt(blockOffsets[blockIndex])); block.hasRemaining(); ) {
            int entryHash = block.readInt();
            if (entryHash > hash) {
                break;
            }
            int length = block.readVarintAsInt();
            int offset = block.skip(length);
            if (entryHash == hash && Arrays.equals(block.getBytes(), offset, offset + length, key, 0, key.length)) {
                return block.readVarintArray();
            }
            for (int count = block.readVarintAsInt(); count > 0; count--) {
                block.readVarint();
            }
        }
        return null;
    }

    /** Returns the entries with a hash from {@code firstHash} to {@code lastHash}. */
    public RunCursor openCursor(int firstHash, int lastHash) {
        int blockIndex = findBlockIndex(firstHash);
        var reader = new BlockFileReader(name, file, blockIndex < 0 ? 0 : blockOffsets[blockIndex], indexOffset);
        return new RunCursor() {
            private ByteReader block = new ByteReader(new byte[0], 0, 0);

            @Override
            public @Nullable RunEntry readNext() throws IOException {
                while (block.hasRemaining() || reader.hasRemaining()) {
                    block = block.hasRemaining() ? block : decodeBlock(reader.getInput());
                    RunEntry entry = RunEntry.readFrom(block);
                    if (entry.hash() >= firstHash) {
                        return entry.hash() <= lastHash ? entry : null;
                    }
                }
                return null;
            }
        };
    }

    /** Keeps the file open until a matching {@link #release()}. */
    public void retain() {
        references.retain();
    }

    /** Closes the file when the opener and everyone who called {@link #retain()} have called this. */
    public void release() throws IOException {
        if (references.release()) {
            file.close();
        }
    }

    /** Returns the last block that starts at or before {@code hash}, or -1. */
    private int findBlockIndex(int hash) {
        int searchResult = Arrays.binarySearch(firstHashes, hash);
        return searchResult >= 0 ? searchResult : -searchResult - 2;
    }

    /** Consumes the {@code payload} of a data block, and returns its entries. */
    private ByteReader decodeBlock(ByteReader payload) throws IOException {
        int length = isCompressed ? payload.readVarintAsInt() : payload.getRemainingBytes();
        int storedLength = payload.getRemainingBytes();
        int offset = payload.skip(storedLength);
        if (!isCompressed) {
            return new ByteReader(payload.getBytes(), offset, length);
        }
        var inflater = new Inflater(/* nowrap= */ true);
        try {
            byte[] bytes = new byte[length];
            inflater.setInput(payload.getBytes(), offset, storedLength);
            if (inflater.inflate(bytes) != length) {
                throw new DataFormatException("it is shorter than length=" + length);
            }
            return new ByteReader(bytes, 0, length);
        } catch (DataFormatException e) {
            throw new CorruptDataException("file " + name + " has a block that cannot be inflated: " + e.getMessage());
        } finally {
            inflater.end();
        }
    }

    private ByteReader readBlockAt(long offset) throws IOException {
        return new BlockFileReader(name, file, offset, size).getInput();
    }
}
