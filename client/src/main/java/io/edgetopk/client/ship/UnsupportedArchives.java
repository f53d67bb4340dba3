package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.records.LogFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the archives, such as those of xz, that can hold unshipped lines. Their content is unknown, so each new one must be
 * explained by a generation that has left its rotated name, and is open or was read to its end.
 */
final class UnsupportedArchives {
    /** The size of an archive of no bytes, by extension. Any content makes it larger. */
    private static final Map<String, Long> EMPTY_SIZES = Map.of(".xz", 32L, ".bz2", 14L);

    private UnsupportedArchives() {}

    /** Returns why following cannot continue, or null. */
    static @Nullable String findError(
            List<FileCursor> cursors, RotationListing listing, CursorMatcher matcher, LogFormat format) {
        List<FileStatus> archives = new ArrayList<>(listing.unsupportedArchives());
        archives.removeIf(archive -> matcher.getIndex(archive) >= 0);
        archives.sort(Comparator.comparingLong(FileStatus::modifiedNs));
        // Without a live cursor, any number of generations can have followed the last known one.
        long unshippedSinceNs = cursors.stream().anyMatch(cursor -> cursor.kind() == Kind.LIVE)
                ? Long.MAX_VALUE
                : cursors.stream().mapToLong(FileCursor::modifiedNs).max().orElse(Long.MAX_VALUE);
        for (int index = 0; index < cursors.size() && !archives.isEmpty(); index++) {
            FileCursor cursor = cursors.get(index);
            FileStatus match = matcher.getMatch(index);
            boolean isLive = cursor.kind() == Kind.LIVE;
            if (isLive
                    ? matcher.canHaveNewGenerations() || canBeRepeated(cursor, match, format)
                    : match == null && cursor.hasRemainingContent()) {
                unshippedSinceNs = Math.min(unshippedSinceNs, cursor.modifiedNs());
            }
            boolean isShipped = match == null
                    ? (matcher.isOpenAndRotated(index) && !hasKnownArchive(cursor, cursors))
                            || (cursor.kind() == Kind.ROTATED && !cursor.hasRemainingContent())
                    : cursor.kind() != Kind.EXCLUDED && listing.others().contains(match);
            boolean wasAtEnd = (isLive || match == null) && cursor.position().offset() >= cursor.fileSize();
            archives.stream()
                    .filter(archive -> isShipped
                            ? archive.modifiedNs() >= cursor.modifiedNs()
                            : wasAtEnd && archive.modifiedNs() == cursor.modifiedNs())
                    .findFirst()
                    .ifPresent(archives::remove);
        }
        long minModifiedNs = unshippedSinceNs;
        archives.removeIf(archive -> archive.modifiedNs() < minModifiedNs || isEmpty(archive));
        return archives.isEmpty()
                ? null
                : archives.stream().map(FileStatus::path).toList()
                        + " can have unshipped lines, and only gzip and zstd can be read. Decompress each in place, or move"
                        + " it out of the directory to continue without its lines, and start again";
    }

    private static boolean isEmpty(FileStatus archive) {
        return EMPTY_SIZES.entrySet().stream()
                .anyMatch(entry ->
                        archive.path().toString().endsWith(entry.getKey()) && archive.size() == entry.getValue());
    }

    /** Returns whether {@code live} can be a new generation with the cursor's fingerprint, such as a header. */
    private static boolean canBeRepeated(FileCursor cursor, @Nullable FileStatus live, LogFormat format) {
        ReadPosition position = cursor.position();
        return live != null
                && !cursor.hasMetadataOf(live)
                && position.offset() < ReadPosition.FINGERPRINT_LENGTH
                && !ContentSample.parse(position.head(), format).isDistinctive();
    }

    /** A deleted file stays open for late writes, but explains only one archive, which then has a cursor. */
    private static boolean hasKnownArchive(FileCursor cursor, List<FileCursor> cursors) {
        return cursor.kind() == Kind.MISSING
                && cursors.stream()
                        .anyMatch(other -> other.kind() == Kind.EXCLUDED
                                && !other.position().hasContent()
                                && other.modifiedNs() >= cursor.modifiedNs());
    }
}
