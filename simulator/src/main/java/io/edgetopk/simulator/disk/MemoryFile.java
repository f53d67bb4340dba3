package io.edgetopk.simulator.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The visible and the durable content of one file of a {@link MemoryDisk}. */
final class MemoryFile {
    /** Smaller than any device's, so that short writes tear too. */
    private static final int SECTOR_BYTES = 16;

    /** A write of {@code bytes} at {@code position} or, without bytes, a truncation there. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Change(int position, byte[] bytes) {}

    private static final class Content {
        /** Zero from {@link #size} on. */
        byte[] bytes = new byte[0];

        int size;

        void apply(Change change) {
            int end = change.position() + change.bytes().length;
            if (change.bytes().length > 0) {
                bytes = end > bytes.length ? Arrays.copyOf(bytes, 2 * end) : bytes;
                System.arraycopy(change.bytes(), 0, bytes, change.position(), change.bytes().length);
                size = Math.max(size, end);
            } else if (end < size) {
                Arrays.fill(bytes, end, size, (byte) 0);
                size = end;
            }
        }

        Change toWrite() {
            return new Change(0, Arrays.copyOf(bytes, size));
        }
    }

    private final Content visible = new Content();
    private final Content durable = new Content();
    private final List<Change> unsyncedChanges = new ArrayList<>();

    int getSize() {
        return visible.size;
    }

    void read(int position, byte[] target, int offset, int length) {
        System.arraycopy(visible.bytes, position, target, offset, length);
    }

    void write(int position, byte[] source, int offset, int length) {
        if (length > 0) {
            addChange(new Change(position, Arrays.copyOfRange(source, offset, offset + length)));
        }
    }

    void truncate(int size) {
        addChange(new Change(size, new byte[0]));
    }

    void sync() {
        unsyncedChanges.forEach(durable::apply);
        unsyncedChanges.clear();
    }

    /** After a failed writeback Linux marks the pages clean: they stay visible, and no later sync saves them. */
    void markWritesClean() {
        unsyncedChanges.removeIf(change -> change.bytes().length > 0);
    }

    MemoryFile copy() {
        return createSynced(visible);
    }

    /** Returns the file after a power loss, which loses all, some or none of the unsynced sectors. */
    MemoryFile losePower(RandomGenerator random) {
        var content = new Content();
        content.apply(durable.toWrite());
        double survivalProbability = new double[] {0, 0.5, 0.95, 1}[random.nextInt(4)];
        for (Change change : unsyncedChanges) {
            for (int start = 0; start == 0 || start < change.bytes.length; start += SECTOR_BYTES) {
                if (random.nextDouble() < survivalProbability) {
                    int end = Math.min(start + SECTOR_BYTES, change.bytes.length);
                    content.apply(new Change(change.position + start, Arrays.copyOfRange(change.bytes, start, end)));
                }
            }
        }
        return createSynced(content);
    }

    private static MemoryFile createSynced(Content content) {
        var file = new MemoryFile();
        file.visible.apply(content.toWrite());
        file.durable.apply(content.toWrite());
        return file;
    }

    private void addChange(Change change) {
        visible.apply(change);
        unsyncedChanges.add(change);
    }
}
