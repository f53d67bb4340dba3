package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.site.Cut;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Selects the first keys in ranking order from candidates that come in any order, some more than once. */
final class KeySelection {
    /** The arguments of {@link Cut#findLargest}. */
    record Query(long threshold, int limit, long maxKeyBytes) {
        Query {
            if (threshold < 0 || limit < 0) {
                throw new IllegalArgumentException(
                        "threshold=" + threshold + " and limit=" + limit + " must not be negative");
            }
        }

        /** Returns true if {@code result} has every key that the query asks for. */
        boolean isAnsweredBy(Cut.LargestKeys result) {
            return result.maxOmittedCount() <= threshold
                    || result.keys().size() >= limit
                    || result.keys().stream()
                                    .mapToLong(entry -> entry.key().getLength())
                                    .sum()
                            >= maxKeyBytes;
        }
    }

    /** An estimate of the heap that a candidate takes besides its key. */
    private static final int CANDIDATE_OVERHEAD_BYTES = 48;

    /** Ordered like {@link KeyCount#RANKING_ORDER}. */
    @SuppressWarnings("ArrayRecordComponent") // Compared only by compareTo.
    private record Candidate(byte[] key, long count) implements Comparable<Candidate> {
        @Override
        public int compareTo(Candidate other) {
            return count != other.count ? Long.compare(other.count, count) : Arrays.compareUnsigned(key, other.key);
        }

        KeyCount toKeyCount() {
            return new KeyCount(Key.copyOf(key, 0, key.length), count);
        }
    }

    private final Query query;
    /** Sorted and truncated whenever they have grown by half. In a tree, each insertion is dozens of cache misses. */
    private final List<Candidate> candidates = new ArrayList<>();

    private long keyBytes;
    private long truncatedHeapBytes;

    /** The first candidate, in ranking order, that is known to have no room. */
    private @Nullable Candidate firstOmitted;

    KeySelection(Query query) {
        this.query = query;
    }

    /** Returns false if no key with {@code count} can change the result. */
    boolean acceptsCount(long count) {
        return firstOmitted == null ? count > query.threshold() : count >= firstOmitted.count();
    }

    /** Can keep a reference to {@code key}. */
    void offerKey(byte[] key, long count) {
        var candidate = new Candidate(key, count);
        if (acceptsCount(count) && (firstOmitted == null || candidate.compareTo(firstOmitted) < 0)) {
            candidates.add(candidate);
            keyBytes += key.length;
            if ((candidates.size() > query.limit() || keyBytes > query.maxKeyBytes())
                    && estimateHeapBytes() > truncatedHeapBytes + truncatedHeapBytes / 2) {
                sortAndTruncate();
            }
        }
    }

    /** Omits the keys from {@code first} on, in ranking order. */
    void omitFrom(KeyCount first) {
        var candidate = new Candidate(first.key().toByteArray(), first.count());
        if (acceptsCount(first.count()) && (firstOmitted == null || candidate.compareTo(firstOmitted) < 0)) {
            firstOmitted = candidate;
        }
    }

    Optional<KeyCount> findFirstOmitted() {
        sortAndTruncate();
        return Optional.ofNullable(firstOmitted).map(Candidate::toKeyCount);
    }

    /** Returns the result, given that no key which was not offered has a count above {@code unseenBound}. */
    Cut.LargestKeys createResult(long unseenBound) {
        sortAndTruncate();
        List<KeyCount> keys = candidates.stream()
                .takeWhile(candidate -> candidate.count() >= unseenBound)
                .map(Candidate::toKeyCount)
                .toList();
        return new Cut.LargestKeys(
                keys,
                Math.max(unseenBound, firstOmitted == null ? query.threshold() : firstOmitted.count()),
                keys.isEmpty() || keys.get(keys.size() - 1).count() > unseenBound);
    }

    /** Also removes duplicates. */
    private void sortAndTruncate() {
        Collections.sort(candidates);
        int size = 0;
        keyBytes = 0;
        for (Candidate candidate : candidates) {
            if (size > 0 && candidate.compareTo(candidates.get(size - 1)) == 0) {
                continue;
            } else if (firstOmitted != null && candidate.compareTo(firstOmitted) >= 0) {
                break;
            } else if (size == query.limit() || keyBytes >= query.maxKeyBytes()) {
                firstOmitted = candidate;
                break;
            }
            candidates.set(size++, candidate);
            keyBytes += candidate.key().length;
        }
        candidates.subList(size, candidates.size()).clear();
        truncatedHeapBytes = estimateHeapBytes();
    }

    private long estimateHeapBytes() {
        return keyBytes + (long) CANDIDATE_OVERHEAD_BYTES * candidates.size();
    }
}
