package io.edgetopk.protocol.site;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.VersionEra;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;

/**
 * What a site saves of the coordinator's answer to its hello.
 *
 * @param diverged true if the log lacks events that the site has certified
 * @param versionEra the {@link VersionEra} in which a rebuilt cluster must continue, or 0 if none is known
 * @param catalog all rankings of the cluster, for a rebuild
 * @param labels the site's, which select the rankings that count its new events
 * @param retainedCountsIds the rankings that earlier labels selected. The log keeps their counts, and adds no event to them.
 */
public record Registration(
        long clusterId,
        int generation,
        boolean diverged,
        int versionEra,
        RankingCatalog catalog,
        SortedMap<String, String> labels,
        Set<Integer> retainedCountsIds) {
    /** No cluster has this id, with which format version 2 starts. It precedes the number of any later version. */
    private static final long VERSION_MARKER = 0;

    /** Creates the registration of a site without labels. */
    public Registration(long clusterId, int generation, boolean diverged, int versionEra, RankingCatalog catalog) {
        this(clusterId, generation, diverged, versionEra, catalog, Labels.NONE, Set.of());
    }

    /** Creates a registration of format version 1. */
    public Registration(long clusterId, int generation, boolean diverged) {
        this(clusterId, generation, diverged, 0, RankingCatalog.INITIAL);
    }

    /** Returns the rankings whose counts the log has. */
    public RankingCatalog getCountedRankings() {
        return getReportedRankings().selectLogged();
    }

    /** Returns the counted rankings, and the queries that select the site. */
    public RankingCatalog getReportedRankings() {
        return catalog.selectForSite(labels, retainedCountsIds);
    }

    /**
     * Returns, by the id of each log that has ended, the watermark up to which the cluster still counts that log. A
     * log that is absent has 0. It is the highest of the rankings' certificates, so that a sender which resumes there repeats no event.
     */
    public Map<Long, Long> getKeptWatermarks() {
        return catalog.sites().values().stream()
                .filter(site -> site.keptWatermark() > 0)
                .collect(Collectors.toMap(SiteEntry::logId, SiteEntry::keptWatermark, Math::max));
    }

    /** Returns the counts ids of the log's rankings that do not select {@code newLabels}. */
    public Set<Integer> findRetainedCountsIds(Map<String, String> newLabels) {
        return getCountedRankings().allEntries().stream()
                .filter(entry -> !entry.definition().selectsSite(newLabels))
                .map(RankingCatalog.Entry::getCountsId)
                .collect(Collectors.toUnmodifiableSet());
    }

    public byte[] toBytes() {
        BitWriter writer = new BitWriter();
        writer.writeLong(VERSION_MARKER);
        writer.writeUnsigned(FormatVersion.LATEST);
        writer.writeLong(clusterId);
        writer.writeUnsigned(generation);
        writer.writeBoolean(diverged);
        writer.writeUnsigned(versionEra);
        catalog.write(writer);
        Labels.writeLabels(writer, labels);
        RankingCatalog.writeCountsIds(writer, retainedCountsIds);
        return writer.toByteArray();
    }

    public static Registration fromBytes(byte[] bytes) {
        BitReader reader = new BitReader(bytes);
        checkRange("registration marker", reader.readLong(), VERSION_MARKER, VERSION_MARKER);
        reader.readFormatVersion("registration version");
        return new Registration(
                reader.readLong(),
                reader.readInt("generation"),
                reader.readBoolean(),
                reader.readInt("versionEra"),
                RankingCatalog.read(reader),
                Labels.readLabels(reader),
                RankingCatalog.readCountsIds(reader));
    }
}
