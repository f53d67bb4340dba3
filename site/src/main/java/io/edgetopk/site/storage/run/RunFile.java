package io.edgetopk.site.storage.run;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.edgetopk.site.storage.disk.BlockFileReader;
import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of sorted entries: data blocks, an index block, and a trailer block with the index's offset.
 *
 * <p>Entries with one hash are in one block, so a lookup reads one block. Blocks grow with the file, so the index in
 * memory stays within a few megabytes. Thread-safe.
 */
final class RunFile implements Closeable {
    private static final int TRAILER_BYTES = Blocks.HEADER_BYTES + Long.BYTES;

    final String name;
    final long size;
    final long entryCount;
    final long maxFirstValue;
    final long newestPane;
    final @Nullable RunReference reference;
    private final DiskFile file;
    private final long indexOffset;
    private final RunLayout layout;
    private final int[] firstHashes;
    private final long[] blockOffsets;

    private RunFile(String name, DiskFile file) throws IOException {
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
        layout = index.hasRemaining() ? RunLayout.fromCode(index.readVarintAsInt()) : RunLayout.ROWS;
        reference = layout != RunLayout.REFERENCE
                ? null
                : new RunReference(
                        new String(index.readByteArray(), US_ASCII),
                        index.readVarintArray(),
                        index.readVarintAsInt(),
                        index.readVarintAsInt() - 1);
    }

    static RunFile open(Disk disk, String name) throws IOException {
        DiskFile file = disk.openFile(name);
        try {
            return new RunFile(name, file);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Returns the entries with a hash from {@code firstHash} to {@code lastHash}. */
    RunCursor openCursor(int firstHash, int lastHash) {
        int endIndex = findBlockIndex(lastHash) + 1;
        var reader = new BlockFileReader(
                name, file, getBlockOffset(Math.max(0, findBlockIndex(firstHash))), getBlockOffset(endIndex));
        return new RunCursor() {
            private RunCursor block = () -> null;

            @Override
            public @Nullable RunEntry readNext() throws IOException {
                RunEntry entry = block.readNext();
                while (entry == null && reader.hasRemaining()) {
                    ByteReader input = reader.getInput();
                    int length = input.getRemainingBytes();
                    block = openBlock(
                            new ByteReader(input.getBytes(), input.skip(length), length), firstHash, lastHash);
                    entry = block.readNext();
                }
                return entry;
            }
        };
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private long getBlockOffset(int blockIndex) {
        return blockIndex < blockOffsets.length ? blockOffsets[blockIndex] : indexOffset;
    }

    /** Returns the last block that starts at or before {@code hash}, or -1. */
    int findBlockIndex(int hash) {
        int searchResult = Arrays.binarySearch(firstHashes, hash);
        return searchResult >= 0 ? searchResult : -searchResult - 2;
    }

    private RunCursor openBlock(ByteReader payload, int firstHash, int lastHash) throws IOException {
        if (layout == RunLayout.COLUMNS) {
            return new ColumnCursor(payload, firstHash, lastHash);
        }
        ByteReader rows = layout == RunLayout.ROWS ? payload : inflateRows(payload);
        return () -> {
            while (rows.hasRemaining()) {
                RunEntry entry = RunEntry.readFrom(rows);
                if (entry.hash() >= firstHash) {
                    return entry.hash() <= lastHash ? entry : null;
                }
            }
            return null;
        };
    }

    private ByteReader inflateRows(ByteReader payload) throws IOException {
        byte[] bytes = new byte[payload.readVarintAsInt()];
        int storedLength = payload.getRemainingBytes();
        var inflater = new Inflater(/* nowrap= */ true);
        try {
            inflater.setInput(payload.getBytes(), payload.skip(storedLength), storedLength);
            if (inflater.inflate(bytes) != bytes.length) {
                throw new DataFormatException("it is shorter than length=" + bytes.length);
            }
            return new ByteReader(bytes, 0, bytes.length);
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
