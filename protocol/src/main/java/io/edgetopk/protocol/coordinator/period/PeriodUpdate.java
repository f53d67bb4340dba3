package io.edgetopk.protocol.coordinator.period;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.ranking.CalendarCodec;
import io.edgetopk.protocol.ranking.Window;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The transitions of one log entry. See {@link PeriodLedger}.
 *
 * @param catalogVersion the update is refused for any other
 * @param assumesNoSite true if every site was retired, so that a period closes without copies. The update is refused once a site is not.
 * @param closings by ranking name. The catalog chooses each {@code countsId}.
 * @param parts of the answers to decide
 * @param releasedIds the answers that a majority of the replicas has stored
 * @param skippedIds the final answers that an operator gives up
 */
public record PeriodUpdate(
        int catalogVersion,
        boolean assumesNoSite,
        SortedMap<String, Window.Closing> closings,
        List<AnswerPart> parts,
        List<AnswerId> releasedIds,
        List<AnswerId> skippedIds) {
    public static PeriodUpdate ofClosings(int catalogVersion, SortedMap<String, Window.Closing> closings) {
        return new PeriodUpdate(catalogVersion, false, closings, List.of(), List.of(), List.of());
    }

    /** Gives up the final answer of {@code closing}, unless the period has been decided meanwhile. */
    public static PeriodUpdate ofSkip(int catalogVersion, ClosingPeriod closing) {
        return new PeriodUpdate(
                catalogVersion, false, new TreeMap<>(), List.of(), List.of(), List.of(closing.getFinalId()));
    }

    public static PeriodUpdate read(BitReader reader) {
        int catalogVersion = reader.readInt("catalogVersion");
        boolean assumesNoSite = reader.readBoolean();
        SortedMap<String, Window.Closing> closings = new TreeMap<>();
        for (int count = reader.readInt("closing count"); count > 0; count--) {
            closings.put(reader.readString(), CalendarCodec.readClosing(reader));
        }
        return new PeriodUpdate(
                catalogVersion,
                assumesNoSite,
                closings,
                reader.readList(() -> AnswerPart.read(reader)),
                reader.readList(() -> AnswerId.read(reader)),
                reader.readList(() -> AnswerId.read(reader)));
    }

    public void write(BitWriter writer) {
        writer.writeUnsigned(catalogVersion);
        writer.writeBoolean(assumesNoSite);
        writer.writeList(closings.entrySet(), entry -> {
            writer.writeString(entry.getKey());
            CalendarCodec.writeClosing(writer, entry.getValue());
        });
        writer.writeList(parts, part -> part.write(writer));
        writer.writeList(releasedIds, id -> id.write(writer));
        writer.writeList(skippedIds, id -> id.write(writer));
    }
}
