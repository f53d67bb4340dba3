package io.edgetopk.client.ship;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a regular file. The device number is left out, because it can change at a reboot.
 *
 * @param createdNs the birth time. A JDK or a file system that lacks it reports the modification time or 0.
 */
record FileStatus(Path path, long inode, long size, long createdNs, long modifiedNs) {
    /** Returns null if {@code path} is not a regular file. */
    static @Nullable FileStatus read(Path path) throws IOException {
        Map<String, Object> attributes;
        try {
            attributes = Files.readAttributes(path, "unix:ino,size,creationTime,lastModifiedTime,isRegularFile");
        } catch (NoSuchFileException e) {
            return null;
        }
        if (!Boolean.TRUE.equals(attributes.get("isRegularFile"))) {
            return null;
        }
        return new FileStatus(
                path,
                (Long) Objects.requireNonNull(attributes.get("ino")),
                (Long) Objects.requireNonNull(attributes.get("size")),
                ((FileTime) Objects.requireNonNull(attributes.get("creationTime"))).to(TimeUnit.NANOSECONDS),
                ((FileTime) Objects.requireNonNull(attributes.get("lastModifiedTime"))).to(TimeUnit.NANOSECONDS));
    }

    /** Returns whether the path still names this inode. */
    boolean isCurrent() throws IOException {
        FileStatus current = read(path);
        return current != null && current.inode == inode;
    }
}
