package io.edgetopk.coordinator.replication.patch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.coordinator.replication.FileSync;
import io.edgetopk.files.Directories;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a failed write of Ratis's files of the vote and the membership from failing every later start. Ratis writes a temporary
 * file, and renames it even after a failed write.
 */
public final class MetadataFiles {
    private static final String VOTE_FILE_NAME = "raft-meta";
    private static final Logger LOG = LoggerFactory.getLogger(MetadataFiles.class);

    private MetadataFiles() {}

    /** Call it before Ratis opens {@code groupDirectory}. */
    public static void prepareDirectory(Path groupDirectory, SizeInBytes maxEntrySize) throws IOException {
        Path directory = Directories.createIfAbsent(groupDirectory.resolve("current"));
        // Ratis stores the peers of the first start, and refuses others until it has applied a membership.
        Files.deleteIfExists(directory.resolve("raft-meta.bootstrap"));
        Files.deleteIfExists(directory.resolve(VOTE_FILE_NAME + ".tmp"));
        List<Path> files;
        try (Stream<Path> listing = Files.list(directory)) {
            files = listing.toList();
        }
        if (files.isEmpty()) {
            writeVote(directory.resolve(VOTE_FILE_NAME), RaftStorageMetadata.getDefault());
            FileSync.syncTree(groupDirectory.resolveSibling("."));
        }
        Path membershipFile = directory.resolve("raft-meta.conf");
        // Ratis writes that file when it applies the entry, and does so again at the replay.
        if (Files.exists(membershipFile)
                && !isMembership(Files.readAllBytes(membershipFile))
                && (TornLogTail.findSnapshotIndex(groupDirectory.resolve("sm")) < 0
                        || hasMembershipEntry(files, maxEntrySize))) {
            LOG.warn("Deleting {}, whose write has failed; the log has the membership", membershipFile);
            Files.delete(membershipFile);
        }
    }

    /** Replaces Ratis's writer of the vote. Call it once the log is open, and before the replica may vote or learn of a term. */
    public static void installVoteWriter(RaftServer.Division division) throws IOException {
        RaftStorage storage = division.getRaftStorage();
        Path path = storage.getStorageDir().getCurrentDir().toPath().resolve(VOTE_FILE_NAME);
        try {
            Field field = SegmentedRaftLog.class.getDeclaredField("storage");
            field.setAccessible(true);
            var file = new VoteFile(path, storage.getMetadataFile().getMetadata());
            field.set(division.getRaftLog(), new Storage(storage, file));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis saves its vote in another way", e);
        }
    }

    private static void writeVote(Path path, RaftStorageMetadata vote) throws IOException {
        var properties = new Properties();
        properties.setProperty("term", Long.toString(vote.getTerm()));
        properties.setProperty("votedFor", vote.getVotedFor().toString());
        var text = new StringWriter();
        properties.store(text, null);
        FileSync.createFile(path, text.toString().getBytes(UTF_8));
    }

    private static boolean isMembership(byte[] content) {
        try {
            return LogEntryProto.parseFrom(content).hasConfigurationEntry();
        } catch (InvalidProtocolBufferException e) {
            return false;
        }
    }

    private static boolean hasMembershipEntry(List<Path> files, SizeInBytes maxEntrySize) throws IOException {
        var isFound = new AtomicBoolean();
        for (Path file : files) {
            LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
            if (segment != null) {
                LogSegment.readSegmentFile(
                        file.toFile(),
                        segment.getStartEnd(),
                        maxEntrySize,
                        CorruptionPolicy.EXCEPTION,
                        /* raftLogMetrics= */ null,
                        entry -> isFound.compareAndSet(false, entry.hasConfigurationEntry()));
            }
        }
        return isFound.get();
    }

    /** A failed write leaves the previous vote in the file. */
    private static final class VoteFile implements RaftStorageMetadataFile {
        private final Path path;
        private RaftStorageMetadata saved;

        VoteFile(Path path, RaftStorageMetadata saved) {
            this.path = path;
            this.saved = saved;
        }

        @Override
        public synchronized RaftStorageMetadata getMetadata() {
            return saved;
        }

        @Override
        public synchronized void persist(RaftStorageMetadata vote) throws IOException {
            if (!vote.equals(saved)) {
                writeVote(path, vote);
                saved = vote;
            }
        }
    }

    private record Storage(RaftStorage delegate, VoteFile voteFile) implements RaftStorage {
        @Override
        public RaftStorageMetadataFile getMetadataFile() {
            return voteFile;
        }

        @Override
        public void initialize() throws IOException {
            delegate.initialize();
        }

        @Override
        public RaftStorageDirectory getStorageDir() {
            return delegate.getStorageDir();
        }

        @Override
        public CorruptionPolicy getLogCorruptionPolicy() {
            return delegate.getLogCorruptionPolicy();
        }

        @Override
        public void close() throws IOException {
            delegate.close();
        }
    }
}
