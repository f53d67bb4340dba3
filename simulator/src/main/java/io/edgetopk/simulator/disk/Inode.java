package io.edgetopk.simulator.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The content of one file: what readers see, what is durable, and the changes between the two. */
final class Inode {
    private static final int SECTOR_BYTES = 512;

    private sealed interface Change {}

    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    private record Write(int position, byte[] bytes) implements Change {}

    private record Truncation(int size) implements Change {}

    private final Content visible;
    private final Content durable;
    private final List<Change> unsynced;

    Inode() {
        this(new Content(), new Content(), List.of());
    }

    private Inode(Content visible, Content durable, List<Change> unsynced) {
        this.visible = visible.copy();
        this.durable = durable.copy();
        this.unsynced = new ArrayList<>(unsynced);
    }

    int getSize() {
        return visible.getSize();
    }

    void read(int position, byte[] target, int offset, int length) {
        visible.read(position, target, offset, length);
    }

    void write(int position, byte[] source, int offset, int length) {
        addChange(new Write(position, Arrays.copyOfRange(source, offset, offset + length)));
    }

    void truncate(int size) {
        addChange(new Truncation(size));
    }

    void sync() {
        unsynced.forEach(change -> apply(change, durable));
        unsynced.clear();
    }

    Inode copy() {
        return new Inode(visible, durable, unsynced);
    }

    /** Returns the file after a power loss, in which each unsynced change is kept, lost or torn independently. */
    Inode copyAfterPowerLoss(RandomGenerator random) {
        Content content = durable.copy();
        for (Change change : unsynced) {
            int outcome = random.nextInt(4);
            if (outcome == 0) {
                apply(change, content);
            } else if (outcome == 1 && change instanceof Write write) {
                writeRange(write, 0, random.nextInt(write.bytes().length + 1), content);
            } else if (outcome == 2 && change instanceof Write write) {
                writeRandomSectors(write, content, random);
            }
        }
        return new Inode(content, content, List.of());
    }

    /** The new size reaches the disk, but only some of the data. */
    private static void writeRandomSectors(Write write, Content content, RandomGenerator random) {
        content.extendTo(write.position() + write.bytes().length);
        for (int start = 0; start < write.bytes().length; ) {
            int end = Math.min(write.bytes().length, start + SECTOR_BYTES - (write.position() + start) % SECTOR_BYTES);
            if (random.nextBoolean()) {
                writeRange(write, start, end, content);
            }
            start = end;
        }
    }

    private void addChange(Change change) {
        apply(change, visible);
        unsynced.add(change);
    }

    private static void apply(Change change, Content content) {
        if (change instanceof Write write) {
            writeRange(write, 0, write.bytes().length, content);
        } else if (change instanceof Truncation truncation) {
            content.truncate(truncation.size());
        }
    }

    private static void writeRange(Write write, int start, int end, Content content) {
        content.write(write.position() + start, write.bytes(), start, end - start);
    }
}
