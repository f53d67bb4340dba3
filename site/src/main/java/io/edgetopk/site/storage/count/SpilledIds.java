package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.table.Delta;
import java.util.Arrays;
import java.util.BitSet;

/** The ids that get an entry in one ranking's run, as a bitmap in which each also has an index. Immutable. */
final class SpilledIds {
    private final long[] words;

    /** By word: the number of ids in the words before it. */
    private final int[] firstIndexes;

    SpilledIds(RankingSpill ranking, Counts.Spill spill) {
        words = new long[spill.keys().getKeyCount() / Long.SIZE + 1];
        for (TableCounts.Part part : ranking.getParts()) {
            for (Delta delta : part.deltas()) {
                for (Delta.Cursor cursor = delta.openCursor(); cursor.getId() != Delta.Cursor.END; cursor.advance()) {
                    words[cursor.getId() >>> 6] |= 1L << cursor.getId();
                }
            }
        }
        for (int id : ranking.getRetainedIds()) {
            words[id >>> 6] &= ~(1L << id);
        }
        firstIndexes = new int[words.length + 1];
        for (int word = 0; word < words.length; word++) {
            firstIndexes[word + 1] = firstIndexes[word] + Long.bitCount(words[word]);
        }
    }

    int getCount() {
        return firstIndexes[words.length];
    }

    boolean contains(int id) {
        return (words[id >>> 6] & (1L << id)) != 0;
    }

    /** Returns how many of the ids are below {@code id}, which is at most the dictionary's key count. */
    int getIndex(int id) {
        return firstIndexes[id >>> 6] + Long.bitCount(words[id >>> 6] & ((1L << id) - 1));
    }

    /** Returns true if every id that {@code other} spills is one of these. */
    boolean containsAll(RankingSpill other) {
        for (TableCounts.Part part : other.getParts()) {
            for (Delta delta : part.deltas()) {
                for (Delta.Cursor cursor = delta.openCursor(); cursor.getId() != Delta.Cursor.END; cursor.advance()) {
                    if (!contains(cursor.getId()) && Arrays.binarySearch(other.getRetainedIds(), cursor.getId()) < 0) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    int[] toArray() {
        return BitSet.valueOf(words).stream().toArray();
    }
}
