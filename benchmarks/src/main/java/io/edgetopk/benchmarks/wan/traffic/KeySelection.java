package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects the first keys in ranking order from any number of candidates, in memory proportional to its limit. */
public final class KeySelection {
    private record Candidate(long id, long count, Key key) {}

    private static final Comparator<Candidate> RANKING_ORDER = (first, second) ->
            first.count != second.count ? Long.compare(second.count, first.count) : first.key.compareTo(second.key);

    private final KeyTable table;
    private final int limit;
    private final List<Candidate> candidates = new ArrayList<>();

    /** Whether the first {@link #limit} candidates are sorted, so that a key behind the last of them is of no use. */
    private boolean isFull;

    public KeySelection(KeyTable table, int limit) {
        this.table = table;
        this.limit = limit;
    }

    /** Returns a count below which no further key can be selected. */
    public long getMinCount() {
        return isFull ? candidates.get(limit - 1).count : 1;
    }

    public void addKey(long id, long count) {
        if (count >= getMinCount()) {
            var candidate = new Candidate(id, count, table.getKey(id));
            if (!isFull || RANKING_ORDER.compare(candidate, candidates.get(limit - 1)) < 0) {
                candidates.add(candidate);
            }
            if (candidates.size() >= 2L * limit) {
                trim();
            }
        }
    }

    /** Sorts the candidates and drops those beyond the limit. */
    public void trim() {
        candidates.sort(RANKING_ORDER);
        isFull = candidates.size() >= limit;
        candidates
                .subList(Math.min(limit, candidates.size()), candidates.size())
                .clear();
    }

    /** Call after {@link #trim()}. */
    public int getSize() {
        return candidates.size();
    }

    /** Returns the id of the key at {@code rank}, from 0. Call after {@link #trim()}. */
    long getId(int rank) {
        return candidates.get(rank).id;
    }

    /** Returns the key at {@code rank}, from 0. Call after {@link #trim()}. */
    public KeyCount getKeyCount(int rank) {
        Candidate candidate = candidates.get(rank);
        return new KeyCount(candidate.key, candidate.count);
    }
}
