package io.edgetopk.site.mirror;

import io.edgetopk.site.mirror.MirrorMessage.FileChunk;
import io.edgetopk.site.storage.MirroredLog.ExportedFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Reads the exported files of a store as chunks, and closes each file after its last chunk. */
final class FileCopy implements Closeable {
    private final Queue<ExportedFile> files;
    private long offset;

    FileCopy(List<ExportedFile> files) {
        this.files = new ArrayDeque<>(files);
    }

    long getRemainingBytes() {
        return files.stream().mapToLong(ExportedFile::size).sum() - offset;
    }

    boolean hasNextChunk() {
        return !files.isEmpty();
    }

    /** An empty file has one empty chunk. */
    FileChunk readNextChunk(int maxBytes) throws IOException {
        ExportedFile current = files.element();
        byte[] bytes = new byte[(int) Math.min(maxBytes, current.size() - offset)];
        current.file().read(offset, bytes, 0, bytes.length);
        offset += bytes.length;
        if (offset == current.size()) {
            files.remove().close();
            offset = 0;
        }
        return new FileChunk(current.name(), bytes);
    }

    @Override
    public void close() throws IOException {
        while (!files.isEmpty()) {
            files.remove().close();
        }
    }
}
