package io.edgetopk.coordinator.replication;

import io.edgetopk.files.Directories;
import io.edgetopk.protocol.codec.ByteSource;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshot files. Ratis takes a snapshot on the thread that applies entries, so the slow part, {@link #stageAndSync},
 * runs before that on another thread, and {@link #publishStaged} only renames the file.
 *
 * <p>A file is a format version (1 byte), the origin (8 bytes) and the state.
 */
final class SnapshotStore extends SimpleStateMachineStorage {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotStore.class);

    private static final byte FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 1 + Long.BYTES;

    /** The state after {@code lastEntry}, in the log that began at {@code originEpochMs}. */
    record Snapshot(TermIndex lastEntry, long originEpochMs, ByteSource state) {}

    /** The state in an open snapshot file. */
    private record FileSource(RandomAccessFile file, long length) implements ByteSource {
        @Override
        public long getLength() {
            return length;
        }

        @Override
        public void readBytes(long offset, byte[] target, int targetStart, int byteCount) {
            try {
                file.seek(HEADER_BYTES + offset);
                file.readFully(target, targetStart, byteCount);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read the snapshot", e);
            }
        }
    }

    /** What a snapshot took, without its sync. */
    record Cost(long byteCount, long durationNanos) {}

    private record Staged(TermIndex lastEntry, MD5Hash digest) {}

    /** Outside the snapshot directory, which Ratis replaces when it installs the leader's snapshot. */
    private @Nullable Path stagingFile;

    /** Ratis leaves the files of an interrupted installation here. */
    private @Nullable File installationDirectory;

    private @Nullable Staged staged;

    @Override
    public void init(RaftStorage storage) throws IOException {
        restoreReplacedDirectory(storage.getStorageDir());
        // Ratis creates it only if it finds no vote, and MetadataFiles has written the first one.
        Directories.createIfAbsent(storage.getStorageDir().getStateMachineDir().toPath());
        super.init(storage);
        stagingFile = storage.getStorageDir().getRoot().toPath().resolve("snapshot.staged");
        installationDirectory = storage.getStorageDir().getTmpDir();
        FileUtils.deleteFully(installationDirectory);
    }

    /** Ratis passes null if its search found no file, and fails on that if the first snapshot was published meanwhile. */
    @Override
    public @Nullable SingleFileSnapshotInfo updateLatestSnapshot(@Nullable SingleFileSnapshotInfo info) {
        return info == null ? null : super.updateLatestSnapshot(info);
    }

    /** An installation renames the snapshot directory, renames the new one into place, and deletes the old. It can stop after each. */
    private static void restoreReplacedDirectory(RaftStorageDirectory storage) throws IOException {
        File directory = storage.getStateMachineDir();
        try (var replacedDirectories =
                Files.newDirectoryStream(storage.getRoot().toPath(), directory.getName() + ".tmp*")) {
            for (Path replaced : replacedDirectories) {
                if (directory.exists()) {
                    FileUtils.deleteFully(replaced);
                } else {
                    Files.move(replaced, directory.toPath());
                }
            }
        }
    }

    /** Passes the latest snapshot to {@code reader}, if there is one. Throws if its checksum is wrong. */
    void readLatest(Consumer<Snapshot> reader) throws IOException {
        SingleFileSnapshotInfo info = loadLatestSnapshot();
        if (info == null) {
            return;
        }
        Path file = info.getFile().getPath();
        MD5FileUtil.verifySavedMD5(file.toFile(), MD5FileUtil.computeMd5ForFile(file.toFile()));
        try (var input = new RandomAccessFile(file.toFile(), "r")) {
            byte version = input.readByte();
            if (version != FORMAT_VERSION) {
                throw new IOException(file + " has format version=" + version + ", expected " + FORMAT_VERSION);
            }
            long originEpochMs = input.readLong();
            reader.accept(new Snapshot(
                    info.getTermIndex(), originEpochMs, new FileSource(input, input.length() - HEADER_BYTES)));
        }
    }

    /** Syncs the leader's snapshot before Ratis renames it into place. Ratis does not sync it. */
    void syncReceived() throws IOException {
        FileSync.syncTree(Objects.requireNonNull(installationDirectory).toPath());
    }

    /** Deletes the chunks of all but the latest transfer, each of which has a directory in {@code root}. Ratis leaves them. */
    static long measureLatestTransferBytes(File root) {
        Map<File, Long> timesMs = new HashMap<>();
        for (File transfer : Objects.requireNonNullElse(root.listFiles(File::isDirectory), new File[0])) {
            timesMs.put(transfer, transfer.lastModified());
        }
        long latestMs = timesMs.values().stream().reduce(0L, Math::max);
        timesMs.forEach((transfer, timeMs) -> {
            if (timeMs < latestMs) {
                deleteTransfers(transfer);
            }
        });
        return measureTreeBytes(root);
    }

    /** Unlike {@link Files#walk}, this tolerates the rename or deletion of a file. */
    static long measureTreeBytes(File root) {
        File[] children = root.listFiles();
        return children == null
                ? root.length()
                : Arrays.stream(children)
                        .mapToLong(SnapshotStore::measureTreeBytes)
                        .sum();
    }

    /** Syncs the rename of the leader's snapshot. */
    void syncInstalled() throws IOException {
        FileSync.syncPath(
                Objects.requireNonNull(installationDirectory).getParentFile().toPath());
        deleteTransfers(installationDirectory);
    }

    /** Another thread can add or remove chunks meanwhile. The next installation or start deletes what is left. */
    private static void deleteTransfers(File directory) {
        try {
            FileUtils.deleteFully(directory);
        } catch (IOException e) {
            LOG.debug("Cannot delete {}, which a transfer may have changed: {}", directory, e.toString());
        }
    }

    /** Writes each chunk as soon as it is encoded, so that the snapshot is never in memory as a whole. */
    synchronized Cost stageAndSync(TermIndex lastEntry, long originEpochMs, Stream<byte[]> stateChunks)
            throws IOException {
        long startNanos = System.nanoTime();
        staged = null;
        Path file = Objects.requireNonNull(stagingFile);
        byte[] header = ByteBuffer.allocate(HEADER_BYTES)
                .put(FORMAT_VERSION)
                .putLong(originEpochMs)
                .array();
        MessageDigest digest = MD5FileUtil.newMD5();
        try (var output = new DigestOutputStream(Files.newOutputStream(file), digest)) {
            output.write(header);
            stateChunks.forEach(chunk -> {
                try {
                    output.write(chunk);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (IOException | UncheckedIOException e) {
            Files.deleteIfExists(file); // It may have filled the disk.
            throw e;
        }
        Cost cost = new Cost(Files.size(file), System.nanoTime() - startNanos);
        FileSync.syncPath(file);
        staged = new Staged(lastEntry, MD5Hash.newInstance(digest.digest()));
        return cost;
    }

    /** Makes the staged snapshot the latest, unless there is a newer one, and returns its index or -1. */
    synchronized long publishStaged() throws IOException {
        Staged candidate = staged;
        staged = null;
        SnapshotInfo latest = getLatestSnapshot();
        if (candidate == null
                || (latest != null && latest.getIndex() >= candidate.lastEntry().getIndex())) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        TermIndex lastEntry = candidate.lastEntry();
        File file = getSnapshotFile(lastEntry.getTerm(), lastEntry.getIndex());
        // The checksum comes first, so that a crash leaves no snapshot without one.
        MD5FileUtil.saveMD5File(file, candidate.digest());
        Files.move(Objects.requireNonNull(stagingFile), file.toPath(), StandardCopyOption.ATOMIC_MOVE);
        FileSync.syncPath(file.getParentFile().toPath());
        updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file.toPath(), candidate.digest()), lastEntry));
        return lastEntry.getIndex();
    }
}
