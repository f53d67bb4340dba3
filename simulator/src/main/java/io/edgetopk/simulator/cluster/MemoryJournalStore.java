package io.edgetopk.simulator.cluster;

import io.edgetopk.protocol.site.JournalStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The certificate journals of a simulated site. They outlive its processes, and even a replacement of its disk. */
final class MemoryJournalStore implements JournalStore {
    private final Map<Integer, List<byte[]>> lists = new TreeMap<>();
    private int startCount;

    /** Every third start finds the last records missing, as after a loss of power. */
    @Override
    public Map<Integer, List<byte[]>> readRecords() {
        if (++startCount % 3 == 0) {
            lists.values()
                    .forEach(records ->
                            records.subList(records.size() / 2, records.size()).clear());
        }
        return lists;
    }

    @Override
    public boolean writeRecords(int rankingId, List<byte[]> records, Mode mode) {
        if (mode == Mode.REPLACE) {
            lists.remove(rankingId);
        }
        records.forEach(lists.computeIfAbsent(rankingId, id -> new ArrayList<>())::add);
        return true;
    }
}
