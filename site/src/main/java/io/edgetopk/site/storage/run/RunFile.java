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
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of sorted entries: data blocks, an index block, and a trailer block with the index's offset.
 *
 * <p>Entries with one hash are in one block. An {@link IndexPage} follows the blocks that it lists, and the index block has
 * the last one and lists the others. So a lookup reads one page and one block, whatever the file's size. Thread-safe.
 */
final class RunFile implements Closeable {
    private static final int TRAILER_BYTES = Blocks.HEADER_BYTES + Long.BYTES;

    private record LoadedPage(int index, IndexPage page) {}

    final String name;
    final long size;
    final long entryCount;
    final LargeCounts largeCounts;
    final long newestPane;
    final @Nullable RunReference reference;
    private final DiskFile file;
    private final long indexOffset;
    private final RunLayout layout;
    private final IndexPage lastPage;

    /** Lists each earlier page under the first hash of the page after it, so the page of a hash is the first one above it. */
    private final IndexPage earlierPages;

    /** Lookups ascend by hash, so most need the same page as the one before. */
    private volatile @Nullable LoadedPage loadedPage;

    private RunFile(String name, DiskFile file, int maxListedHashes) throws IOException {
        this.name = name;
        this.file = file;
        size = file.getSize();
        indexOffset = readBlockAt(size - TRAILER_BYTES).readLong();
        ByteReader index = readBlockAt(indexOffset);
        entryCount = index.readVarint();
        long maxCount = index.readVarint();
        lastPage = IndexPage.readFrom(index);
        newestPane = index.hasRemaining() ? index.readVarint() : 0;
        layout = index.hasRemaining() ? RunLayout.fromCode(index.readVarintAsInt()) : RunLayout.ROWS;
        reference = layout != RunLayout.REFERENCE
                ? null
                : new RunReference(
                        new String(index.readByteArray(), US_ASCII),
                        index.readVarintArray(),
                        index.readVarintAsInt(),
                        index.readVarintAsInt() - 1);
        largeCounts = index.hasRemaining()
                ? LargeCounts.readFrom(index).limitForRun(entryCount, maxListedHashes)
                : LargeCounts.createUniform(maxCount);
        earlierPages = index.hasRemaining() ? IndexPage.readFrom(index) : new IndexPage();
    }

    static RunFile open(Disk disk, String name, int maxListedHashes) throws IOException {
        DiskFile file = disk.openFile(name);
        try {
            return new RunFile(name, file, maxListedHashes);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Returns the entries with a hash from {@code firstHash} to {@code lastHash}. */
    RunCursor openCursor(int firstHash, int lastHash) {
        int lastPageIndex = findPageIndex(lastHash);
        return new RunCursor() {
            private int nextPageIndex = findPageIndex(firstHash);
            private BlockFileReader blocks = new BlockFileReader(name, file, 0, 0);
            private RunCursor block = () -> null;

            @Override
            public @Nullable RunEntry readNext() throws IOException {
                RunEntry entry = block.readNext();
                while (entry == null && (blocks.hasRemaining() || nextPageIndex <= lastPageIndex)) {
                    if (!blocks.hasRemaining()) {
                        blocks = openBlocks(nextPageIndex++, firstHash, lastHash);
                        continue;
                    }
                    ByteReader input = blocks.getInput();
                    int length = input.getRemainingBytes();
                    block = openBlock(
                            new ByteReader(input.getBytes(), input.skip(length), length), firstHash, lastHash);
                    entry = block.readNext();
                }
                return entry;
            }
        };
    }

    /** Returns the greatest hash that a lookup seeks in the same block as {@code hash}. */
    int findLastHashOfBlock(int hash) throws IOException {
        int pageIndex = findPageIndex(hash);
        IndexPage page = loadPage(pageIndex);
        int nextIndex = page.findBlockIndex(hash) + 1;
        if (nextIndex < page.getBlockCount()) {
            return page.getFirstHash(nextIndex) - 1;
        }
        return pageIndex < earlierPages.getBlockCount() ? earlierPages.getFirstHash(pageIndex) - 1 : Integer.MAX_VALUE;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private int findPageIndex(int hash) {
        return earlierPages.findBlockIndex(hash) + 1;
    }

    private IndexPage loadPage(int pageIndex) throws IOException {
        if (pageIndex == earlierPages.getBlockCount()) {
            return lastPage;
        }
        LoadedPage loaded = loadedPage;
        if (loaded == null || loaded.index() != pageIndex) {
            loaded = new LoadedPage(pageIndex, IndexPage.readFrom(readBlockAt(getPageOffset(pageIndex))));
            loadedPage = loaded;
        }
        return loaded.page();
    }

    /** A page starts where its last data block ends. */
    private long getPageOffset(int pageIndex) {
        return earlierPages.getOffset(pageIndex, indexOffset);
    }

    private BlockFileReader openBlocks(int pageIndex, int firstHash, int lastHash) throws IOException {
        IndexPage page = loadPage(pageIndex);
        long endOffset = getPageOffset(pageIndex);
        return new BlockFileReader(
                name,
                file,
                page.getOffset(Math.max(0, page.findBlockIndex(firstHash)), endOffset),
                page.getOffset(page.findBlockIndex(lastHash) + 1, endOffset));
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
