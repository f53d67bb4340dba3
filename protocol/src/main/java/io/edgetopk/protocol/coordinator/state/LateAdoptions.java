package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.ClockOffsets;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.ranking.LogSummary;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * The sites that may have acknowledged events after a ranking's creation and before their adoption of it.
 *
 * <p>A creation is confirmed once each site has reported the ranking or is unreachable. So only a site that is unreachable before
 * its first report can have such events, and they lie between its certified watermark at the creation and its {@code first}. That
 * range is its <i>gap</i>. No clock takes part, except in when a window has passed it.
 *
 * <p>A backfill lowers {@code first}, and the site's certificate then bounds the times of all earlier positions. Those are a gap for as long
 * as one can be later than the time from which the ranking counts.
 */
public final class LateAdoptions {
    /** No position. */
    public static final long NO_GAP = 0;

    static final long OPEN_END = Long.MAX_VALUE;

    /** Declaration order is part of the snapshot format. */
    enum Phase {
        /** Reachable since the creation. Its first report removes it. */
        EXPECTED,
        ABSENT,
        ADOPTED
    }

    /**
     * The events of a site from position {@code first} to before its adoption. None is later than {@code endMs}.
     *
     * @param filledFirst how far a backfill has got. An answer with an older proof also lacks the events from there on.
     * @param isWholeLog true for a retired or merged site that has not reported the ranking, so that the gap exceeds its watermark
     */
    record Gap(long first, long endMs, long filledFirst, boolean isWholeLog) {
        static final Gap NONE = new Gap(NO_GAP, OPEN_END);

        Gap(long first, long endMs) {
            this(first, endMs, Long.MAX_VALUE);
        }

        Gap(long first, long endMs, long filledFirst) {
            this(first, endMs, filledFirst, false);
        }

        static Gap createUnreported(long first, long endMs) {
            return new Gap(first, endMs, 1, true);
        }

        boolean lacksWholeLog(long windowStartMs) {
            return isWholeLog && windowStartMs <= endMs;
        }

        /** Returns the first position that an answer from {@code answerFirst} and {@code windowStartMs} on lacks, or {@link #NO_GAP}. */
        long findFirst(long answerFirst, long windowStartMs) {
            if ((first != NO_GAP && first < answerFirst && windowStartMs <= endMs) || lacksWholeLog(windowStartMs)) {
                return first;
            }
            return filledFirst < answerFirst ? filledFirst : NO_GAP;
        }
    }

    /** @param endMs no event of the gap is later */
    private record Adoption(Phase phase, long gapFirst, long endMs) {}

    /** By site id. */
    private final SortedMap<String, Adoption> adoptions = new TreeMap<>();

    /** The sites of {@link #adoptions} that are not {@link Phase#ADOPTED}. Only those can change. */
    private final SortedSet<String> pendingIds = new TreeSet<>();

    private RankingCatalog.Entry ranking;

    /** Starts with the absent sites that the catalog has kept for a rebuild. */
    LateAdoptions(RankingCatalog.Entry ranking) {
        this.ranking = ranking;
        ranking.absentWatermarks()
                .forEach((siteId, watermark) ->
                        putAdoption(siteId, new Adoption(Phase.ABSENT, watermark + 1, OPEN_END)));
    }

    /** Call once the catalog has what is known at the creation. */
    void setEntry(RankingCatalog.Entry created) {
        ranking = created;
    }

    /** Nobody fills the events of a site that has ended or lost the labels in the backfill's interval, or was merged without having adopted the ranking. */
    Gap findGap(RankedSite ranked) {
        SiteRecord site = ranked.site;
        Coverage coverage = ranked.certificate.coverage();
        boolean isUnreported = ranked.sequence == 0 && coverage.watermark() == 0;
        long endMs = ranked.isSelected()
                ? site.endedAtMs
                : Math.min(site.endedAtMs, site.formerLabels.findEndMs(ranking.definition()));
        if (isUnreported && ranking.hasBackfill() && ranked.isRetired() && endMs > ranking.countedFromMs()) {
            return Gap.createUnreported(1, endMs);
        } else if (isUnreported
                && site.merge != null
                && !site.merge.log().rankings().containsKey(ranking.getCountsId())) {
            Adoption adoption = adoptions.get(site.id);
            long first = adoption == null ? 1 : adoption.gapFirst();
            LogSummary log = site.merge.log();
            if (first <= log.watermark() && mayFollowCreation(site, log, adoption != null)) {
                return Gap.createUnreported(
                        first, log.latestTimeMs() == LogSummary.UNKNOWN_TIME ? site.endedAtMs : log.latestTimeMs());
            }
        }
        return findGap(site, coverage);
    }

    /** A site that regains the labels starts no backfill, so it still lacks what it saved when it had them before the creation. */
    Gap findGap(SiteRecord site, Coverage coverage) {
        long labelEndMs = ranking.hasBackfill() && coverage.gaps().isEmpty() && adoptions.containsKey(site.id)
                ? site.formerLabels.findEndMs(ranking.definition())
                : Long.MIN_VALUE;
        return labelEndMs > ranking.countedFromMs() && coverage.first() > 1
                ? new Gap(1, labelEndMs, coverage.first())
                : findGap(site.id, coverage);
    }

    /** {@code wasExpected} is false if the site was merged before the creation, or if a rebuild has lost that knowledge. */
    private boolean mayFollowCreation(SiteRecord site, LogSummary log, boolean wasExpected) {
        boolean hasEndedLater = site.endedAtMs > ranking.createdAtMs();
        if (log.latestTimeMs() == LogSummary.UNKNOWN_TIME) {
            return wasExpected && hasEndedLater;
        }
        return wasExpected
                ? log.latestTimeMs() >= getEarliestCreationMs()
                : hasEndedLater && log.latestTimeMs() >= ranking.createdAtMs();
    }

    /** Returns the gap of the site whose latest certificate has {@code coverage}. */
    Gap findGap(String siteId, Coverage coverage) {
        Adoption adoption = adoptions.get(siteId);
        adoption = adoption == null || adoption.phase() == Phase.EXPECTED ? null : adoption;
        boolean isAdoptionFilled =
                adoption == null || (adoption.phase() == Phase.ADOPTED && coverage.first() <= adoption.gapFirst());
        if (coverage.gaps().isEmpty() && isAdoptionFilled && ranking.hasBackfill()) {
            // The backfill has reached position 1, or a reset has emptied the certificate. The latest proof can be from
            // before that.
            return new Gap(NO_GAP, OPEN_END, coverage.first());
        } else if (coverage.gaps().isEmpty()) {
            // The directory of a site that has never reported can be merged in the middle of its backfill.
            return adoption == null
                    ? Gap.NONE
                    : new Gap(
                            ranking.hasBackfill() && adoption.phase() == Phase.ABSENT ? 1 : adoption.gapFirst(),
                            adoption.endMs());
        }
        long priorTimeMs = coverage.gaps().get(0).untilMs();
        if (ranking.hasBackfill() && priorTimeMs >= ranking.countedFromMs()) {
            return new Gap(1, priorTimeMs, coverage.first());
        } else if (adoption != null
                && adoption.gapFirst() < coverage.first()
                && priorTimeMs >= getEarliestCreationMs()) {
            return new Gap(adoption.gapFirst(), Math.min(adoption.endMs(), priorTimeMs), coverage.first());
        } else if (ranking.hasBackfill() || adoption != null) {
            long minFirst = adoption == null || ranking.hasBackfill() ? 1 : adoption.gapFirst();
            return new Gap(NO_GAP, OPEN_END, Math.max(minFirst, coverage.first()));
        }
        return Gap.NONE;
    }

    /** Returns true if the positions before those of {@code coverage} can have events that the ranking's backfill promises. */
    boolean lacksBackfill(Coverage coverage) {
        return ranking.hasBackfill()
                && coverage.first() > 1
                && !coverage.gaps().isEmpty()
                && coverage.gaps().get(0).untilMs() >= Math.max(coverage.windowStartMs(), ranking.countedFromMs());
    }

    /** Returns a time before which no site has dated a batch that followed the creation. */
    private long getEarliestCreationMs() {
        return ranking.isCreationTimeConfirmed() ? ranking.createdAtMs() - ClockOffsets.TOLERANCE_MS : Long.MIN_VALUE;
    }

    /** Call at the ranking's creation. Returns the watermarks of the sites that are absent already. A merged site's log has ended. */
    Map<String, Long> expectSites(Collection<RankedSite> sites) {
        Map<String, Long> absentWatermarks = new TreeMap<>();
        for (RankedSite ranked : sites) {
            if (ranked.site.getMerge() == null) {
                putAdoption(ranked.getId(), new Adoption(Phase.EXPECTED, ranked.site.certifiedWatermark + 1, OPEN_END));
                if (!ranked.isReachable()) {
                    absentWatermarks.put(ranked.getId(), ranked.site.certifiedWatermark);
                }
            }
        }
        return absentWatermarks;
    }

    /** Call after each entry, before its answers are published. {@code timeMs} is an upper bound on the time. */
    void update(RankingState state, LongSupplier timeMs) {
        for (String siteId : List.copyOf(pendingIds)) {
            Adoption adoption = Objects.requireNonNull(adoptions.get(siteId));
            RankedSite site = state.findSite(siteId);
            if (site == null) {
                continue;
            } else if (site.sequence > 0 && adoption.phase() == Phase.EXPECTED) {
                adoptions.remove(siteId);
                pendingIds.remove(siteId);
            } else if (site.sequence > 0) {
                putAdoption(siteId, new Adoption(Phase.ADOPTED, adoption.gapFirst(), timeMs.getAsLong()));
            } else if (site.site.getMerge() != null && adoption.endMs() == OPEN_END) {
                putAdoption(siteId, new Adoption(Phase.ABSENT, adoption.gapFirst(), timeMs.getAsLong()));
            } else if (!site.isReachable()) {
                putAdoption(siteId, new Adoption(Phase.ABSENT, adoption.gapFirst(), adoption.endMs()));
            }
            state.markChanged(site);
        }
    }

    /** Call when {@code holderId} takes over the certificate of {@code siteId}. */
    void copyGap(String siteId, String holderId) {
        Adoption adoption = adoptions.get(siteId);
        if (adoption != null && adoption.phase() == Phase.ADOPTED) {
            putAdoption(holderId, adoption);
        }
    }

    void write(BitWriter writer) {
        writer.writeList(adoptions.entrySet(), entry -> {
            writer.writeString(entry.getKey());
            writer.writeEnum(entry.getValue().phase());
            writer.writeUnsigned(entry.getValue().gapFirst());
            writer.writeLong(entry.getValue().endMs());
        });
    }

    void read(BitReader reader) {
        adoptions.clear();
        pendingIds.clear();
        for (int count = reader.readInt("adoption count"); count > 0; count--) {
            putAdoption(
                    reader.readString(),
                    new Adoption(reader.readEnum(Phase.class), reader.readUnsigned(), reader.readLong()));
        }
    }

    private void putAdoption(String siteId, Adoption adoption) {
        adoptions.put(siteId, adoption);
        if (adoption.phase() == Phase.ADOPTED) {
            pendingIds.remove(siteId);
        } else {
            pendingIds.add(siteId);
        }
    }
}
