package io.edgetopk.simulator.disk;

import io.edgetopk.site.storage.Disk;
import io.edgetopk.site.storage.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory directory that keeps only what {@link Disk} promises. Not thread-safe.
 *
 * <p>A crash is a copy: the next process gets {@link #copy()} or {@link #copyAfterPowerLoss()}, and whatever the dead
 * process still does goes to the original.
 */
public final class SimulatedDisk implements Disk {
    private static final long CAPACITY_BYTES = 1L << 40;

    /** An atomic change of the directory: a creation, a deletion or, with both names, a rename. */
    private record DirectoryChange(
            @Nullable String oldName, @Nullable String newName, Inode inode) {
        void applyTo(SortedMap<String, Inode> directory) {
            if (oldName != null) {
                directory.remove(oldName, inode);
            }
            if (newName != null) {
                directory.put(newName, inode);
            }
        }
    }

    private final RandomGenerator random;
    private final SortedMap<String, Inode> files = new TreeMap<>();
    private final SortedMap<String, Inode> durableFiles = new TreeMap<>();
    private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
    private boolean full;
    private long operationsUntilTrigger = -1;
    private Runnable trigger = () -> {};

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /** Runs {@code action} once, after {@code operationCount} further changes or syncs and just before the next. */
    public void setTrigger(long operationCount, Runnable action) {
        operationsUntilTrigger = operationCount;
        trigger = action;
    }

    /** While the disk is full, no file can be created or grow by a whole write. */
    public void setFull(boolean full) {
        this.full = full;
    }

    public boolean isFull() {
        return full;
    }

    /** Returns the disk as a process finds it after its predecessor was killed: unsynced changes are still pending. */
    public SimulatedDisk copy() {
        var inodes = new IdentityHashMap<Inode, Inode>();
        UnaryOperator<Inode> copier = inode -> inodes.computeIfAbsent(inode, Inode::copy);
        var disk = new SimulatedDisk(random);
        disk.full = full;
        files.forEach((name, inode) -> disk.files.put(name, copier.apply(inode)));
        durableFiles.forEach((name, inode) -> disk.durableFiles.put(name, copier.apply(inode)));
        unsyncedChanges.forEach(change -> disk.unsyncedChanges.add(
                new DirectoryChange(change.oldName(), change.newName(), copier.apply(change.inode()))));
        return disk;
    }

    /** Returns the disk after a power loss, which keeps a random subset of the unsynced changes. */
    public SimulatedDisk copyAfterPowerLoss() {
        var disk = new SimulatedDisk(random);
        disk.full = full;
        disk.files.putAll(durableFiles);
        unsyncedChanges.stream().filter(change -> random.nextBoolean()).forEach(change -> change.applyTo(disk.files));
        disk.files.replaceAll((name, inode) -> inode.copyAfterPowerLoss(random));
        disk.durableFiles.putAll(disk.files);
        return disk;
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public DiskFile createFile(String name) throws IOException {
        countOperation();
        Inode inode = files.get(name);
        if (inode != null) {
            inode.truncate(0);
        } else if (full) {
            throw createFullException();
        } else {
            inode = new Inode();
            changeDirectory(new DirectoryChange(null, name, inode));
        }
        return new OpenFile(inode);
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        return new OpenFile(findInode(name));
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        countOperation();
        changeDirectory(new DirectoryChange(sourceName, targetName, findInode(sourceName)));
    }

    @Override
    public void deleteFile(String name) {
        countOperation();
        Inode inode = files.get(name);
        if (inode != null) {
            changeDirectory(new DirectoryChange(name, null, inode));
        }
    }

    @Override
    public void syncDirectory() {
        countOperation();
        unsyncedChanges.forEach(change -> change.applyTo(durableFiles));
        unsyncedChanges.clear();
    }

    @Override
    public long getUsableBytes() {
        return full ? 0 : CAPACITY_BYTES;
    }

    @Override
    public void close() {}

    private Inode findInode(String name) throws NoSuchFileException {
        Inode inode = files.get(name);
        if (inode == null) {
            throw new NoSuchFileException(name);
        }
        return inode;
    }

    private void changeDirectory(DirectoryChange change) {
        change.applyTo(files);
        unsyncedChanges.add(change);
    }

    private void countOperation() {
        if (operationsUntilTrigger-- == 0) {
            trigger.run();
        }
    }

    private static IOException createFullException() {
        return new IOException("No space left on device");
    }

    private final class OpenFile implements DiskFile {
        private final Inode inode;
        private boolean closed;

        OpenFile(Inode inode) {
            this.inode = inode;
        }

        @Override
        public long getSize() {
            return getInode().getSize();
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            if (position + length > getSize()) {
                throw new EOFException("position=" + position + " + length=" + length + " exceeds size=" + getSize());
            }
            inode.read(Math.toIntExact(position), target, offset, length);
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            countOperation();
            if (full && length > 0 && position + length > getSize()) {
                inode.write(Math.toIntExact(position), source, offset, random.nextInt(length));
                throw createFullException();
            }
            getInode().write(Math.toIntExact(position), source, offset, length);
        }

        @Override
        public void truncate(long size) {
            countOperation();
            getInode().truncate(Math.toIntExact(size));
        }

        @Override
        public void sync() {
            countOperation();
            getInode().sync();
        }

        @Override
        public void close() {
            closed = true;
        }

        private Inode getInode() {
            if (closed) {
                throw new IllegalStateException("the file is closed");
            }
            return inode;
        }
    }
}
