package io.edgetopk.site.storage.run;

import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.ReferenceCount;
import io.edgetopk.site.storage.disk.StoreDirectory;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** The sorted entries of one map: a {@link RunFile}, or a column of one that several rankings share. Thread-safe. */
public final class Run {
    private final String name;
    private final long firstSpill;
    private final long endSpill;
    private final long entryCount;
    private final LargeCounts largeCounts;
    private final long newestPane;
    private final RunReference source;
    private final ColumnSelector selector;
    private final RunFile file;
    private final ReferenceCount references = new ReferenceCount();

    private Run(RunFile named, RunReference source, ColumnSelector selector, RunFile file) {
        this.selector = selector;
        name = named.name;
        firstSpill = parseFirstSpill(name);
        endSpill = parseEndSpill(name);
        entryCount = named.entryCount;
        largeCounts = named.largeCounts;
        newestPane = named.newestPane;
        this.source = source;
        this.file = file;
    }

    public static Run open(Disk disk, String name, ColumnSelector selector) throws IOException {
        return open(disk, name, selector, Integer.MAX_VALUE);
    }

    /** See {@link LargeCounts#limitForRun}. */
    static Run open(Disk disk, String name, ColumnSelector selector, int maxListedHashes) throws IOException {
        RunFile named = RunFile.open(disk, name, maxListedHashes);
        RunReference source = named.reference;
        if (source == null) {
            return new Run(named, new RunReference(name, new long[0], 1, -1), ColumnSelector.NONE, named);
        }
        named.close();
        try {
            return new Run(named, source, selector, RunFile.open(disk, source.fileName(), 0));
        } catch (NoSuchFileException e) {
            throw new CorruptDataException("file " + source.fileName() + " is missing");
        }
    }

    public String getName() {
        return name;
    }

    /** Returns the name of the file that has the entries. It differs from {@link #getName()} if that is shared. */
    public String getDataName() {
        return file.name;
    }

    /** Returns the size of that file. */
    public long getDataSize() {
        return file.size;
    }

    /** Returns this run's part of that size. */
    public long getSize() {
        return file.size / source.columnCount();
    }

    /** Returns true if the shared file has keys that this run lacks, for a ranking that is deleted. */
    boolean hasKeysOfDeletedRanking(IntPredicate isDeleted) {
        return source.keyOwner() >= 0 && isDeleted.test(source.keyOwner());
    }

    public long getEntryCount() {
        return entryCount;
    }

    public LargeCounts getLargeCounts() {
        return largeCounts;
    }

    /** Returns the start time of the newest pane that has a count here, or 0 if the entries never expire. */
    public long getNewestPane() {
        return newestPane;
    }

    /** Returns true if the run has entries, and all their panes are before {@code pane}. */
    public boolean hasOnlyEntriesBefore(long pane) {
        return entryCount > 0 && newestPane < pane;
    }

    /** Returns the number of the first spill that the run holds. */
    public long getFirstSpill() {
        return firstSpill;
    }

    /** Returns the number after that of the last spill that the run holds. */
    public long getEndSpill() {
        return endSpill;
    }

    static long parseFirstSpill(String name) {
        return StoreDirectory.parseNumber(name, name.lastIndexOf('-') - 2 * Long.BYTES);
    }

    static long parseEndSpill(String name) {
        return StoreDirectory.parseNumber(name, name.lastIndexOf('-') + 1);
    }

    /** Returns the values of each key, or null if it has none. The keys ascend by hash, so no block is read twice. */
    public long[][] findValues(List<RunKey> keys) throws IOException {
        long[][] values = new long[keys.size()][];
        for (int start = 0, end = 0; start < keys.size(); start = end) {
            int lastHash = file.findLastHashOfBlock(keys.get(start).hash());
            while (end < keys.size() && keys.get(end).hash() <= lastHash) {
                end++;
            }
            RunCursor entries =
                    openCursor(keys.get(start).hash(), keys.get(end - 1).hash());
            for (RunEntry entry = entries.readNext(); entry != null; entry = entries.readNext()) {
                while (keys.get(start).hash() < entry.hash()) {
                    start++;
                }
                for (int index = start; index < end && keys.get(index).hash() == entry.hash(); index++) {
                    if (Arrays.equals(keys.get(index).key(), entry.key())) {
                        values[index] = entry.values();
                    }
                }
            }
        }
        return values;
    }

    /** Returns the entries with a hash from {@code firstHash} to {@code lastHash}. */
    public RunCursor openCursor(int firstHash, int lastHash) {
        RunCursor entries = file.openCursor(firstHash, lastHash);
        return () -> {
            for (RunEntry entry = entries.readNext(); entry != null; entry = entries.readNext()) {
                long[] values = selector.selectValues(source.column(), entry.values());
                if (values != null) {
                    return new RunEntry(entry.hash(), entry.key(), values);
                }
            }
            return null;
        };
    }

    /** Keeps the file open until a matching {@link #release()}. */
    public void retain() {
        references.retain();
    }

    /** Closes the file when the opener and everyone who called {@link #retain()} have called this. */
    public void release() throws IOException {
        if (references.release()) {
            file.close();
        }
    }
}
