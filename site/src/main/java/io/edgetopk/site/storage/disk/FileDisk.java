package io.edgetopk.site.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.edgetopk.files.Directories;
import io.edgetopk.files.PrivateDirectories;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** A directory of the file system, locked against other processes. Interrupting a thread closes the file it uses. */
public final class FileDisk implements Disk {
    private static final String LOCK_FILE_NAME = "lock";
    /** The JDK copies each transfer through a per-thread native buffer of the transfer's size. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    private final Path directory;
    private final FileChannel lockChannel;

    private FileDisk(Path directory, FileChannel lockChannel) {
        this.directory = directory;
        this.lockChannel = lockChannel;
    }

    /**
     * Creates the directory if it is missing, makes it private, and locks it until {@link #close()}.
     *
     * @throws IOException if the directory is locked or not writable
     */
    public static FileDisk open(Path directory) throws IOException {
        createDirectoriesAndSync(directory.toAbsolutePath());
        PrivateDirectories.createOrRestrict(directory);
        return openExisting(directory);
    }

    /** Locks {@code directory} without changing its mode, for a command whose argument may be any directory. */
    public static FileDisk openExisting(Path directory) throws IOException {
        FileChannel lockChannel = FileChannel.open(directory.resolve(LOCK_FILE_NAME), CREATE, WRITE);
        try {
            if (lockChannel.tryLock() == null) {
                throw new IOException("data directory " + directory + " is locked by another process");
            }
        } catch (OverlappingFileLockException e) {
            // Closing this channel would release the POSIX lock that this process holds through another one.
            throw new IOException("data directory " + directory + " is locked by another store in this process", e);
        } catch (IOException e) {
            lockChannel.close();
            throw e;
        }
        return new FileDisk(directory, lockChannel);
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> path.getFileName().toString())
                    .filter(name -> !name.equals(LOCK_FILE_NAME))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public DiskFile createFile(String name) throws IOException {
        return new ChannelFile(name, FileChannel.open(directory.resolve(name), CREATE, TRUNCATE_EXISTING, READ, WRITE));
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        return new ChannelFile(name, FileChannel.open(directory.resolve(name), READ, WRITE));
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        Files.move(directory.resolve(sourceName), directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        syncDirectory(directory);
    }

    private static void syncDirectory(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }

    @Override
    public long getUsableBytes() {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    private static void createDirectoriesAndSync(Path path) throws IOException {
        Path parent = path.getParent();
        if (parent == null || Files.isDirectory(path)) {
            return;
        }
        if (Files.exists(path)) {
            throw new IOException("data directory path " + path + " is not a directory");
        }
        createDirectoriesAndSync(parent);
        Directories.createIfAbsent(path);
        syncDirectory(parent);
    }

    private record ChannelFile(String name, FileChannel channel) implements DiskFile {
        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            for (int done = 0; done < length; ) {
                int count = channel.read(wrapTransfer(target, offset + done, length - done), position + done);
                if (count < 0) {
                    throw new EOFException("file " + name + " ends before position=" + (position + length));
                }
                done += count;
            }
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            for (int done = 0; done < length; ) {
                done += channel.write(wrapTransfer(source, offset + done, length - done), position + done);
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }

        private static ByteBuffer wrapTransfer(byte[] bytes, int offset, int length) {
            return ByteBuffer.wrap(bytes, offset, Math.min(length, MAX_TRANSFER_BYTES));
        }
    }
}
