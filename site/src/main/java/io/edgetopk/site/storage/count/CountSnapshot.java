package io.edgetopk.site.storage.count;

import static java.util.Objects.requireNonNull;

import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.site.storage.disk.BackgroundTask;
import io.edgetopk.site.storage.disk.BlockFileReader;
import io.edgetopk.site.storage.disk.BlockFileWriter;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.run.RunSet;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.DeltaMerger;
import io.edgetopk.site.storage.table.KeyArena;
import io.edgetopk.site.storage.table.KeyDictionary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The counts' part of a snapshot. Keys and deltas never change, so capturing them copies only references.
 *
 * <p>It is written as the keys, and then for each ranking its totals, the range of its spills, and its deltas. Format
 * version 1 has one ranking, and its count for each key in place of those.
 */
public final class CountSnapshot {
    /** An estimate of what a run's entry takes besides the key. */
    private static final int ENTRY_OVERHEAD_BYTES = 16;

    private record Captured(
            RankingCounts ranking, ByteWriter header, long firstSpill, long endSpill, List<TableCounts.Part> parts) {}

    private final KeyArena.Cursor keys;
    private final long keyBytes;
    private final int nextNumber;
    private final List<Captured> rankings = new ArrayList<>();
    private final Counts.@Nullable Spill spill;
    private final List<RankingCounts> deletedRankings;
    private final AtomicLong spilledKeyCount = new AtomicLong();
    private volatile long totalKeyCount;

    CountSnapshot(
            KeyDictionary dictionary,
            int nextNumber,
            Collection<RankingCounts> liveRankings,
            Counts.@Nullable Spill spill,
            List<RankingCounts> deletedRankings) {
        keys = dictionary.openCursor(0);
        keyBytes = dictionary.getKeyBytes();
        this.nextNumber = nextNumber;
        this.spill = spill;
        this.deletedRankings = List.copyOf(deletedRankings);
        for (RankingCounts ranking : liveRankings) {
            var header = new ByteWriter();
            header.writeVarint(ranking.getNumber());
            header.writeVarint(ranking.getRankingId());
            ranking.getTotals().writeTo(header);
            RunSet runs = ranking.getRuns();
            long firstSpill = runs.findFirstNeededSpill(ranking.getWindowStartMs());
            rankings.add(new Captured(ranking, header, firstSpill, runs.getSpillCount(), ranking.listParts()));
        }
    }

    /** Reads what {@link #writeCounts} wrote into {@code counts}, which is empty. */
    public static void readCounts(BlockFileReader reader, int keyCount, Counts counts) throws IOException {
        readKeys(reader, keyCount, counts.getDictionary());
        counts.setNextNumber(reader.getInput().readVarintAsInt());
        for (int rankingCount = reader.getInput().readVarintAsInt(); rankingCount > 0; rankingCount--) {
            ByteReader input = reader.getInput();
            RankingCounts ranking = counts.addRanking(
                    input.readVarintAsInt(),
                    input.readVarintAsInt(),
                    RankingTotals.readFrom(input, reader.getFormatVersion()));
            ranking.getRuns().openRuns(input.readVarint(), input.readVarint());
            for (int deltaCount = input.readVarintAsInt(); deltaCount > 0; deltaCount--) {
                long pane = reader.getInput().readVarint();
                int entryCount = reader.getInput().readVarintAsInt();
                ranking.addDelta(pane, new Delta(reader.readChunkedArray(), entryCount, 0));
            }
        }
        counts.updateSharedFiles();
    }

    /** Like {@link #readCounts} for format version 1, in which one ranking counts each of {@code watermark} events. */
    public static void readVersion1Counts(
            BlockFileReader reader, int keyCount, long spillCount, long watermark, Counts counts) throws IOException {
        readKeys(reader, keyCount, counts.getDictionary());
        counts.applyCatalog(RankingCatalog.INITIAL, 1);
        RankingCounts ranking = requireNonNull(counts.findByNumber(0));
        ranking.getRuns().openRuns(0, spillCount);
        ranking.getTotals().addWeight(0, watermark);
        ranking.addEventCounts(new EventCounts(watermark, 0, 0));
        var builder = new Delta.Builder();
        for (int id = 0; id < keyCount; id++) {
            long count = reader.getInput().readVarint();
            if (count > 0) {
                builder.addEntry(id, count);
            }
        }
        ranking.addDelta(0, builder.build(0));
    }

    public int getKeyCount() {
        return keys.getRemainingCount();
    }

    /** Returns the size of the counts in the snapshot, and of the runs. */
    public long estimateBytes() {
        long bytes = keyBytes + getKeyCount() + (spill == null ? 0 : estimateRunBytes(spill));
        for (Captured ranking : rankings) {
            bytes += Delta.sumBytes(listDeltas(ranking.parts()));
        }
        return bytes;
    }

    /** Returns the fraction of the frozen tables that has been written, or nothing if there are none. Thread-safe. */
    public OptionalDouble getSpillProgress() {
        return spill == null
                ? OptionalDouble.empty()
                : OptionalDouble.of(Math.min(1, spilledKeyCount.get() / (totalKeyCount + 1.0)));
    }

    /** Writes the runs of a spill. It must precede the methods below, and can be called again after a failure. */
    public void writeRuns(StoreDirectory directory, long position) throws IOException {
        spilledKeyCount.set(0);
        Counts.Spill running = spill;
        if (running == null) {
            return;
        }
        SharedRunFiles.deleteFilesOfSpill(directory, position);
        List<SpillGroup> groups = SpillGroup.createGroups(running);
        totalKeyCount = groups.stream().mapToLong(SpillGroup::getIdCount).sum();
        var nextIndex = new AtomicInteger();
        Callable<Integer> worker = () -> {
            int index;
            while ((index = nextIndex.getAndIncrement()) < groups.size()) {
                groups.get(index)
                        .writeRuns(directory, running, SharedRunFiles.formatName(position, index), spilledKeyCount);
            }
            return index;
        };
        // Ingest waits for this memory, and one thread can need longer for several groups than the next table takes to
        // fill.
        var first = new BackgroundTask<>(worker);
        BackgroundTask<Integer> second = groups.size() > 1 ? directory.startTask(worker) : first;
        first.run();
        second.getResult();
        first.getResult();
    }

    /** Returns the number after that of the last spill of the ranking at {@code index}. */
    private long getEndSpill(int index) {
        return rankings.get(index).endSpill()
                + (spill != null && spill.rankings().get(index).hasRun() ? 1 : 0);
    }

    public void writeCounts(BlockFileWriter writer) throws IOException {
        writeKeys(writer);
        ByteWriter output = writer.getOutput();
        var merger = new DeltaMerger();
        output.writeVarint(nextNumber);
        output.writeVarint(rankings.size());
        for (int index = 0; index < rankings.size(); index++) {
            Captured ranking = rankings.get(index);
            output.writeBytes(ranking.header().getBytes(), 0, ranking.header().getSize());
            output.writeVarint(ranking.firstSpill());
            output.writeVarint(getEndSpill(index));
            output.writeVarint(getParts(index).size());
            for (TableCounts.Part part : getParts(index)) {
                Delta sum = merger.mergeDeltas(part.deltas());
                output.writeVarint(part.pane());
                output.writeVarint(sum.getEntryCount());
                writer.writeChunkedArray(sum.getBytes());
            }
        }
    }

    /** Deletes the runs that this saved snapshot does not name. Returns the deleted rankings that it lacks. */
    List<RankingCounts> deleteObsoleteRuns() throws IOException {
        for (Captured captured : rankings) {
            captured.ranking().getRuns().deleteRunsBefore(captured.firstSpill());
        }
        deletedRankings.forEach(ranking -> ranking.getRuns().closeAndDelete());
        return deletedRankings;
    }

    /** A table that a spill has just started has only the counts of the retained keys. */
    private List<TableCounts.Part> getParts(int index) {
        return spill == null
                ? rankings.get(index).parts()
                : spill.rankings().get(index).getRetainedParts();
    }

    private void writeKeys(BlockFileWriter writer) throws IOException {
        for (KeyArena.Cursor cursor = keys.copy(); cursor.getRemainingCount() > 0; ) {
            writer.endBlockIfFull();
            cursor.writeNextKey(writer.getOutput());
        }
    }

    private static void readKeys(BlockFileReader reader, int keyCount, KeyDictionary dictionary) throws IOException {
        dictionary.startLoading(); // The replay of the log finishes it.
        while (dictionary.getKeyCount() < keyCount) {
            dictionary.readKeys(reader.getInput(), keyCount - dictionary.getKeyCount());
        }
    }

    /** The rankings of one projection share their keys. */
    private static long estimateRunBytes(Counts.Spill spill) {
        int keyCount = spill.keys().getKeyCount();
        Map<RecordProjection, Long> entryCounts = new HashMap<>();
        long countBytes = 0;
        for (RankingSpill ranking : spill.rankings()) {
            entryCounts.merge(
                    ranking.getRanking().getDefinition().projection(), ranking.estimateEntryCount(keyCount), Math::max);
            countBytes += Delta.sumBytes(listDeltas(ranking.getParts()));
        }
        long entryBytes = spill.keys().getKeyBytes() / Math.max(1, keyCount) + ENTRY_OVERHEAD_BYTES;
        return countBytes + entryBytes * entryCounts.values().stream().reduce(0L, Long::sum);
    }

    private static List<Delta> listDeltas(List<TableCounts.Part> parts) {
        return parts.stream().flatMap(part -> part.deltas().stream()).toList();
    }
}
