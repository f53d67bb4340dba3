package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.run.RunEntry;
import io.edgetopk.site.storage.run.RunWriter;
import io.edgetopk.site.storage.table.HashOrderCursor;
import io.edgetopk.site.storage.table.KeyDictionary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rankings of one spill that share a file: each key is sorted, compressed and stored once, with a column of counts for
 * each. The first ranking has all of the keys, and every other at least half, as rankings with one key and filter do.
 */
final class SpillGroup {
    private static final long[] NO_VALUES = {};

    private record Candidate(RankingSpill ranking, BitSet ids, int idCount) {}

    private final List<RankingSpill> members = new ArrayList<>();
    private final BitSet ids;
    private final int idCount;

    private SpillGroup(Candidate first) {
        members.add(first.ranking());
        ids = first.ids();
        idCount = first.idCount();
    }

    /** Returns the groups by descending number of keys. Without {@code mayShare}, each has one ranking. */
    static List<SpillGroup> createGroups(List<RankingSpill> rankings, int[] retainedIds, boolean mayShare) {
        var retained = new BitSet();
        Arrays.stream(retainedIds).forEach(retained::set);
        List<Candidate> candidates = new ArrayList<>();
        for (RankingSpill ranking : rankings) {
            BitSet spilledIds = ranking.findSpilledIds(retained);
            candidates.add(new Candidate(ranking, spilledIds, spilledIds.cardinality()));
        }
        candidates.sort(Comparator.comparingInt(Candidate::idCount).reversed());
        List<SpillGroup> groups = new ArrayList<>();
        for (Candidate candidate : candidates) {
            groups.stream()
                    .filter(group -> mayShare && group.canInclude(candidate))
                    .reduce((larger, smaller) -> smaller)
                    .ifPresentOrElse(
                            group -> group.members.add(candidate.ranking()),
                            () -> groups.add(new SpillGroup(candidate)));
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
        List<TableCounts.Part> parts =
                members.stream().flatMap(member -> member.getParts().stream()).toList();
        var deltas = new TransposedDeltas(parts, keys.getKeyCount(), spill.retainedIds());
        int partIndex = 0;
        for (RankingSpill member : members) {
            int endIndex = partIndex + member.getParts().size();
            member.setRetainedCounts(deltas.getRetained().subList(partIndex, endIndex), spill.retainedIds().length);
            member.setMaxSpilledCount(0);
            partIndex = endIndex;
        }
        if (idCount == 0) {
            return;
        }
        String name = members.size() == 1 ? members.get(0).getRunName() : sharedName;
        long keyBytes = idCount * (keys.getKeyBytes() / keys.getKeyCount());
        try (var writer = new RunWriter(directory, name, members.size(), keyBytes)) {
            var entries = new HashOrderCursor(keys, Integer.MIN_VALUE, Integer.MAX_VALUE, selectIds(deltas));
            long[] newestPanes = writeEntries(entries, deltas, parts, writer, writtenCount);
            writer.finishAndSync(newestPanes[0]);
            for (int column = 0; column < members.size(); column++) {
                RankingSpill member = members.get(column);
                if (members.size() > 1) {
                    int keyOwner = members.get(0).getRanking().getNumber();
                    writer.writeReferenceAndSync(member.getRunName(), column, newestPanes[column], keyOwner);
                }
                member.setMaxSpilledCount(writer.getMaxFirstValue(column));
            }
        }
    }

    private boolean canInclude(Candidate candidate) {
        var otherIds = (BitSet) candidate.ids().clone();
        otherIds.andNot(ids);
        return candidate.idCount() > idCount / 2 && otherIds.isEmpty();
    }

    /** The value of each entry is its id. */
    private HashOrderCursor.ValueSource selectIds(TransposedDeltas deltas) {
        return new HashOrderCursor.ValueSource() {
            @Override
            public long @Nullable [] getValues(int id) {
                return ids.get(id) ? new long[] {id} : null;
            }

            @Override
            public void prefetchValues(int[] nextIds) {
                deltas.prefetchPairs(nextIds);
            }
        };
    }

    /** Returns each column's {@link io.edgetopk.site.storage.run.Run#getNewestPane() newest pane}. */
    private long[] writeEntries(
            HashOrderCursor entries,
            TransposedDeltas deltas,
            List<TableCounts.Part> parts,
            RunWriter writer,
            AtomicLong writtenCount)
            throws IOException {
        int[] partColumns = IntStream.range(0, members.size())
                .flatMap(column -> members.get(column).getParts().stream().mapToInt(part -> column))
                .toArray();
        ColdCount[] counts = members.stream()
                .map(member -> new ColdCount(member.getCutWatermark()))
                .toArray(ColdCount[]::new);
        long[] newestPanes = new long[members.size()];
        for (RunEntry entry = entries.readNext(); entry != null; entry = entries.readNext()) {
            for (ByteReader pairs = deltas.readPairs((int) entry.values()[0]); pairs.hasRemaining(); ) {
                int partIndex = pairs.readVarintAsInt();
                long amount = pairs.readVarint();
                TableCounts.Part part = parts.get(partIndex);
                int column = partColumns[partIndex];
                counts[column].addCount(part.pane(), amount, part.isSealed() ? 0 : amount);
                newestPanes[column] = Math.max(newestPanes[column], part.pane());
            }
            writer.addKey(entry.hash(), entry.key());
            for (int column = 0; column < counts.length; column++) {
                writer.addValues(column, counts[column].isEmpty() ? NO_VALUES : counts[column].toValues());
                counts[column].clear();
            }
            writtenCount.incrementAndGet();
        }
        Arrays.setAll(
                newestPanes,
                column -> members.get(column)
                                .getRanking()
                                .getDefinition()
                                .window()
                                .isAllTime()
                        ? 0
                        : newestPanes[column]);
        return newestPanes;
    }
}
