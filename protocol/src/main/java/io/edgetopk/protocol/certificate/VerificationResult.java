package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import java.util.List;
import java.util.Set;

/**
 * What a set of certificates proves.
 *
 * @param candidates the tracked keys that are not far below rank k, by descending estimate. Only the first k, and
 *     no unproved keys, are given while the border is unproved.
 * @param borderProved true if no untracked key can be in the ranking, provided that the k-th key is not unproved
 * @param unprovedKeys the keys whose bounds are too wide to prove the order
 * @param trackedKeyCount the number of distinct keys in the certificates
 */
public record VerificationResult(
        int k, List<Bounds> candidates, boolean borderProved, Set<Key> unprovedKeys, int trackedKeyCount) {
    /** A key's total count, which is in {@code lower..upper}. The estimate counts 0 where the key is untracked. */
    public record Bounds(Key key, long estimate, long lower, long upper) {}

    public boolean isProved() {
        return borderProved && unprovedKeys.isEmpty();
    }

    /** Returns the estimated count at rank k, or 0 if there are fewer keys. */
    public long getKthEstimate() {
        return candidates.size() < k ? 0 : candidates.get(k - 1).estimate();
    }

    /** Returns the exact top-k in order if {@link #isProved()}, and otherwise the best estimate of it. */
    public List<Bounds> getRanking() {
        return candidates.subList(0, Math.min(k, candidates.size()));
    }
}
