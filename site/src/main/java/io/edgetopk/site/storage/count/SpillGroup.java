package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.run.LargeCounts;
import io.edgetopk.site.storage.run.RunCursor;
import io.edgetopk.site.storage.run.RunEntry;
import io.edgetopk.site.storage.run.RunReference;
import io.edgetopk.site.storage.run.RunSummary;
import io.edgetopk.site.storage.run.RunWriter;
import io.edgetopk.site.storage.table.HashOrderCursor;
import io.edgetopk.site.storage.table.KeyDictionary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rankings of one spill that share a file: each key is sorted, compressed and stored once, with the {@link SpilledPairs}
 * of all. The first ranking has all of the keys, and every other at least half, as rankings with one key and filter do.
 */
final class SpillGroup {

    /** Writing a group takes memory for each of its parts, and a lookup decodes a key's counts in all of them. */
    private static final int MAX_PART_COUNT = 16_384;

    private record Candidate(RankingSpill ranking, int idCount) {}

    private final List<RankingSpill> members = new ArrayList<>();

    private final int idCount;

    private SpillGroup(Candidate first) {
        members.add(first.ranking());

        idCount = first.idCount();
    }

    /** Returns the groups by descending number of keys. It holds one bitmap of ids at a time, however many rankings there are. */
    static List<SpillGroup> createGroups(Counts.Spill spill) {
        selectRetainingRankings(spill);
        List<Candidate> candidates = new ArrayList<>();
        for (RankingSpill ranking : spill.rankings()) {
            candidates.add(new Candidate(ranking, new SpilledIds(ranking, spill).getCount()));
        }
        candidates.sort(Comparator.comparingInt(Candidate::idCount).reversed());
        List<SpillGroup> groups = new ArrayList<>();
        while (!candidates.isEmpty()) {
            var group = new SpillGroup(candidates.remove(0));
            group.takeMembers(candidates, spill);
            groups.add(group);
        }
        return groups;
    }

    int getIdCount() {
        return idCount;
    }

    /**
     * Writes each member's run. It can be called again after a failure.
     *
     * @param sharedName the name of the file if there are several members
     * @param writtenCount grows by {@link #getIdCount()}
     */
    void writeRuns(StoreDirectory directory, Counts.Spill spill, String sharedName, AtomicLong writtenCount)
            throws IOException {
        KeyDictionary keys = spill.keys();
        var ids = new SpilledIds(members.get(0), spill);
        var deltas = new TransposedDeltas(members, ids, spill);
        int[] firstParts = new int[members.size() + 1];
        for (int index = 0; index < members.size(); index++) {
            RankingSpill member = members.get(index);
            firstParts[index + 1] = firstParts[index] + member.getParts().size();
            member.setRetainedCounts(deltas.getRetained().subList(firstParts[index], firstParts[index + 1]));
            member.setMaxSpilledCount(0);
        }
        if (idCount == 0) {
            return;
        }
        HashOrderCursor.ValueSource values = selectIds(ids, deltas, writtenCount);
        RunCursor entries = idCount < keys.getKeyCount() / HashOrderCursor.KEYS_PER_SELECTED_ID
                ? new HashOrderCursor(keys, ids.toArray(), values)
                : new HashOrderCursor(keys, Integer.MIN_VALUE, Integer.MAX_VALUE, values);
        if (members.size() == 1) {
            RunSummary summary = RunWriter.writeAndSync(
                    directory, members.get(0).getRunName(), entries, idCount, deltas.getNewestPane(0));
            members.get(0).setMaxSpilledCount(summary.largeCounts().getMaxBound());
            return;
        }
        List<LargeCounts.Builder> largeCounts = IntStream.range(0, members.size())
                .mapToObj(index -> LargeCounts.Builder.createForRun(deltas.getEntryCount(index)))
                .toList();
        RunWriter.writeAndSync(
                directory, sharedName, addCountsTo(largeCounts, entries, firstParts), 0, deltas.getNewestPane(0));
        for (int index = 0; index < members.size(); index++) {
            RankingSpill member = members.get(index);
            var summary = new RunSummary(
                    deltas.getEntryCount(index), largeCounts.get(index).build(), deltas.getNewestPane(index));
            int keyOwner = summary.entryCount() == idCount
                    ? -1
                    : members.get(0).getRanking().getNumber();
            var reference = new RunReference(
                    sharedName, SpilledPairs.createColumn(member, firstParts[index]), members.size(), keyOwner);
            RunWriter.writeReferenceAndSync(directory, member.getRunName(), summary, reference);
            member.setMaxSpilledCount(summary.largeCounts().getMaxBound());
        }
    }

    /**
     * Lets the rankings keep their counts of the retained keys, smallest first, as long as those fit. With thousands of panes even
     * a few keys can fill the tables, and no spill would then free any memory.
     */
    private static void selectRetainingRankings(Counts.Spill spill) {
        spill.rankings().forEach(ranking -> ranking.setRetainedIds(spill.retainedIds()));
        if (spill.rankings().stream()
                        .mapToLong(RankingSpill::getMaxRetainedBytes)
                        .sum()
                <= spill.maxRetainedBytes()) {
            return;
        }
        var ids = new BitSet();
        Arrays.stream(spill.retainedIds()).forEach(ids::set);
        record Cost(RankingSpill ranking, long bytes) {}
        long totalBytes = 0;
        for (Cost cost : spill.rankings().stream()
                .map(ranking -> new Cost(ranking, ranking.estimateRetainedBytes(ids)))
                .sorted(Comparator.comparingLong(Cost::bytes))
                .toList()) {
            totalBytes += cost.bytes();
            if (totalBytes > spill.maxRetainedBytes()) {
                cost.ranking().setRetainedIds(new int[0]);
            }
        }
    }

    /** Returns {@code entries}, and adds each member's count of each to its builder as they are read. */
    private static RunCursor addCountsTo(List<LargeCounts.Builder> builders, RunCursor entries, int[] firstParts) {
        long[] counts = new long[builders.size()];
        return () -> {
            RunEntry entry = entries.readNext();
            if (entry != null) {
                SpilledPairs.sumByRanking(entry.values(), firstParts, counts);
                for (int index = 0; index < counts.length; index++) {
                    builders.get(index).addCount(entry.hash(), counts[index]);
                }
            }
            return entry;
        };
    }

    /** Moves the rankings that can share this group's file out of {@code candidates}, which descend by their number of keys. */
    private void takeMembers(List<Candidate> candidates, Counts.Spill spill) {
        if (candidates.isEmpty() || candidates.get(0).idCount() <= idCount / 2) {
            return;
        }
        var ids = new SpilledIds(members.get(0), spill);
        RankingSpill first = members.get(0);
        int partCount = first.getParts().size();
        for (Iterator<Candidate> iterator = candidates.iterator(); iterator.hasNext(); ) {
            Candidate candidate = iterator.next();
            RankingSpill ranking = candidate.ranking();
            if (candidate.idCount() > idCount / 2
                    && ranking.getRetainedIds().length == first.getRetainedIds().length
                    && partCount + ranking.getParts().size() <= MAX_PART_COUNT
                    && ids.containsAll(ranking)) {
                members.add(ranking);
                partCount += ranking.getParts().size();
                iterator.remove();
            }
        }
    }

    private HashOrderCursor.ValueSource selectIds(SpilledIds ids, TransposedDeltas deltas, AtomicLong writtenCount) {
        long[] firstColumn = SpilledPairs.createColumn(members.get(0), 0);
        return new HashOrderCursor.ValueSource() {
            @Override
            public long @Nullable [] getValues(int id) {
                if (!ids.contains(id)) {
                    return null;
                }
                writtenCount.incrementAndGet();
                long[] pairs = deltas.readPairs(id);
                return members.size() == 1 ? SpilledPairs.selectValues(firstColumn, pairs) : pairs;
            }

            @Override
            public void prefetchValues(int[] nextIds) {
                deltas.prefetchPairs(nextIds);
            }
        };
    }
}
