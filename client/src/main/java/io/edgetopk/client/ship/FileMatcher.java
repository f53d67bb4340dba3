package io.edgetopk.client.ship;

import io.edgetopk.client.ship.LogFile.Match;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the state of a file that an earlier run shipped without following, under any name. The file must begin with all
 * the bytes that were shipped. Equal content can be legitimate, so it must also be the same inode, or a copy or an
 * archive that has replaced the shipped file within the same log.
 */
final class FileMatcher {
    private final FileStatus status;
    private final LogFile file;
    private final List<SavedFile> candidates = new ArrayList<>();

    /** The earlier run's state, the path that it shipped, and a reader that starts after the shipped lines. */
    record Result(StateFile<FileCheckpoint> stateFile, Path source, LineReader reader) {}

    private record SavedFile(StateFile<FileCheckpoint> stateFile, Path source, FileCheckpoint checkpoint) {}

    /** The caller holds the lock of {@code stateFiles}. */
    FileMatcher(FileStatus status, LogFile file, List<StateFile<FileCheckpoint>> stateFiles) throws IOException {
        this.status = status;
        this.file = file;
        for (StateFile<FileCheckpoint> stateFile : stateFiles) {
            StateFile.Content<FileCheckpoint> content = stateFile.load();
            if (content != null) {
                StateFile.State<FileCheckpoint> state = content.state();
                candidates.add(new SavedFile(stateFile, Path.of(state.source()), state.checkpoint()));
            }
        }
        candidates.sort(Comparator.comparingLong(
                        (SavedFile saved) -> saved.checkpoint().position().offset())
                .thenComparing(this::hasSameInode)
                .reversed());
    }

    /** Returns the match with the most shipped bytes, or null if the file is new. */
    @Nullable
    Result findMatch() throws IOException {
        for (SavedFile saved : candidates) {
            ReadPosition position = saved.checkpoint().position();
            if (file.compareHead(position) == Match.FULL && canBeSameFile(saved)) {
                LineReader reader =
                        file.createVerifiedReader(position, saved.checkpoint().checksum());
                if (reader != null) {
                    return new Result(saved.stateFile(), saved.source(), reader);
                }
            }
        }
        return null;
    }

    /** A run can read lines between the two steps of {@code copytruncate}. No checksum then covers just the copy. */
    void checkNotShorterCopy() throws IOException {
        for (SavedFile saved : candidates) {
            ReadPosition position = saved.checkpoint().position();
            FileStatus source = FileStatus.read(saved.source());
            if (RotationNames.isRotationOf(saved.source(), status.path())
                    && source != null
                    && source.inode() == saved.checkpoint().inode()
                    && LogFile.compare(source, position) != Match.FULL
                    && file.compare(position) == Match.SHORTER) {
                throw new IOException(
                        "it starts like the " + position.lineCount() + " lines that were shipped from " + saved.source()
                                + " before its truncation, but is shorter; if it is not their copy, use --again");
            }
        }
    }

    private boolean hasSameInode(SavedFile saved) {
        return saved.checkpoint().inode() == status.inode();
    }

    private boolean canBeSameFile(SavedFile saved) throws IOException {
        boolean isSameLog = RotationNames.isSameLog(saved.source(), status.path());
        if (!hasSameInode(saved)) {
            return isSameLog && !existsSeparately(saved);
        }
        // A file that reuses the inode for equal content has another modification time and the same size.
        return isSameLog
                || status.modifiedNs() == saved.checkpoint().modifiedNs()
                || status.size() > saved.checkpoint().position().offset();
    }

    /** Returns whether the shipped inode is still in the directory, and the file is not named as its copy. */
    private boolean existsSeparately(SavedFile saved) throws IOException {
        RotationListing listing = RotationListing.read(status.path());
        for (List<FileStatus> siblings : List.of(listing.rotated(), listing.others())) {
            for (FileStatus sibling : siblings) {
                if (sibling.inode() == saved.checkpoint().inode()
                        && !RotationNames.isRotationOf(sibling.path(), status.path())
                        && !RotationNames.removeGzipExtension(status.path()).equals(sibling.path())
                        && LogFile.compare(sibling, saved.checkpoint().position()) == Match.FULL) {
                    return true;
                }
            }
        }
        return false;
    }
}
