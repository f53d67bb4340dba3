package io.edgetopk.site.storage.count;

import static java.util.Objects.requireNonNull;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.site.Cut;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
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

    private final Query query;
    private final TreeSet<KeyCount> selected = new TreeSet<>(KeyCount.RANKING_ORDER);
    private long keyBytes;

    /** The first candidate, in ranking order, that had no room. */
    private @Nullable KeyCount firstOmitted;

    private byte[] firstOmittedKey = new byte[0];

    KeySelection(Query query) {
        this.query = query;
    }

    /** Returns false if no key with {@code count} can change the result. */
    boolean acceptsCount(long count) {
        return firstOmitted == null ? count > query.threshold() : count >= firstOmitted.count();
    }

    /** Creates no object for a key that cannot change the result. */
    void offerKey(byte[] key, long count) {
        if (acceptsCount(count)
                && (firstOmitted == null
                        || count > firstOmitted.count()
                        || Arrays.compareUnsigned(key, firstOmittedKey) < 0)
                && selected.add(new KeyCount(Key.copyOf(key, 0, key.length), count))) {
            keyBytes += key.length;
            while (selected.size() > query.limit()
                    || (!selected.isEmpty() && keyBytes - selected.last().key().getLength() >= query.maxKeyBytes())) {
                omitLast();
            }
        }
    }

    /** Omits the keys from {@code first} on, in ranking order. */
    void omitFrom(KeyCount first) {
        offerKey(first.key().toByteArray(), first.count());
        while (!selected.isEmpty() && KeyCount.RANKING_ORDER.compare(selected.last(), first) >= 0) {
            omitLast();
        }
    }

    Optional<KeyCount> getFirstOmitted() {
        return Optional.ofNullable(firstOmitted);
    }

    /** Returns the result, given that no key which was not offered has a count above {@code unseenBound}. */
    Cut.LargestKeys createResult(long unseenBound) {
        List<KeyCount> keys = selected.stream()
                .takeWhile(entry -> entry.count() >= unseenBound)
                .toList();
        return new Cut.LargestKeys(
                keys,
                Math.max(unseenBound, firstOmitted == null ? query.threshold() : firstOmitted.count()),
                keys.isEmpty() || keys.get(keys.size() - 1).count() > unseenBound);
    }

    private void omitLast() {
        KeyCount omitted = requireNonNull(selected.pollLast());
        firstOmitted = omitted;
        firstOmittedKey = omitted.key().toByteArray();
        keyBytes -= firstOmittedKey.length;
    }
}
