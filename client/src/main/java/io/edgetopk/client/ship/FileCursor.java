package io.edgetopk.client.ship;

import java.io.IOException;

/**
 * The saved state of one generation of a log: how far it has been read, and the metadata of the file that last held it.
 *
 * @param contentSize the decompressed size, or {@link #UNKNOWN_SIZE}
 * @param isComplete whether the content is final and has nothing to ship. {@code position} need not be at its end then.
 */
record FileCursor(
        Kind kind,
        long inode,
        long createdNs,
        long modifiedNs,
        long fileSize,
        long contentSize,
        boolean isComplete,
        ReadPosition position) {
    static final long UNKNOWN_SIZE = Long.MAX_VALUE;

    enum Kind {
        /** The file is at the followed path. */
        LIVE,
        /** The file is under another name, or is shipped without following. */
        ROTATED,
        /** The file was not rotated from the path while it was followed. {@code position} only identifies it. */
        EXCLUDED,
        /** No file in the directory has the content. The cursor remains for an open descriptor or a later restore. */
        MISSING
    }

    static FileCursor create(Kind kind, FileStatus file, long contentSize, boolean isComplete, ReadPosition position) {
        return new FileCursor(
                kind,
                file.inode(),
                file.createdNs(),
                file.modifiedNs(),
                file.size(),
                contentSize,
                isComplete,
                position);
    }

    /** Returns a cursor that identifies the present content of {@code file}, and leaves none of it to read. */
    static FileCursor createAtEnd(Kind kind, FileStatus file, LogFile content) throws IOException {
        return content.isCompressed()
                ? create(kind, file, content.readTrailerSize(), true, content.readPosition(LogFile.SAMPLE_SIZE))
                : create(kind, file, file.size(), false, content.readPosition(file.size()));
    }

    static FileCursor createUnreadable(FileStatus file) {
        return create(Kind.EXCLUDED, file, UNKNOWN_SIZE, true, ReadPosition.START);
    }

    FileCursor withKind(Kind newKind) {
        return new FileCursor(newKind, inode, createdNs, modifiedNs, fileSize, contentSize, isComplete, position);
    }

    FileCursor withPosition(ReadPosition newPosition) {
        return new FileCursor(kind, inode, createdNs, modifiedNs, fileSize, contentSize, isComplete, newPosition);
    }

    /** Returns whether the cursor stands for a file of which nothing has been read, and so has no fingerprint. */
    boolean isUnread() {
        return !position.hasContent() && !isComplete;
    }

    boolean hasRemainingContent() {
        return !isComplete && kind != Kind.EXCLUDED && kind != Kind.MISSING && position.offset() < contentSize;
    }

    boolean hasSameInode(FileCursor other) {
        return inode == other.inode && createdNs == other.createdNs;
    }

    boolean hasMetadataOf(FileStatus file) {
        return inode == file.inode()
                && createdNs == file.createdNs()
                && modifiedNs == file.modifiedNs()
                && fileSize == file.size();
    }
}
