package io.edgetopk.simulator.disk;

import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A disk in memory with injectable faults, as one process sees it.
 *
 * <p>{@link #killProcess()} and {@link #losePower} return the disk of the next process. Every later operation on this
 * one throws {@link CrashException}.
 */
public final class MemoryDisk implements Disk {
    /** The process that uses the disk has crashed. */
    public static final class CrashException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        CrashException() {
            super("simulated crash");
        }
    }

    private final Map<String, MemoryFile> files = new TreeMap<>();
    private final Map<String, MemoryFile> syncedFiles = new TreeMap<>();
    private final List<Consumer<Map<String, MemoryFile>>> unsyncedChanges = new ArrayList<>();
    private long capacityBytes = Long.MAX_VALUE;
    private long operationsUntilCrash = Long.MAX_VALUE;
    private boolean crashesInSync;
    private boolean syncFailing;
    private boolean isCopyOnWrite;
    private boolean isCapacityHidden;
    private int openFileCount;

    /** Ends the process. Unsynced changes stay visible, and stay unsynced. */
    public synchronized MemoryDisk killProcess() {
        MemoryDisk next = createSuccessor();
        next.files.putAll(files);
        next.syncedFiles.putAll(syncedFiles);
        next.unsyncedChanges.addAll(unsyncedChanges);
        return next;
    }

    /** Ends the process, and keeps an arbitrary subset of the unsynced directory changes and sectors. */
    public synchronized MemoryDisk losePower(RandomGenerator random) {
        return fillAfterPowerLoss(createSuccessor(), random);
    }

    /** Returns what a power loss could leave now. This disk stays usable. */
    public synchronized MemoryDisk copyAfterPowerLoss(RandomGenerator random) {
        return fillAfterPowerLoss(new MemoryDisk(), random);
    }

    private MemoryDisk fillAfterPowerLoss(MemoryDisk next, RandomGenerator random) {
        next.files.putAll(syncedFiles);
        unsyncedChanges.stream().filter(change -> random.nextBoolean()).forEach(change -> change.accept(next.files));
        IdentityHashMap<MemoryFile, MemoryFile> recoveredFiles = new IdentityHashMap<>();
        next.files.replaceAll((name, file) -> recoveredFiles.computeIfAbsent(file, unused -> file.losePower(random)));
        next.syncedFiles.putAll(next.files);
        return next;
    }

    /** Returns a backup of the visible content. This disk stays usable. */
    public synchronized MemoryDisk copy() {
        var copy = new MemoryDisk();
        files.forEach((name, file) -> copy.files.put(name, file.copy()));
        copy.syncedFiles.putAll(copy.files);
        return copy;
    }

    /** Lets {@code operationCount} more operations succeed, and crashes in the next. */
    public synchronized void crashAfterOperations(long operationCount) {
        operationsUntilCrash = Math.min(operationsUntilCrash, operationCount);
    }

    /** Crashes in the next sync, before it has saved anything. */
    public synchronized void crashInNextSync() {
        crashesInSync = true;
    }

    /** Limits the sum of the file sizes. A write past it stores what fits, and throws. */
    public synchronized void setCapacityBytes(long bytes) {
        capacityBytes = bytes;
    }

    /** Makes a write in place need as much free space as it has bytes. */
    public synchronized void enableCopyOnWrite() {
        isCopyOnWrite = true;
    }

    /** Makes the capacity a quota, which {@link #getUsableBytes} does not show. */
    public synchronized void hideCapacity() {
        isCapacityHidden = true;
    }

    /** The writes of a file whose sync fails stay visible, and become durable only if they are repeated. */
    public synchronized void setSyncFailing(boolean failing) {
        syncFailing = failing;
    }

    public synchronized long getUsedBytes() {
        return files.values().stream().mapToLong(MemoryFile::getSize).sum();
    }

    public synchronized int getOpenFileCount() {
        return openFileCount;
    }

    @Override
    public synchronized List<String> listFiles() {
        countOperation();
        return List.copyOf(files.keySet());
    }

    @Override
    public synchronized DiskFile createFile(String name) throws IOException {
        countOperation();
        if (!files.containsKey(name)) {
            var file = new MemoryFile();
            changeDirectory(directory -> directory.put(name, file));
        }
        getFile(name).truncate(0);
        return new Handle(getFile(name));
    }

    @Override
    public synchronized DiskFile openFile(String name) throws IOException {
        countOperation();
        return new Handle(getFile(name));
    }

    @Override
    public synchronized void renameFile(String sourceName, String targetName) throws IOException {
        countOperation();
        MemoryFile file = getFile(sourceName);
        changeDirectory(directory -> {
            directory.remove(sourceName);
            directory.put(targetName, file);
        });
    }

    @Override
    public synchronized void deleteFile(String name) {
        countOperation();
        if (files.containsKey(name)) {
            changeDirectory(directory -> directory.remove(name));
        }
    }

    @Override
    public synchronized void syncDirectory() throws IOException {
        checkSync();
        syncedFiles.clear();
        syncedFiles.putAll(files);
        unsyncedChanges.clear();
    }

    @Override
    public synchronized long getUsableBytes() {
        countOperation();
        return isCapacityHidden ? Long.MAX_VALUE / 2 : Math.max(0, capacityBytes - getUsedBytes());
    }

    @Override
    public void close() {}

    private MemoryDisk createSuccessor() {
        operationsUntilCrash = 0;
        var next = new MemoryDisk();
        next.capacityBytes = capacityBytes;
        next.isCopyOnWrite = isCopyOnWrite;
        return next;
    }

    private MemoryFile getFile(String name) throws NoSuchFileException {
        MemoryFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    private void changeDirectory(Consumer<Map<String, MemoryFile>> change) {
        change.accept(files);
        unsyncedChanges.add(change);
    }

    private void countOperation() {
        if (operationsUntilCrash == 0) {
            throw new CrashException();
        }
        operationsUntilCrash--;
    }

    private void checkSync() throws IOException {
        if (crashesInSync) {
            operationsUntilCrash = 0;
        }
        countOperation();
        if (syncFailing) {
            throw new IOException("Input/output error");
        }
    }

    private final class Handle implements DiskFile {
        private final MemoryFile file;
        private boolean closed;

        Handle(MemoryFile file) {
            this.file = file;
            openFileCount++;
        }

        @Override
        public long getSize() {
            synchronized (MemoryDisk.this) {
                checkUsable();
                return file.getSize();
            }
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            synchronized (MemoryDisk.this) {
                checkUsable();
                if (position + length > file.getSize()) {
                    throw new EOFException("size=" + file.getSize() + ", end of read=" + (position + length));
                }
                file.read((int) position, target, offset, length);
            }
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            synchronized (MemoryDisk.this) {
                checkUsable();
                long freeBytes = Math.max(0, Math.min(capacityBytes - getUsedBytes(), length));
                if (isCopyOnWrite && freeBytes < length) {
                    throw new IOException("No space left on device");
                }
                int storedLength = (int) Math.max(0, Math.min(length, file.getSize() - position + freeBytes));
                file.write((int) position, source, offset, storedLength);
                if (storedLength < length) {
                    throw new IOException("No space left on device");
                }
            }
        }

        @Override
        public void truncate(long size) {
            synchronized (MemoryDisk.this) {
                checkUsable();
                file.truncate((int) size);
            }
        }

        @Override
        public void sync() throws IOException {
            synchronized (MemoryDisk.this) {
                checkUsable();
                if (syncFailing) {
                    file.markWritesClean();
                }
                checkSync();
                file.sync();
            }
        }

        @Override
        public void close() {
            synchronized (MemoryDisk.this) {
                openFileCount -= closed ? 0 : 1;
                closed = true;
            }
        }

        private void checkUsable() {
            countOperation();
            if (closed) {
                throw new IllegalStateException("the file is closed");
            }
        }
    }
}
