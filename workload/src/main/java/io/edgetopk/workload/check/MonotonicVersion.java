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
            checkWatermarks(older.getValue().answer(), answer);
        }
        Map.Entry<Long, Read> newer = firstReads.higherEntry(answer.version());
        if (newer != null) {
            checkWatermarks(answer, newer.getValue().answer());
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

    private void checkWatermarks(TopK older, TopK newer) {
        Map<String, TopK.Site> newerSites = new HashMap<>();
        newer.sites().forEach(site -> newerSites.put(site.id(), site));
        for (TopK.Site before : older.sites()) {
            TopK.Site after = newerSites.get(before.id());
            if (after == null) {
                violations.add(
                        Promise.P4,
                        "version=" + newer.version() + " drops site=" + before.id() + ", which version="
                                + older.version() + " lists");
            } else if (after.generation() < before.generation()
                    || (after.generation() == before.generation() && after.watermark() < before.watermark())) {
                violations.add(
                        Promise.P3,
                        LogId.of(before) + " watermark=" + before.watermark() + " in version=" + older.version()
                                + " went back to generation=" + after.generation() + " watermark=" + after.watermark()
                                + " in version=" + newer.version());
            }
        }
    }
}
