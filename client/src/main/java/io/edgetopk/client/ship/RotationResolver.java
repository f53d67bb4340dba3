package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileCursor.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes the cursors of a followed log for the present state of its directory. Every rotated file gets one, except a
 * copy that awaits the truncation of the live file. It changes nothing, and runs alike at the start and after a rotation.
 */
final class RotationResolver {
    /** Two months of daily rotations can be restored after their deletion was seen. Each cursor takes 2 KiB. */
    private static final int MAX_MISSING_CURSOR_COUNT = 64;

    /**
     * One cursor of the result.
     *
     * @param file where the content is, or null if it is not in the directory
     * @param previousIndex the index of the cursor that this one continues, or -1
     */
    record Entry(FileCursor cursor, @Nullable FileStatus file, int previousIndex) {}

    private final List<FileCursor> cursors;
    private final RotationListing listing;
    private final CursorMatcher matcher;

    private RotationResolver(List<FileCursor> cursors, RotationListing listing, CursorMatcher matcher) {
        this.cursors = cursors;
        this.listing = listing;
        this.matcher = matcher;
    }

    /**
     * Returns the missing generations, the rotated ones from oldest to newest, and the live one.
     *
     * @param saved null on the first run, which excludes the files that have been rotated already
     * @param openSizes the content size for the index of each cursor whose file is open and intact
     * @throws java.nio.file.NoSuchFileException if a file was renamed or deleted meanwhile
     */
    static List<Entry> resolve(@Nullable List<FileCursor> saved, RotationListing listing, Map<Integer, Long> openSizes)
            throws IOException {
        List<FileCursor> cursors = saved == null ? List.of() : saved;
        var matcher = new CursorMatcher(cursors, listing, openSizes);
        matcher.matchFiles();
        return new RotationResolver(cursors, listing, matcher).createEntries(saved == null);
    }

    private List<Entry> createEntries(boolean isFirstRun) throws IOException {
        var indexes = new HashMap<FileStatus, Integer>();
        for (int index = 0; index < cursors.size(); index++) {
            indexes.put(matcher.getMatch(index), index);
        }
        var entries = new ArrayList<Entry>();
        boolean hasNewFile = false;
        for (FileStatus file : listing.rotated()) {
            Integer index = indexes.get(file);
            if (index != null) {
                entries.add(continueCursor(index, file));
            } else if (!matcher.isCopyOfLiveFile(file)) {
                boolean isExcluded = file.size() > 0 && (isFirstRun || matcher.precedesKnownGenerations(file));
                entries.add(
                        isExcluded ? new Entry(excludeFile(file), file, -1) : createUnreadEntry(Kind.ROTATED, file));
                hasNewFile |= !isExcluded && file.size() > 0;
            }
        }
        for (FileStatus file : listing.others()) {
            Integer index = indexes.get(file);
            if (index != null) {
                entries.add(continueCursor(index, file));
            }
        }
        FileStatus live = listing.live();
        if (live != null) {
            Integer index = indexes.get(live);
            entries.add(index == null ? createUnreadEntry(Kind.LIVE, live) : continueCursor(index, live));
        }
        entries.addAll(0, listMissingEntries(entries, hasNewFile));
        return entries;
    }

    private List<Entry> listMissingEntries(List<Entry> presentEntries, boolean hasNewFile) {
        var isPresent = new boolean[cursors.size()];
        presentEntries.stream()
                .filter(entry -> entry.previousIndex() >= 0)
                .forEach(entry -> isPresent[entry.previousIndex()] = true);
        var entries = new ArrayList<Entry>();
        for (int index = cursors.size() - 1; index >= 0; index--) {
            FileCursor cursor = cursors.get(index);
            // An unread file has no fingerprint, so any new file can be its archive.
            boolean isReadable = matcher.isOpenAndRotated(index) && !(cursor.isUnread() && hasNewFile);
            boolean isRestorable = cursor.position().hasContent()
                    && cursor.kind() != Kind.EXCLUDED
                    && matcher.getMatch(index) == null
                    && entries.size() < MAX_MISSING_CURSOR_COUNT;
            if (!isPresent[index] && (isReadable || isRestorable)) {
                entries.add(0, new Entry(cursor.withKind(Kind.MISSING), null, index));
            }
        }
        return entries;
    }

    private Entry continueCursor(int index, FileStatus file) throws IOException {
        FileCursor cursor = cursors.get(index);
        Kind kind =
                file.equals(listing.live()) ? Kind.LIVE : cursor.kind() == Kind.EXCLUDED ? Kind.EXCLUDED : Kind.ROTATED;
        ReadPosition position =
                cursor.kind() == Kind.EXCLUDED && kind == Kind.LIVE ? ReadPosition.START : cursor.position();
        if (cursor.hasMetadataOf(file) || cursor.isComplete() || kind == Kind.EXCLUDED) {
            return new Entry(
                    FileCursor.create(kind, file, cursor.contentSize(), cursor.isComplete(), position), file, index);
        }
        try (LogFile content = LogFile.open(file)) {
            if (matcher.isMatchShorter(index) && (cursor.kind() == Kind.LIVE || matcher.isOpenAndRotated(index))) {
                return new Entry(FileCursor.createAtEnd(kind, file, content), file, -1);
            }
            long knownSize = matcher.getContentSize(index);
            boolean isArchiveOfKnownSize = content.isGzipOfSize(knownSize);
            long size =
                    isArchiveOfKnownSize ? knownSize : content.isCompressed() ? FileCursor.UNKNOWN_SIZE : file.size();
            boolean isComplete = isArchiveOfKnownSize && position.offset() >= size;
            return new Entry(FileCursor.create(kind, file, size, isComplete, position), file, index);
        }
    }

    private FileCursor excludeFile(FileStatus file) throws IOException {
        if (matcher.readHead(file).isEmpty()) {
            return FileCursor.createUnreadable(file);
        }
        try (LogFile content = LogFile.open(file)) {
            return FileCursor.createAtEnd(Kind.EXCLUDED, file, content);
        }
    }

    private static Entry createUnreadEntry(Kind kind, FileStatus file) {
        long contentSize = file.size() == 0 ? 0 : FileCursor.UNKNOWN_SIZE;
        return new Entry(FileCursor.create(kind, file, contentSize, false, ReadPosition.START), file, -1);
    }
}
