package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes the cursors of a followed log for the present state of its directory. Every rotated file gets one, except a
 * copy of another file. It changes nothing, and runs alike at the start and after a rotation.
 */
final class RotationResolver {
    /** A year of daily rotations can be restored after their deletion was seen. Each cursor takes 2 KiB. */
    private static final int MAX_MISSING_CURSOR_COUNT = 400;

    /** zstd decodes whole blocks, of up to 128 KiB. A larger archive without content is read, and reported as corrupt. */
    private static final long MAX_UNDECODABLE_SIZE = 1 << 18;

    /**
     * One cursor of the result.
     *
     * @param file where the content is, or null if it is not in the directory
     * @param previousIndex the index of the cursor that this one continues, or -1
     */
    record Entry(FileCursor cursor, @Nullable FileStatus file, int previousIndex) {}

    /**
     * The result of a resolution.
     *
     * @param entries the missing generations, the rotated ones from oldest to newest, and the live one
     * @param ambiguity if not null, the reason why {@code entries} must not be used
     */
    record Resolution(List<Entry> entries, @Nullable String ambiguity) {}

    private final List<FileCursor> cursors;
    private final RotationListing listing;
    private final CursorMatcher matcher;
    private final CopyDetector copyDetector;

    private RotationResolver(
            List<FileCursor> cursors, RotationListing listing, CursorMatcher matcher, CopyDetector copyDetector) {
        this.copyDetector = copyDetector;
        this.cursors = cursors;
        this.listing = listing;
        this.matcher = matcher;
    }

    /**
     * Assigns the files of {@code listing} to generations.
     *
     * @param saved null on the first run, which excludes the files that have been rotated already
     * @param saveTimeNs if {@code saved} is empty, the time since which the dated files behind a link are new
     * @param openSizes the content size for the index of each cursor whose file is open and intact
     * @throws java.nio.file.NoSuchFileException if a file was renamed or deleted meanwhile
     */
    static Resolution resolve(
            @Nullable List<FileCursor> saved,
            long saveTimeNs,
            RotationListing listing,
            Map<Integer, Long> openSizes,
            LogFormat format)
            throws IOException {
        List<FileCursor> cursors = saved == null ? List.of() : saved;
        var matcher = new CursorMatcher(cursors, saveTimeNs, listing, openSizes);
        matcher.matchFiles();
        var copyDetector = new CopyDetector(cursors, listing, matcher, format);
        if (saved != null) {
            copyDetector.detectCopies();
        }
        matcher.matchUnreadFiles(copyDetector::isCopy);
        String archiveError = UnsupportedArchives.findError(cursors, listing, matcher, format);
        List<Entry> entries =
                new RotationResolver(cursors, listing, matcher, copyDetector).createEntries(saved == null);
        return new Resolution(entries, archiveError != null ? archiveError : copyDetector.getAmbiguity());
    }

    private List<Entry> createEntries(boolean isFirstRun) throws IOException {
        var entries = new ArrayList<Entry>();
        boolean hasNewFile = false;
        for (FileStatus file : listing.rotated()) {
            int index = matcher.getIndex(file);
            if (index >= 0) {
                entries.add(continueCursor(index, file));
                hasNewFile |= cursors.get(index).isUnread()
                        && !cursors.get(index).hasMetadataOf(file)
                        && RotationNames.hasArchiveExtension(file.path());
            } else if (!copyDetector.isCopy(file) && !matcher.isCopyOfLiveFile(file)) {
                boolean isExcluded = file.size() > 0
                        && (isFirstRun || matcher.isOldGeneration(file) || copyDetector.detectEditedGeneration(file));
                if (!isExcluded && matcher.isOverwrittenOriginal(file)) {
                    continue;
                }
                entries.add(
                        isExcluded ? new Entry(excludeFile(file), file, -1) : createUnreadEntry(Kind.ROTATED, file));
                hasNewFile |= !isExcluded && file.size() > 0;
            }
        }
        Set<FileStatus> unsupportedArchives = Set.copyOf(listing.unsupportedArchives());
        for (FileStatus file : listing.others()) {
            int index = matcher.getIndex(file);
            if (unsupportedArchives.contains(file)
                    && (index < 0
                            || !cursors.get(index)
                                    .position()
                                    .hasContent())) { // Its cursor shows later that it is not new.
                entries.add(0, new Entry(FileCursor.createUnreadable(file), file, index));
            } else if (index >= 0) {
                entries.add(continueCursor(index, file));
            }
        }
        FileStatus live = listing.live();
        if (live != null) {
            int index = matcher.getIndex(live);
            entries.add(index < 0 ? createUnreadEntry(Kind.LIVE, live) : continueCursor(index, live));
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
        int missingCount = 0;
        for (int index = cursors.size() - 1; index >= 0; index--) {
            FileCursor cursor = cursors.get(index);
            // An unread file has no fingerprint, so any new file can be its archive.
            boolean isReadable = matcher.isOpenAndRotated(index) && !(cursor.isUnread() && hasNewFile);
            boolean isRestorable = cursor.position().hasContent()
                    && cursor.kind() != Kind.EXCLUDED
                    && matcher.getMatch(index) == null
                    && missingCount < MAX_MISSING_CURSOR_COUNT;
            if (!isPresent[index] && (isReadable || isRestorable)) {
                entries.add(0, new Entry(cursor.withKind(Kind.MISSING), null, index));
                missingCount++;
            } else if (listing.live() == null && cursor.kind() == Kind.EXCLUDED && matcher.getMatch(index) == null) {
                // The path can be a link, and the directory of its target is not listed while it is absent.
                entries.add(0, new Entry(cursor, null, index));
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
        if (cursor.hasMetadataOf(file) || (cursor.isComplete() && !matcher.isMoved(index)) || kind == Kind.EXCLUDED) {
            return new Entry(
                    FileCursor.create(kind, file, cursor.contentSize(), cursor.isComplete(), position), file, index);
        }
        try (LogFile content = LogFile.open(file)) {
            if (matcher.isMatchShorter(index) && (cursor.kind() == Kind.LIVE || matcher.isOpenAndRotated(index))) {
                FileCursor copy = FileCursor.createAtEnd(kind, file, content);
                return new Entry(copy.withPosition(copy.position().addLines(0, position.header())), file, -1);
            }
            if (cursor.isUnread() && isEmpty(file)) {
                return new Entry(FileCursor.create(kind, file, 0, false, position), file, index);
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

    /** An archive that has no decodable content yet must not be opened: it can become a copy before it is read. */
    private boolean isEmpty(FileStatus file) throws IOException {
        return file.size() == 0
                || (file.size() < MAX_UNDECODABLE_SIZE
                        && RotationNames.hasArchiveExtension(file.path())
                        && Files.isReadable(file.path())
                        && matcher.readHead(file).isEmpty());
    }

    private Entry createUnreadEntry(Kind kind, FileStatus file) throws IOException {
        long contentSize = isEmpty(file) ? 0 : FileCursor.UNKNOWN_SIZE;
        return new Entry(FileCursor.create(kind, file, contentSize, false, ReadPosition.START), file, -1);
    }
}
