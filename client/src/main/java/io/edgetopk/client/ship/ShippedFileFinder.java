package io.edgetopk.client.ship;

import io.edgetopk.client.ship.LogFile.Match;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cursor of a file that an earlier run shipped without following, under any name. The file must begin with all
 * the bytes that were shipped. Equal content can be legitimate, so it must also be the same inode, or a copy or an
 * archive that has replaced the shipped file within the same log.
 */
final class ShippedFileFinder {
    private final FileStatus status;
    private final LogFile file;
    private final List<ShippedFile> candidates;

    /** The state of an earlier run, and the path that it shipped. */
    record ShippedFile(StateFile stateFile, Path source, FileCursor cursor) {}

    ShippedFileFinder(LogFile file, List<ShippedFile> candidates) {
        this.status = file.getStatus();
        this.file = file;
        this.candidates = candidates.stream()
                .sorted(Comparator.comparingLong((ShippedFile shipped) ->
                                shipped.cursor().position().offset())
                        .thenComparing(shipped ->
                                shipped.cursor().inode() == file.getStatus().inode())
                        .reversed())
                .toList();
    }

    /** Returns the match with the most shipped bytes, or null if the file is new. */
    @Nullable
    ShippedFile findMatch() throws IOException {
        for (ShippedFile shipped : candidates) {
            ReadPosition position = shipped.cursor().position();
            if (file.compareHead(position) == Match.FULL && canBeSameFile(shipped) && file.hasChecksumOf(position)) {
                return shipped;
            }
        }
        return null;
    }

    /** A run can read lines between the two steps of {@code copytruncate}. No checksum then covers just the copy. */
    void checkNotShorterCopy() throws IOException {
        for (ShippedFile shipped : candidates) {
            ReadPosition position = shipped.cursor().position();
            FileStatus source = FileStatus.read(shipped.source());
            if (RotationNames.isRotationOf(shipped.source(), status.path())
                    && source != null
                    && source.inode() == shipped.cursor().inode()
                    && LogFile.compare(source, position) != Match.FULL
                    && file.compare(position) == Match.SHORTER) {
                throw new IOException("it starts like the " + position.lineCount() + " lines that were shipped from "
                        + shipped.source()
                        + " before its truncation, but is shorter; if it is not their copy, use --again");
            }
        }
    }

    private boolean canBeSameFile(ShippedFile shipped) throws IOException {
        boolean isSameLog = RotationNames.isSameLog(shipped.source(), status.path());
        if (shipped.cursor().inode() != status.inode()) {
            return isSameLog && !existsSeparately(shipped.cursor());
        }
        // A file that reuses the inode for equal content has another modification time and the same size.
        return isSameLog
                || status.modifiedNs() == shipped.cursor().modifiedNs()
                || status.size() > shipped.cursor().position().offset();
    }

    /** Returns whether the shipped inode is still in the directory, and the file is not named as its copy. */
    private boolean existsSeparately(FileCursor cursor) throws IOException {
        RotationListing listing = RotationListing.read(status.path());
        for (List<FileStatus> siblings : List.of(listing.rotated(), listing.others())) {
            for (FileStatus sibling : siblings) {
                if (sibling.inode() == cursor.inode()
                        && !RotationNames.isRotationOf(sibling.path(), status.path())
                        && !RotationNames.removeArchiveExtension(status.path()).equals(sibling.path())
                        && LogFile.compare(sibling, cursor.position()) == Match.FULL) {
                    return true;
                }
            }
        }
        return false;
    }
}
