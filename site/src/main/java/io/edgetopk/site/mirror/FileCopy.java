package io.edgetopk.site.mirror;

import io.edgetopk.site.mirror.MirrorMessage.FileChunk;
import io.edgetopk.site.storage.MirroredLog.ExportedFile;
import io.edgetopk.site.storage.ReplicaStore;
import io.edgetopk.site.storage.disk.BlockChunkReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Reads the exported files of a store as verified chunks, and closes each file after its last chunk. */
final class FileCopy implements Closeable {
    private record UnsentFile(String name, BlockChunkReader reader) {}

    private final Queue<UnsentFile> files = new ArrayDeque<>();

    FileCopy(List<ExportedFile> exportedFiles) {
        for (ExportedFile exported : exportedFiles) {
            var reader = new BlockChunkReader(
                    exported.file(), 0, exported.size(), ReplicaStore.createVerifier(exported.name()));
            files.add(new UnsentFile(exported.name(), reader));
        }
    }

    long getRemainingBytes() {
        return files.stream()
                .mapToLong(file -> file.reader().getRemainingBytes())
                .sum();
    }

    boolean hasNextChunk() {
        return !files.isEmpty();
    }

    /** An empty file has one empty chunk. Throws if a block is damaged. */
    FileChunk readNextChunk(int maxBytes) throws IOException {
        UnsentFile current = files.element();
        byte[] bytes = current.reader().readChunk(maxBytes);
        if (current.reader().getRemainingBytes() == 0) {
            files.remove().reader().close();
        }
        return new FileChunk(current.name(), bytes);
    }

    @Override
    public void close() throws IOException {
        while (!files.isEmpty()) {
            files.remove().reader().close();
        }
    }
}
