package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.Collections;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * An API token that the replicated state holds.
 *
 * @param hash of its secret, which no replica stores
 * @param rankings the only ones that it may see; empty if it has no such limit
 */
public record NamedToken(String name, String hash, Scope scope, SortedSet<String> rankings, long createdAtMs) {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    /** Declaration order is part of the format. */
    public enum Scope {
        READ,
        QUERY,
        ADMIN
    }

    /** Throws {@link IllegalArgumentException} for an invalid name, or for {@code rankings} that {@code scope} would bypass. */
    public NamedToken {
        checkName(name);
        rankings.forEach(RankingDefinition::checkName);
        if (rankings.size() > RankingCatalog.MAX_RANKINGS) {
            throw new IllegalArgumentException(
                    "rankings has " + rankings.size() + " names, and the limit is " + RankingCatalog.MAX_RANKINGS);
        } else if (!rankings.isEmpty() && scope != Scope.READ) {
            throw new IllegalArgumentException(
                    "a token with rankings must have scope=read, because a query or a command can show any key");
        }
        rankings = Collections.unmodifiableSortedSet(new TreeSet<>(rankings));
    }

    public static void checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("token name='" + name
                    + "' must be 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit");
        }
    }

    public void write(BitWriter writer) {
        writer.writeString(name);
        writer.writeString(hash);
        writer.writeEnum(scope);
        writer.writeList(rankings, writer::writeString);
        writer.writeLong(createdAtMs);
    }

    public static NamedToken read(BitReader reader) {
        return new NamedToken(
                reader.readString(),
                reader.readString(),
                reader.readEnum(Scope.class),
                new TreeSet<>(reader.readList(reader::readString)),
                reader.readLong());
    }
}
