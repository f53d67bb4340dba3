package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FollowCheckpoint.Cursor;
import io.edgetopk.client.ship.LogFile.Match;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides where each cursor continues after any number of rotations, and which files are new. A name says nothing about
 * identity, an inode can be reused, and two files can start alike, so the evidence is used in this order:
 *
 * <ol>
 *   <li>A renamed file: the same inode, birth time and fingerprint.
 *   <li>A copy or an archive: the oldest rotated file with the fingerprint that is not older than the cursor. A file
 *       that the live file still contains in full is not a rotation: {@code copytruncate} has not truncated yet.
 *   <li>The live file, if it has the same inode and the same fingerprint.
 * </ol>
 *
 * <p>A rotated file that no cursor claims is new if it was modified after the horizon and its name is newer than the
 * names of the claimed files. The modification times are those that {@link KnownFileMatcher} has restored.
 */
final class RotationResolver {
    /** The archive of a larger open file is identified by its first bytes and its size alone. */
    private static final long MAX_FULLY_COMPARED_SIZE = 1 << 20;

    /**
     * The decision for one cursor.
     *
     * @param file where its content is now, or null if it is not in the directory
     */
    record Claim(Cursor cursor, @Nullable FileStatus file, Kind kind) {}

    enum Kind {
        /** The file is the cursor's inode. */
        SAME_FILE,
        /** The file is a copy or an archive, in which reading continues. */
        COPY,
        /** The file has nothing that was not read or that the cursor's open file lacks. */
        REDUNDANT_COPY,
        MISSING
    }

    /**
     * The result.
     *
     * @param claims in the order of the cursors
     * @param newFiles rotated files to read from the start, oldest first
     * @param undecidedFiles empty rotated files, each of which can become a copy of the live file or get late writes
     * @param pendingCopies copies that the live file still contains
     */
    record Resolution(
            List<Claim> claims,
            List<FileStatus> newFiles,
            List<FileStatus> undecidedFiles,
            List<FileStatus> pendingCopies) {}

    private final FollowCheckpoint checkpoint;
    private final RotationListing listing;
    private final Map<Cursor, Long> openFileSizes;
    private final List<Cursor> cursors;
    private final IdentityHashMap<Cursor, Claim> claims = new IdentityHashMap<>();
    private final Set<FileStatus> claimedFiles = new HashSet<>();
    private final List<FileStatus> pendingCopies = new ArrayList<>();

    /** Known once the cursors are resolved. Also true if there was no live file. */
    private boolean isPreviousLiveFileMissing;

    private RotationResolver(FollowCheckpoint checkpoint, RotationListing listing, Map<Cursor, Long> openFileSizes) {
        this.checkpoint = checkpoint;
        this.listing = listing;
        this.openFileSizes = openFileSizes;
        this.cursors = new ArrayList<>(checkpoint.rotated());
        if (checkpoint.live() != null) {
            cursors.add(checkpoint.live());
        }
    }

    /**
     * Resolves the cursors of {@code checkpoint} against {@code listing}.
     *
     * @param openFileSizes has the cursors whose file is open and intact, so that its inode cannot have been reused
     * @throws java.nio.file.NoSuchFileException if a file was renamed or deleted meanwhile
     */
    static Resolution resolve(FollowCheckpoint checkpoint, RotationListing listing, Map<Cursor, Long> openFileSizes)
            throws IOException {
        return new RotationResolver(checkpoint, listing, openFileSizes).resolve();
    }

    private Resolution resolve() throws IOException {
        List<Cursor> started = cursors.stream()
                .filter(cursor -> cursor.position().hasContent())
                .toList();
        for (Cursor cursor : started) {
            claimRenamedFile(cursor);
        }
        for (Cursor cursor : started) {
            claimCopy(cursor, file -> file.modifiedNs() >= cursor.startedNs());
        }
        // A copy can be older than its cursor: reading began before the truncation, or logrotate backdated the archive.
        for (Cursor cursor : started) {
            claimCopy(cursor, checkpoint::canBeUnfinished);
        }
        for (Cursor cursor : cursors) {
            claimRenamedFile(cursor); // Now also the cursors that have no fingerprint, and match any content.
            claimLiveFile(cursor);
        }
        isPreviousLiveFileMissing = !claims.containsKey(checkpoint.live());
        List<Claim> orderedClaims = cursors.stream()
                .map(cursor -> claims.getOrDefault(cursor, new Claim(cursor, null, Kind.MISSING)))
                .toList();
        List<FileStatus> newFiles = findNewFiles(orderedClaims);
        List<FileStatus> undecidedFiles = newFiles.stream()
                .filter(file -> file.size() == 0 && canBeCopyOfLiveFile(file))
                .toList();
        newFiles.removeAll(undecidedFiles);
        return new Resolution(orderedClaims, newFiles, undecidedFiles, pendingCopies);
    }

    private void claimRenamedFile(Cursor cursor) throws IOException {
        claimInode(cursor, listing.rotated());
        // Without a fingerprint, an unrelated file that reuses the inode would match.
        if (cursor.position().hasContent() || openFileSizes.containsKey(cursor)) {
            claimInode(cursor, listing.others());
        }
    }

    private void claimLiveFile(Cursor cursor) throws IOException {
        if (listing.live() != null && (cursor.position().hasContent() || cursor.equals(checkpoint.live()))) {
            claimInode(cursor, List.of(listing.live()));
        }
    }

    private void claimInode(Cursor cursor, List<FileStatus> files) throws IOException {
        for (FileStatus file : files) {
            if (file.inode() != cursor.inode() || !canClaim(cursor, file)) {
                continue;
            }
            // The birth time is not checked for the live file: a false mismatch would count all of it again.
            boolean trustsInode = file.equals(listing.live()) || openFileSizes.containsKey(cursor);
            if (!trustsInode && (listing.reusesInode(file, cursor) || isCopyOfOlderFile(file, cursor))) {
                continue;
            }
            boolean isSameFile = cursor.position().hasContent()
                    ? LogFile.compare(file, cursor.position()) == Match.FULL
                    : trustsInode || !isCopyOfLiveFile(file);
            if (isSameFile) {
                addClaim(cursor, file, Kind.SAME_FILE);
            }
        }
    }

    /** Detects a reused inode without birth times, if the content of {@code file} was listed with another inode. */
    private boolean isCopyOfOlderFile(FileStatus file, Cursor cursor) {
        return file.modifiedNs() < cursor.startedNs()
                && checkpoint.knownFiles().stream()
                        .anyMatch(known ->
                                known.originalModifiedNs() == file.modifiedNs() && known.inode() != file.inode());
    }

    /** Returns whether {@code file} is a copy that {@code copytruncate} has made, and the live file still contains. */
    private boolean isCopyOfLiveFile(FileStatus file) throws IOException {
        if (listing.live() == null || !canBeCopyOfLiveFile(file)) {
            return false;
        }
        try (LogFile candidate = LogFile.open(file);
                LogFile liveFile = LogFile.open(listing.live())) {
            return candidate.isPrefixOf(liveFile);
        }
    }

    /** A new live inode indicates a rename, unless the old file is missing or {@code file} was written last. */
    private boolean canBeCopyOfLiveFile(FileStatus file) {
        return listing.live() != null
                && (isLiveInodeUnchanged()
                        || (isPreviousLiveFileMissing && !RotationNames.hasGzipExtension(file.path()))
                        || file.modifiedNs() > listing.live().modifiedNs());
    }

    private void claimCopy(Cursor cursor, Predicate<FileStatus> isRecent) throws IOException {
        boolean isTruncatable = cursor.equals(checkpoint.live()) && isLiveInodeUnchanged();
        Long openSize = isTruncatable ? null : openFileSizes.get(cursor);
        FileStatus shorterCopy = null;
        for (FileStatus file : listing.rotated()) {
            if (!canClaim(cursor, file)
                    || !isRecent.test(file)
                    || checkpoint.origin().excludesFile(file)
                    || isCopyOfLiveFile(file)) {
                continue;
            }
            try (LogFile candidate = LogFile.open(file)) {
                // Comparing the tail decompresses a whole archive, which would delay the live file at each rotation.
                Match match =
                        openSize != null && openSize > MAX_FULLY_COMPARED_SIZE && candidate.isArchiveOfSize(openSize)
                                ? candidate.compareHead(cursor.position())
                                : candidate.compare(cursor.position());
                if (match == Match.FULL) {
                    addClaim(cursor, file, openSize == null ? Kind.COPY : Kind.REDUNDANT_COPY);
                } else if (match == Match.SHORTER && shorterCopy == null) {
                    shorterCopy = file;
                }
            }
        }
        // Lines written after a copy or an archive was made are not in it, but may have been read.
        if (shorterCopy != null
                && canClaim(cursor, shorterCopy)
                && (isTruncatable
                        ? LogFile.compare(Objects.requireNonNull(listing.live()), cursor.position()) != Match.FULL
                        : openSize != null)) {
            addClaim(cursor, shorterCopy, Kind.REDUNDANT_COPY);
        }
    }

    private List<FileStatus> findNewFiles(List<Claim> orderedClaims) throws IOException {
        int firstNewIndex = 0;
        for (Claim claim : orderedClaims) {
            if (checkpoint.hasUndecidedFile()
                    || (!claim.cursor().position().hasContent() && !isRenamedOpenFile(claim))) {
                break; // The content of a file without a fingerprint can be in any newer file.
            }
            firstNewIndex = Math.max(firstNewIndex, listing.rotated().indexOf(claim.file()) + 1);
        }
        // A late write to an older file can move the horizon past a file that was found but not read yet.
        Set<Long> unreadFileTimes = orderedClaims.stream()
                .filter(claim -> claim.kind() == Kind.MISSING
                        && !claim.cursor().position().hasContent())
                .map(claim -> claim.cursor().startedNs())
                .collect(Collectors.toSet());
        var newFiles = new ArrayList<FileStatus>();
        for (FileStatus file :
                listing.rotated().subList(firstNewIndex, listing.rotated().size())) {
            boolean isRecent = checkpoint.canBeUnfinished(file)
                    || unreadFileTimes.contains(file.modifiedNs())
                    || (checkpoint.hasUndecidedFile() && file.size() == 0);
            if (isRecent && !claimedFiles.contains(file)) {
                (isCopyOfLiveFile(file) ? pendingCopies : newFiles).add(file);
            }
        }
        return newFiles;
    }

    private boolean isRenamedOpenFile(Claim claim) {
        return claim.kind() == Kind.SAME_FILE && openFileSizes.containsKey(claim.cursor());
    }

    private boolean isLiveInodeUnchanged() {
        return listing.live() != null
                && checkpoint.live() != null
                && listing.live().inode() == checkpoint.live().inode();
    }

    private boolean canClaim(Cursor cursor, FileStatus file) {
        return !claims.containsKey(cursor) && !claimedFiles.contains(file);
    }

    private void addClaim(Cursor cursor, FileStatus file, Kind kind) {
        claims.put(cursor, new Claim(cursor, file, kind));
        claimedFiles.add(file);
    }
}
