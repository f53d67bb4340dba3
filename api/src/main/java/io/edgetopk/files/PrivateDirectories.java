package io.edgetopk.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Keeps other users out of directories with keys or log lines, which can be client addresses. Not a part of the client API. */
public final class PrivateDirectories {
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");
    private static final System.Logger LOG = System.getLogger(PrivateDirectories.class.getName());

    private PrivateDirectories() {}

    /**
     * Creates {@code directory} with mode 0700, or gives it that mode if every user can enter it. Access for a group alone
     * is kept, because an operator has granted it. A directory that others use too, such as {@code /tmp}, only causes a
     * warning.
     */
    public static void createOrRestrict(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Directories.createIfAbsent(
                    Objects.requireNonNull(directory.toAbsolutePath().getParent()));
            Directories.createIfAbsent(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        }
        PosixFileAttributes attributes = Files.readAttributes(directory, PosixFileAttributes.class);
        if (!attributes.permissions().contains(PosixFilePermission.OTHERS_EXECUTE)) {
            return;
        }
        try {
            checkNotShared(directory, attributes.owner());
            Files.setPosixFilePermissions(directory, OWNER_ONLY);
        } catch (IOException e) {
            LOG.log(
                    System.Logger.Level.WARNING,
                    "Every user can enter directory " + directory + ", and its mode cannot be changed: "
                            + e.getMessage());
        }
    }

    private static void checkNotShared(Path directory, UserPrincipal owner) throws IOException {
        int stickyBit = 01000;
        if (((int) Files.getAttribute(directory, "unix:mode") & stickyBit) != 0) {
            throw new IOException("its sticky bit shows that it is shared");
        }
        try (Stream<Path> entries = Files.list(directory)) {
            for (Path entry : entries.toList()) {
                if (!entry.endsWith("lost+found")
                        && !Files.getOwner(entry, LinkOption.NOFOLLOW_LINKS).equals(owner)) {
                    throw new IOException(entry + " belongs to another user");
                }
            }
        }
    }
}
