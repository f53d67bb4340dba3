package io.edgetopk.protocol.site;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.ranking.RankingCatalog;

/**
 * What a site saves of the coordinator's answer to its hello.
 *
 * @param diverged true if the log lacks events that the site has certified
 * @param versionEra the {@link VersionEra} in which a rebuilt cluster must continue, or 0 if none is known
 * @param catalog the rankings that the log counts
 */
public record Registration(long clusterId, int generation, boolean diverged, int versionEra, RankingCatalog catalog) {
    /** Creates a registration of format version 1. */
    public Registration(long clusterId, int generation, boolean diverged) {
        this(clusterId, generation, diverged, 0, RankingCatalog.INITIAL);
    }

    public byte[] toBytes() {
        BitWriter writer = new BitWriter();
        writer.writeLong(clusterId);
        writer.writeUnsigned(generation);
        writer.writeBoolean(diverged);
        writer.writeUnsigned(versionEra);
        catalog.write(writer);
        return writer.toByteArray();
    }

    public static Registration fromBytes(byte[] bytes) {
        BitReader reader = new BitReader(bytes);
        return new Registration(
                reader.readLong(),
                reader.readInt("generation"),
                reader.readBoolean(),
                reader.readInt("versionEra"),
                RankingCatalog.read(reader));
    }
}
