package io.edgetopk.coordinator.replication;

import io.edgetopk.files.PrivateDirectories;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A replica's data directory: locked while it is open, and marked with the format version and the replica id. */
final class DataDirectory implements Closeable {
    private static final int FORMAT_VERSION = 1;

    private final Path root;
    private final FileChannel lockChannel;

    private DataDirectory(Path root, FileChannel lockChannel) {
        this.root = root;
        this.lockChannel = lockChannel;
    }

    static DataDirectory open(Path root, String replicaId) throws IOException {
        // Ratis stores the absolute path in a comma-separated list.
        if (root.toAbsolutePath().toString().contains(",")) {
            throw new IOException("data directory " + root.toAbsolutePath()
                    + " has a comma in its path, which a coordinator does not support: choose another");
        }
        PrivateDirectories.createOrRestrict(root);
        var directory = new DataDirectory(
                root, FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        try {
            directory.acquireLock();
            directory.checkOrWriteFormat("edgetopk coordinator, format " + FORMAT_VERSION + ", id " + replicaId);
            // A killed process can leave writes in the page cache alone, and Ratis takes all that it reads as synced.
            directory.rewriteLogSegments();
            FileSync.syncTree(directory.getRaftDirectory());
            return directory;
        } catch (IOException e) {
            directory.close();
            throw e;
        }
    }

    Path getRaftDirectory() {
        return getRaftDirectory(root);
    }

    static Path getRaftDirectory(Path root) {
        return root.resolve("raft");
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    /** Every other file gets its name only after a successful sync. */
    private void rewriteLogSegments() throws IOException {
        if (!Files.exists(getRaftDirectory())) {
            return;
        }
        for (Path path : FileSync.listTree(getRaftDirectory())) {
            if (path.toFile().getName().startsWith("log_")) {
                FileSync.rewriteFile(path);
            }
        }
    }

    private void acquireLock() throws IOException {
        try {
            if (lockChannel.tryLock() == null) {
                throw new IOException("data directory " + root + " is locked by another process");
            }
        } catch (OverlappingFileLockException e) {
            throw new IOException("data directory " + root + " is locked by this process", e);
        }
    }

    private void checkOrWriteFormat(String expected) throws IOException {
        Path file = root.resolve("format");
        if (!Files.exists(file)) {
            FileSync.createFile(file, (expected + "\n").getBytes(StandardCharsets.UTF_8));
        }
        String actual = Files.readString(file).strip();
        if (!actual.equals(expected)) {
            throw new IOException("data directory " + root + " holds '" + actual + "', expected '" + expected + "'");
        }
    }
}
