package io.edgetopk.protocol.coordinator.query;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of the queries, of the retained records, or of the rankings whose time to live has ended.
 *
 * @param queryId the query that the command starts or cancels
 * @param definition of the query for {@link Kind#START}, of the retention for {@link Kind#RETAIN}, and otherwise null
 */
public record QueryCommand(
        Kind kind, String queryId, @Nullable RankingDefinition definition) {
    public static final QueryCommand REMOVE_ENDED = new QueryCommand(Kind.REMOVE_ENDED, "", null);

    /** Declaration order is part of the format. */
    public enum Kind {
        START,
        CANCEL,
        /** Sets the retention. It starts an empty query, whose result names the sites that have applied it. */
        RETAIN,
        /** Ends the retention and every query, and starts an empty one likewise. */
        PURGE,
        /** Takes the queries that have a result, and the expired rankings, out of the catalog. */
        REMOVE_ENDED
    }

    public static QueryCommand ofStart(String queryId, RankingDefinition definition) {
        return new QueryCommand(Kind.START, queryId, definition);
    }

    public static QueryCommand ofCancel(String queryId) {
        return new QueryCommand(Kind.CANCEL, queryId, null);
    }

    public static QueryCommand ofRetain(String queryId, List<String> fields, Window.Retention retention) {
        var projection = new RecordProjection(fields, "", List.of(), null);
        return new QueryCommand(Kind.RETAIN, queryId, new RankingDefinition(projection, retention, 1, false));
    }

    public static QueryCommand ofPurge(String queryId) {
        return new QueryCommand(Kind.PURGE, queryId, null);
    }

    public void write(BitWriter writer) {
        writer.writeEnum(kind);
        writer.writeString(queryId);
        writer.writeNullable(definition, present -> present.write(writer));
    }

    public static QueryCommand read(BitReader reader) {
        return new QueryCommand(
                reader.readEnum(Kind.class),
                reader.readString(),
                reader.readBoolean() ? RankingDefinition.read(reader) : null);
    }
}
