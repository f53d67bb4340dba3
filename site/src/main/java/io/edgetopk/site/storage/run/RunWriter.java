package io.edgetopk.site.storage.run;

import io.edgetopk.site.storage.disk.BlockFileWriter;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.StoreDirectory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Run}. */
public final class RunWriter {
    /** A lookup reads and inflates one block. */
    private static final int MIN_BLOCK_BYTES = 4 << 10;

    private static final int MAX_BLOCK_COUNT = 1 << 16;

    private final BlockFileWriter file;
    private final @Nullable Deflater deflater;
    private final ByteWriter block = new ByteWriter();
    private final byte[] deflateBuffer = new byte[MIN_BLOCK_BYTES];
    private final IntArrayList firstHashes = new IntArrayList();
    private final LongArrayList blockOffsets = new LongArrayList();
    private long entryCount;
    private long maxFirstValue;

    private RunWriter(BlockFileWriter file, @Nullable Deflater deflater) {
        this.file = file;
        this.deflater = deflater;
    }

    /** Writes a run of about {@code expectedBytes}, and returns its {@link Run#getMaxFirstValue()}. */
    public static long writeAndSync(
            StoreDirectory directory,
            String name,
            RunCursor entries,
            long expectedBytes,
            long newestPane,
            boolean compresses)
            throws IOException {
        Deflater deflater = compresses ? new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true) : null;
        try (var file = new BlockFileWriter(directory, name, directory.getFormatVersion())) {
            var writer = new RunWriter(file, deflater);
            writer.writeEntries(entries, Math.max(MIN_BLOCK_BYTES, expectedBytes / MAX_BLOCK_COUNT));
            writer.writeIndex(newestPane);
            file.finishAndSync();
            return writer.maxFirstValue;
        } finally {
            if (deflater != null) {
                deflater.end();
            }
        }
    }

    private void writeEntries(RunCursor entries, long blockBytes) throws IOException {
        int previousHash = 0;
        for (RunEntry entry = entries.readNext(); entry != null; entry = entries.readNext()) {
            if (block.getSize() >= blockBytes && entry.hash() != previousHash) {
                writeBlock();
            }
            if (block.getSize() == 0) {
                firstHashes.add(entry.hash());
            }
            entry.writeTo(block);
            previousHash = entry.hash();
            entryCount++;
            maxFirstValue = Math.max(maxFirstValue, entry.values()[0]);
        }
        if (entryCount > 0) {
            writeBlock();
        }
    }

    private void writeBlock() throws IOException {
        blockOffsets.add(file.getBlockOffset());
        ByteWriter output = file.getOutput();
        if (deflater == null) {
            output.writeBytes(block.getBytes(), 0, block.getSize());
        } else {
            output.writeVarint(block.getSize());
            deflater.reset();
            deflater.setInput(block.getBytes(), 0, block.getSize());
            deflater.finish();
            while (!deflater.finished()) {
                output.writeBytes(deflateBuffer, 0, deflater.deflate(deflateBuffer));
            }
        }
        block.clear();
        file.endBlock();
    }

    private void writeIndex(long newestPane) throws IOException {
        ByteWriter output = file.getOutput();
        long indexOffset = file.getBlockOffset();
        output.writeVarint(entryCount);
        output.writeVarint(maxFirstValue);
        output.writeVarintArray(blockOffsets.toLongArray());
        firstHashes.forEach(output::writeInt);
        if (newestPane > 0 || deflater != null) { // Format version 1 has neither.
            output.writeVarint(newestPane);
            output.writeVarint(deflater == null ? 0 : 1);
        }
        file.endBlock();
        output.writeLong(indexOffset);
    }
}
