package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The state files and locks of one site log. A followed path has one state file. A file that is shipped without
 * following has one in a subdirectory that is named by the file's first bytes, which no rotation changes: its first
 * KiB, or its first line if it was shorter then.
 */
final class StateDirectory {
    private static final String STATE_EXTENSION = ".state";

    private final Path root;
    private final String logId;

    StateDirectory(Path root, String logId) throws IOException {
        this.root = root;
        this.logId = logId;
        StateFile.createDirectory(root);
    }

    /** Locks the absolute path {@code source} against other processes, or fails at once. */
    Closeable lockPath(Path source) throws IOException {
        FileChannel channel = FileChannel.open(resolveName("path " + source, ".lock"), CREATE, WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IOException("another process is shipping " + source + " to this site");
        }
        return channel;
    }

    StateFile getFollowState(Path source) {
        return new StateFile(resolveName("path " + source, STATE_EXTENSION), logId);
    }

    /** Returns the saved states of all followed paths. */
    List<StateFile.State> listFollowStates() throws IOException {
        List<Path> paths;
        try (Stream<Path> entries = Files.list(root)) {
            paths = entries.filter(path -> path.toString().endsWith(STATE_EXTENSION))
                    .toList();
        }
        var states = new ArrayList<StateFile.State>();
        for (Path path : paths) {
            StateFile.Content content;
            try {
                content = new StateFile(path, logId).load();
            } catch (NoSuchFileException e) {
                continue; // The conversion of version 3 reads the log's directory.
            }
            if (content != null) {
                Stream.of(content.confirmed(), content.pending())
                        .filter(state -> state != null
                                && resolveName("path " + state.source(), STATE_EXTENSION)
                                        .equals(path))
                        .forEach(states::add);
            }
        }
        return states;
    }

    /** Returns the path of a further file that belongs to the followed path {@code source}. */
    Path resolveFollowFile(Path source, String extension) {
        return resolveName("path " + source, extension);
    }

    /** Waits for the lock of {@link #listFileStates}. It excludes other processes, and not other threads. */
    Closeable lockFileStates(String head) throws IOException {
        FileChannel channel = FileChannel.open(resolveName("head " + getFirstLine(head), ".lock"), CREATE, WRITE);
        try {
            channel.lock();
            return channel;
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    /** Returns the states that can belong to a file whose content now starts with {@code head}. */
    List<StateFile> listFileStates(String head) throws IOException {
        var states = new ArrayList<StateFile>();
        for (String prefix : Stream.of(head, getFirstLine(head)).distinct().toList()) {
            Path directory = resolveName("head " + prefix, "");
            if (Files.exists(directory)) {
                try (Stream<Path> paths = Files.list(directory)) {
                    paths.filter(path -> path.toString().endsWith(STATE_EXTENSION))
                            .forEach(path -> states.add(new StateFile(path, logId)));
                }
            }
        }
        return states;
    }

    StateFile createFileState(String head) throws IOException {
        String prefix = head.length() < ReadPosition.FINGERPRINT_LENGTH ? getFirstLine(head) : head;
        Path directory = resolveName("head " + prefix, "");
        StateFile.createDirectory(directory);
        return new StateFile(directory.resolve(UUID.randomUUID() + STATE_EXTENSION), logId);
    }

    private Path resolveName(String key, String extension) {
        return root.resolve(UUID.nameUUIDFromBytes((logId + "\n" + key).getBytes(UTF_8)) + extension);
    }

    private static String getFirstLine(String head) {
        return head.lines().findFirst().orElse("");
    }
}
