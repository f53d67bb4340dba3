package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;

/** The labels under which a site has saved its earlier records, each with the wall time at which it last gave them up. */
final class FormerLabels {
    private static final int MAX_COUNT = 16;
    private static final long UNDATED = Long.MAX_VALUE;

    /** Oldest first. */
    private final Map<SortedMap<String, String>, Long> endTimesMs = new LinkedHashMap<>();

    /** They end at the next {@link #dateLabels}. */
    void addLabels(SortedMap<String, String> labels) {
        endTimesMs.remove(labels);
        endTimesMs.put(labels, UNDATED);
        if (endTimesMs.size() > MAX_COUNT) {
            endTimesMs.remove(endTimesMs.keySet().iterator().next());
        }
    }

    void dateLabels(long nowMs) {
        endTimesMs.replaceAll((labels, endMs) -> endMs == UNDATED ? nowMs : endMs);
    }

    /** Returns when the site last lost labels that {@code definition} selects, or {@link Long#MIN_VALUE}. */
    long findEndMs(RankingDefinition definition) {
        return endTimesMs.entrySet().stream()
                .filter(former -> definition.selectsSite(former.getKey()))
                .mapToLong(Map.Entry::getValue)
                .reduce(Long.MIN_VALUE, Math::max);
    }

    void write(BitWriter writer) {
        writer.writeList(endTimesMs.entrySet(), former -> {
            Labels.writeLabels(writer, former.getKey());
            writer.writeLong(former.getValue());
        });
    }

    void read(BitReader reader) {
        for (int count = reader.readInt("former label count"); count > 0; count--) {
            endTimesMs.put(Labels.readLabels(reader), reader.readLong());
        }
    }
}
