package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.client.ship.RotationResolver.Entry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where following starts for a site log that has no state yet. A state is named by the site's log id, which is unknown
 * while the site is unavailable, and the files are rotated meanwhile. Two files are therefore named by the site's URL:
 * the cursors from when the first run started, and later the id of the log that has the state.
 */
final class FollowStart {
    private final ShipSettings settings;
    private final Path path;
    private final StateDirectory urlStates;
    private final StateFile startFile;
    private final Path logIdFile;

    FollowStart(SenderFactory factory, Path path) throws IOException {
        this.settings = factory.settings();
        this.path = path;
        urlStates = factory.openUrlStateDirectory();
        startFile = new StateFile(urlStates.resolveFollowFile(path, settings.startsAtEnd() ? ".end" : ".start"), "");
        logIdFile = urlStates.resolveFollowFile(path, ".log-id");
    }

    /** Saves the present files as the start, unless an earlier run has started. It does not contact the site. */
    void recordFiles() throws IOException {
        try (Closeable unused = urlStates.lockPath(path)) {
            if (loadPreviousState() == null && startFile.load() == null) {
                startFile.saveAndSync(new StateFile.State(path.toString(), null, "", 0, listPresentCursors()), null);
            }
        }
    }

    /** Returns the cursors with which a site log without a state starts. */
    List<FileCursor> loadCursors() throws IOException {
        StateFile.State previous = loadPreviousState();
        if (previous != null) {
            return previous.cursors().stream()
                    .filter(cursor -> cursor.kind() != Kind.MISSING)
                    .map(this::convertForNewLog)
                    .toList();
        }
        StateFile.Content start = startFile.load();
        return start == null || start.confirmed() == null
                ? listPresentCursors()
                : start.confirmed().cursors();
    }

    /**
     * Returns when the cursors were saved from which a follower continues for the log of {@code states}, or {@link
     * Long#MAX_VALUE}. A state without cursors has no other record of its time.
     */
    long readSaveTimeNs(StateDirectory states) throws IOException {
        for (StateFile file : Arrays.asList(states.getFollowState(path), findPreviousState(), startFile)) {
            FileStatus status = file == null ? null : FileStatus.read(file.getPath());
            if (status != null) {
                return status.modifiedNs();
            }
        }
        return Long.MAX_VALUE;
    }

    /** Replaces the start with a reference to the state in {@code states}, once that is saved. */
    void complete(StateDirectory states) throws IOException {
        StateFile state = states.getFollowState(path);
        if (Files.exists(state.getPath())) {
            StateFile.replaceAndSync(logIdFile, state.getLogId().getBytes(UTF_8));
            Files.deleteIfExists(startFile.getPath());
        }
    }

    /** A new site log gets the files that had unshipped lines. The finished ones are left to runs without following. */
    private FileCursor convertForNewLog(FileCursor cursor) {
        if (cursor.kind() == Kind.LIVE || cursor.hasRemainingContent() || cursor.isUnread()) {
            return settings.startsAtEnd() ? cursor : cursor.withPosition(ReadPosition.START);
        }
        return cursor.withKind(Kind.EXCLUDED);
    }

    /** Returns the state for the log that the site had in the last run. */
    private StateFile.@Nullable State loadPreviousState() throws IOException {
        StateFile file = findPreviousState();
        StateFile.Content content = file == null ? null : file.load();
        return content == null ? null : content.confirmed();
    }

    private @Nullable StateFile findPreviousState() throws IOException {
        return Files.exists(logIdFile)
                ? new StateDirectory(settings.stateDirectory(), Files.readString(logIdFile)).getFollowState(path)
                : null;
    }

    private List<FileCursor> listPresentCursors() throws IOException {
        List<FileCursor> cursors = null;
        while (cursors == null) {
            RotationListing listing = RotationListing.read(path);
            cursors = tryListCursors(listing);
        }
        return cursors;
    }

    /** Returns null if a file was renamed meanwhile. */
    private @Nullable List<FileCursor> tryListCursors(RotationListing listing) throws IOException {
        var cursors = new ArrayList<FileCursor>();
        try {
            for (Entry entry : RotationResolver.resolve(null, Long.MAX_VALUE, listing, Map.of(), settings.format())
                    .entries()) {
                FileStatus file = entry.file();
                boolean skipsLines = settings.startsAtEnd() && entry.cursor().kind() == Kind.LIVE;
                cursors.add(skipsLines && file != null ? entry.cursor().withPosition(findEnd(file)) : entry.cursor());
            }
        } catch (NoSuchFileException e) {
            return null;
        }
        return listing.hasSameFiles(RotationListing.read(path)) ? cursors : null;
    }

    /** The skipped lines are read for their number and their header. */
    private ReadPosition findEnd(FileStatus status) throws IOException {
        try (LogFile file = LogFile.open(status)) {
            LineReader reader = file.createReader(ReadPosition.START, settings.format());
            while (reader.getPosition().offset() < status.size() && reader.readChunk()) {
                if (!reader.needsContext()
                        || reader.inheritContext(
                                PrecedingFiles.listByName(status).findContext(settings.format()),
                                /* isFinal= */ false)) {
                    reader.consumeBatches(false, batch -> {});
                }
            }
            return reader.getPosition();
        }
    }
}
