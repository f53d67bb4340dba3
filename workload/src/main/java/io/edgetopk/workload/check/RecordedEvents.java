package io.edgetopk.workload.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Logs of arbitrary keys, held in memory. Batches may be added in any order. Thread-safe. */
final class RecordedEvents implements EventSource {
    private static final int UNKNOWN = -1;

    private static final class Log {
        final IntArrayList keyIds = new IntArrayList();
        int knownEventCount;
    }

    private final Map<LogId, Log> logs = new HashMap<>();
    private final Map<String, Integer> keyIds = new HashMap<>();
    private final List<String> keys = new ArrayList<>();

    /** Stores {@code batchKeys} after the first {@code position} events. Returns false if other keys were there. */
    synchronized boolean add(LogId logId, int position, List<String> batchKeys) {
        Log log = logs.computeIfAbsent(logId, id -> new Log());
        while (log.keyIds.size() < position + batchKeys.size()) {
            log.keyIds.add(UNKNOWN);
        }
        boolean isConsistent = true;
        for (int index = 0; index < batchKeys.size(); index++) {
            int keyId = keyIds.computeIfAbsent(batchKeys.get(index), this::addKey);
            if (log.keyIds.getInt(position + index) == UNKNOWN) {
                log.keyIds.set(position + index, keyId);
            }
            isConsistent &= log.keyIds.getInt(position + index) == keyId;
        }
        while (log.knownEventCount < log.keyIds.size() && log.keyIds.getInt(log.knownEventCount) != UNKNOWN) {
            log.knownEventCount++;
        }
        return isConsistent;
    }

    private int addKey(String key) {
        keys.add(key);
        return keys.size() - 1;
    }

    @Override
    public synchronized long getKnownEventCount(LogId logId) {
        Log log = logs.get(logId);
        return log == null ? 0 : log.knownEventCount;
    }

    @Override
    public synchronized void readKeyIds(LogId logId, long position, int[] output, int count) {
        logs.getOrDefault(logId, new Log()).keyIds.getElements(Math.toIntExact(position), output, 0, count);
    }

    @Override
    public synchronized int getKeyIdLimit() {
        return keys.size();
    }

    @Override
    public synchronized String getKey(int keyId) {
        return keys.get(keyId);
    }
}
