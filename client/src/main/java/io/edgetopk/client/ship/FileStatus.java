package io.edgetopk.client.ship;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a regular file. The device number is left out, because it can change at a reboot.
 *
 * @param createdNs the birth time. It is 0 if the JDK or the file system lacks it.
 */
record FileStatus(Path path, long inode, long size, long createdNs, long modifiedNs) {
    static final long NO_INODE = -1;
    static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);

    /** How much a modification time can be behind {@link #readClockNs}, on a local file system. */
    static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Returns null if {@code path} is not a regular file. */
    static @Nullable FileStatus read(Path path, LinkOption... options) throws IOException {
        Map<String, Object> attributes;
        try {
            attributes =
                    Files.readAttributes(path, "unix:ino,size,creationTime,lastModifiedTime,isRegularFile", options);
        } catch (NoSuchFileException e) {
            return null;
        }
        if (!Boolean.TRUE.equals(attributes.get("isRegularFile"))) {
            return null;
        }
        var status = new FileStatus(
                path,
                (Long) Objects.requireNonNull(attributes.get("ino")),
                (Long) Objects.requireNonNull(attributes.get("size")),
                ((FileTime) Objects.requireNonNull(attributes.get("creationTime"))).to(TimeUnit.NANOSECONDS),
                ((FileTime) Objects.requireNonNull(attributes.get("lastModifiedTime"))).to(TimeUnit.NANOSECONDS));
        return status.createdNs != status.modifiedNs || reportsBirthTimes(path.resolveSibling(""))
                ? status
                : status.withoutBirthTime();
    }

    /** Like {@link #read}, with the path that has no symbolic link. */
    static @Nullable FileStatus readReal(Path path) throws IOException {
        try {
            return read(path.toRealPath());
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    /** Returns the time on the scale of {@link #modifiedNs}. */
    static long readClockNs() {
        return TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() + 1);
    }

    Path getDirectory() {
        return Objects.requireNonNull(path.getParent());
    }

    boolean isSameFile(@Nullable FileStatus other) {
        return other != null
                && inode == other.inode
                && (createdNs == other.createdNs || !hasBirthTime() || !other.hasBirthTime());
    }

    boolean hasBirthTime() {
        return createdNs != 0;
    }

    /** Returns whether the file has at most been renamed. */
    boolean isUnchanged(FileStatus other) {
        return isSameFile(other) && size == other.size && modifiedNs == other.modifiedNs;
    }

    /** Returns whether this file can have inherited the modification time of {@code original}. bzip2 keeps whole seconds. */
    boolean hasTimeOf(FileStatus original) {
        return modifiedNs == original.modifiedNs || modifiedNs == original.modifiedNs / SECOND_NS * SECOND_NS;
    }

    /** Returns a status from which every file differs, so that the next scan reads the file. */
    FileStatus withUnknownSize() {
        return new FileStatus(path, inode, -1, createdNs, modifiedNs);
    }

    FileStatus withoutBirthTime() {
        return new FileStatus(path, inode, size, 0, modifiedNs);
    }

    FileStatus withoutInode() {
        return new FileStatus(path, NO_INODE, size, createdNs, modifiedNs);
    }

    /** A JDK without birth times reports the modification time instead, which a new file has too, but hardly its directory. */
    private static boolean reportsBirthTimes(Path directory) throws IOException {
        try {
            BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
            return !attributes.creationTime().equals(attributes.lastModifiedTime());
        } catch (NoSuchFileException e) {
            return false;
        }
    }
}
