package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * P3: no read returns an older version than one that any reader had received before the read started, a version's
 * content never changes, and no later version drops a site or moves its generation or watermark back.
 */
final class MonotonicVersion {
    /** Bounds memory in long runs. A read of a version older than these is still compared with them. */
    private static final int MAX_RETAINED_VERSIONS = 1024;

    private final Violations violations;
    private final NavigableMap<Long, Read> firstReads = new TreeMap<>();
    private final Map<String, Long> lastVersionByReader = new HashMap<>();

    MonotonicVersion(Violations violations) {
        this.violations = violations;
    }

    /** Returns whether {@code read} is the first of its version. */
    boolean checkRead(Read read) {
        TopK answer = read.answer();
        checkOrder(read);
        Read firstRead = firstReads.putIfAbsent(answer.version(), read);
        if (firstRead != null) {
            if (!firstRead.answer().equals(answer)) {
                violations.add(
                        Promise.P3,
                        "version=" + answer.version() + " has different content for reader=" + firstRead.readerId()
                                + " and reader=" + read.readerId());
            }
            return false;
        }
        Map.Entry<Long, Read> older = firstReads.lowerEntry(answer.version());
        if (older != null) {
            AnswerRules.checkSuccessor(older.getValue().answer(), answer).ifPresent(violations::add);
        }
        Map.Entry<Long, Read> newer = firstReads.higherEntry(answer.version());
        if (newer != null) {
            AnswerRules.checkSuccessor(answer, newer.getValue().answer()).ifPresent(violations::add);
        }
        if (firstReads.size() > MAX_RETAINED_VERSIONS) {
            firstReads.pollFirstEntry();
        }
        return true;
    }

    private void checkOrder(Read read) {
        long version = read.answer().version();
        Long lastVersion = lastVersionByReader.put(read.readerId(), version);
        if (lastVersion != null && lastVersion > version) {
            violations.add(
                    Promise.P3,
                    "reader=" + read.readerId() + " received version=" + version + " after version=" + lastVersion);
            return;
        }
        firstReads.tailMap(version, false).values().stream()
                .filter(newer -> newer.completedAtMs() < read.startedAtMs())
                .findFirst()
                .ifPresent(newer -> violations.add(
                        Promise.P3,
                        "reader=" + read.readerId() + " received version=" + version + " for a request sent at "
                                + read.startedAtMs() + " ms, but reader=" + newer.readerId() + " had version="
                                + newer.answer().version() + " at " + newer.completedAtMs() + " ms"));
    }
}
