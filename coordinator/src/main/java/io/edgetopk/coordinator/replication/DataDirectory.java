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
import java.util.stream.IntStream;

/** A replica's data directory: locked while it is open, and marked with the format version and the replica id. */
final class DataDirectory implements Closeable {
    /** Releases 0.1 to 0.4 open only version 1, and 0.5 versions 1 and 2. */
    private static final int FORMAT_VERSION = 3;

    private static final String FORMAT_FILE_NAME = "format";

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
            directory.checkOrWriteFormat(replicaId);
            // A killed process can leave writes in the page cache alone, and Ratis takes all that it reads as synced.
            directory.rewriteLogSegments();
            FileSync.syncTree(directory.getRaftDirectory());
            return directory;
        } catch (IOException e) {
            directory.close();
            throw e;
        }
    }

    /** Returns true if an earlier release can still open {@code root}. Changes nothing. */
    static boolean hasOldFormat(Path root, String replicaId) throws IOException {
        Path file = root.resolve(FORMAT_FILE_NAME);
        return Files.exists(file)
                && IntStream.range(1, FORMAT_VERSION)
                        .mapToObj(version -> describeFormat(version, replicaId))
                        .anyMatch(Files.readString(file).strip()::equals);
    }

    /** Makes the earlier releases refuse the directory. Call it once the log has an entry that they cannot apply. */
    void writeFormat(String replicaId) throws IOException {
        byte[] content = (describeFormat(FORMAT_VERSION, replicaId) + "\n").getBytes(StandardCharsets.UTF_8);
        FileSync.createFile(root.resolve(FORMAT_FILE_NAME), content);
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

    private void checkOrWriteFormat(String replicaId) throws IOException {
        Path file = root.resolve(FORMAT_FILE_NAME);
        if (!Files.exists(file)) {
            writeFormat(replicaId);
        }
        String expected = describeFormat(FORMAT_VERSION, replicaId);
        String actual = Files.readString(file).strip();
        if (!actual.equals(expected) && !hasOldFormat(root, replicaId)) {
            throw new IOException("data directory " + root + " holds '" + actual + "', expected '" + expected + "'");
        }
    }

    private static String describeFormat(int version, String replicaId) {
        return "edgetopk coordinator, format " + version + ", id " + replicaId;
    }
}
