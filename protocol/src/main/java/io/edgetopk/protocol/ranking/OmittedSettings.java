package io.edgetopk.protocol.ranking;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.Map;

/** Which settings of a requested definition keep the values of an existing ranking. */
public record OmittedSettings(boolean k, boolean exactCounts, boolean grace, boolean zoneRules, boolean ttl) {
    public static final OmittedSettings NONE = new OmittedSettings(false, false, false, false, false);

    /** Takes the JSON object of a definition, which never has zone rules. */
    public static OmittedSettings fromFields(Map<String, ?> fields) {
        return new OmittedSettings(
                fields.get("k") == null,
                fields.get("exact_counts") == null,
                fields.get("grace") == null,
                true,
                fields.get("ttl") == null);
    }

    /** Returns {@code requested} with the omitted settings of {@code existing}, if both count the same events. */
    public RankingDefinition resolveDefinition(RankingDefinition requested, RankingDefinition existing) {
        if (!existing.countsSameEvents(requested)) {
            return requested;
        }
        Window window = requested.window();
        if (window instanceof Window.Calendar next && existing.window() instanceof Window.Calendar previous) {
            window = new Window.Calendar(
                    next.period(),
                    next.zoneId(),
                    (zoneRules && previous.zoneRules() != null ? previous : next).zoneRules(),
                    (grace ? previous : next).graceMs());
        }
        return new RankingDefinition(
                requested.projection(),
                window,
                (k ? existing : requested).k(),
                (exactCounts ? existing : requested).exactCounts(),
                requested.siteLabels(),
                (ttl ? existing : requested).ttlMs(),
                (requested.backfillMs() == RankingDefinition.DEFAULT_BACKFILL ? existing : requested).backfillMs());
    }

    public void write(BitWriter writer) {
        writer.writeBoolean(k);
        writer.writeBoolean(exactCounts);
        writer.writeBoolean(grace);
        writer.writeBoolean(zoneRules);
        writer.writeBoolean(ttl);
    }

    public static OmittedSettings read(BitReader reader) {
        return new OmittedSettings(
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean());
    }
}
