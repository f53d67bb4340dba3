package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FollowCheckpoint.Cursor;
import io.edgetopk.client.ship.LogFile.Match;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives each rotated file the modification time that it had when its content was first listed, so that {@code touch},
 * or a copy in place of the file, does not make it new. Only files whose metadata has changed are opened.
 *
 * <p>A new generation can repeat a deleted one, so equal content needs one more piece of evidence:
 *
 * <ol>
 *   <li>The same inode and birth time, or the same modification time, which compression preserves.
 *   <li>Otherwise, no other file has that content, the order of the names is preserved, and the file is not the only
 *       possible result of a rotation since the checkpoint.
 * </ol>
 */
final class KnownFileMatcher {
    private final FollowCheckpoint checkpoint;
    private final RotationListing listing;
    private final List<KnownFile> knownFiles;

    /** The rotated files that are readable and not empty, oldest first. */
    private final Map<FileStatus, ContentIdentity> contents = new LinkedHashMap<>();

    private final Map<FileStatus, Integer> knownIndexes = new HashMap<>();
    private final Set<Integer> matchedIndexes = new HashSet<>();

    /** {@code listing} has the original modification times, and {@code knownFiles} is for the next checkpoint. */
    record Result(RotationListing listing, List<KnownFile> knownFiles) {}

    private KnownFileMatcher(FollowCheckpoint checkpoint, RotationListing listing) {
        this.checkpoint = checkpoint;
        this.listing = listing;
        this.knownFiles = checkpoint.knownFiles();
    }

    /** @throws java.nio.file.NoSuchFileException if a file was renamed or deleted meanwhile */
    static Result matchFiles(FollowCheckpoint checkpoint, RotationListing listing) throws IOException {
        var matcher = new KnownFileMatcher(checkpoint, listing);
        for (FileStatus file : listing.rotated()) {
            matcher.matchByMetadata(file);
        }
        matcher.matchByContent();
        return matcher.createResult();
    }

    private void matchByMetadata(FileStatus file) throws IOException {
        ContentIdentity content = getContent(file);
        if (content == null || content.size() == 0) {
            return;
        }
        contents.put(file, content);
        for (int index = 0; index < knownFiles.size(); index++) {
            KnownFile known = knownFiles.get(index);
            // With an equal time, the checksums are not compared: that would decompress an archive at each rotation.
            if (known.content().hasSameHeadAndSize(content)
                    && !matchedIndexes.contains(index)
                    && (file.modifiedNs() == known.modifiedNs()
                            || (known.isSameFile(file) && known.content().equals(content)))) {
                addMatch(file, index);
                return;
            }
        }
    }

    private void matchByContent() throws IOException {
        List<ContentIdentity> knownContents =
                knownFiles.stream().map(KnownFile::content).toList();
        int firstIndex = 0;
        for (Map.Entry<FileStatus, ContentIdentity> entry : contents.entrySet()) {
            FileStatus file = entry.getKey();
            for (int index = firstIndex; index < knownFiles.size() && !knownIndexes.containsKey(file); index++) {
                ContentIdentity known = knownContents.get(index);
                // logrotate can backdate an archive. That is no new generation, so it need not be decompressed.
                boolean isBackdated = file.modifiedNs() < knownFiles.get(index).modifiedNs();
                if (!matchedIndexes.contains(index)
                        && (isBackdated
                                ? known.hasSameHeadAndSize(entry.getValue())
                                : known.matchesFile(file, entry.getValue()))
                        && Collections.frequency(knownContents, known) == 1
                        && Collections.frequency(contents.values(), entry.getValue()) == 1
                        && (firstIndex > 0 || !canBeLatestGeneration(file))) {
                    addMatch(file, index);
                }
            }
            firstIndex = Math.max(firstIndex, knownIndexes.getOrDefault(file, -1) + 1);
        }
    }

    /** Returns whether {@code file} has the newest name, and the live file shows a rotation that can have made it. */
    private boolean canBeLatestGeneration(FileStatus file) throws IOException {
        Cursor cursor = checkpoint.live();
        FileStatus live = listing.live();
        if (listing.rotated().indexOf(file) < listing.rotated().size() - 1
                || (cursor != null && LogFile.compare(file, cursor.position()) != Match.FULL)) {
            return false;
        } else if (cursor == null
                || live == null
                || live.inode() != cursor.inode()
                || listing.reusesInode(live, cursor)) {
            return true;
        }
        return cursor.position().hasContent()
                ? LogFile.compare(live, cursor.position()) != Match.FULL
                : live.size() == 0 && live.modifiedNs() != cursor.startedNs();
    }

    /** Returns null for an unreadable file, which is an error only if the follower has to read it. */
    private @Nullable ContentIdentity getContent(FileStatus file) {
        for (KnownFile known : knownFiles) {
            if (known.isSameFile(file)
                    && known.modifiedNs() == file.modifiedNs()
                    && (known.content().size() == file.size() || RotationNames.hasGzipExtension(file.path()))) {
                return known.content();
            }
        }
        try (LogFile content = LogFile.open(file)) {
            return ContentIdentity.read(content, file.size());
        } catch (IOException e) {
            return null;
        }
    }

    private void addMatch(FileStatus file, int knownIndex) {
        knownIndexes.put(file, knownIndex);
        matchedIndexes.add(knownIndex);
    }

    private Result createResult() {
        var rotated = new ArrayList<FileStatus>();
        var nextKnownFiles = new ArrayList<KnownFile>();
        for (FileStatus file : listing.rotated()) {
            Integer index = knownIndexes.get(file);
            long originalNs =
                    index == null ? file.modifiedNs() : knownFiles.get(index).originalModifiedNs();
            rotated.add(new FileStatus(file.path(), file.inode(), file.size(), file.createdNs(), originalNs));
            ContentIdentity content = contents.get(file);
            if (content != null) {
                nextKnownFiles.add(
                        new KnownFile(file.inode(), file.createdNs(), file.modifiedNs(), originalNs, content));
            }
        }
        return new Result(
                new RotationListing(listing.live(), rotated, listing.others(), listing.hasBirthTimes()),
                nextKnownFiles);
    }
}
