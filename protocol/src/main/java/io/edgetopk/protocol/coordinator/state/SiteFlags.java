package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Answer.SiteState;
import io.edgetopk.protocol.ranking.SiteEntry;

/**
 * What an answer shows of a site's present state in one ranking, whatever the age of its proof. See {@link Answer.Site}.
 *
 * @param lostBeforeMs {@link SiteEntry#NO_LOSS} unless it follows the time from which the ranking counts
 */
record SiteFlags(
        boolean isReachable,
        SiteState state,
        boolean isForked,
        long clockOffsetMs,
        int laggingSenders,
        LateAdoptions.Gap gap,
        long lostBeforeMs) {

    /** The only instance with its values, which nearly all sites have. */
    static final SiteFlags NORMAL =
            new SiteFlags(true, SiteState.ACTIVE, false, 0, 0, LateAdoptions.Gap.NONE, SiteEntry.NO_LOSS);

    /** A site that has neither the ranking's labels nor its counts is retired in it. */
    static SiteFlags capture(RankedSite ranked, RankingState ranking) {
        SiteRecord site = ranked.site;
        boolean isSelected = ranked.isSelected();
        SiteState state = isSelected ? site.getState() : SiteState.RETIRED;
        var flags = new SiteFlags(
                ranked.isReachable(),
                state,
                isSelected && site.forked,
                isSelected ? site.status.clockOffsetMs() : 0,
                state == SiteState.RETIRED ? 0 : site.status.laggingSenders(),
                ranked.findGap(),
                site.lostBeforeMs > ranking.getCountedFromMs() ? site.lostBeforeMs : SiteEntry.NO_LOSS);
        return flags.equals(NORMAL) ? NORMAL : flags;
    }

    /** Returns true if an answer from {@code first} and {@code windowStartMs} on shows none of these flags. */
    boolean areHiddenAt(long first, long windowStartMs) {
        return gap.findFirst(first, windowStartMs) == LateAdoptions.NO_GAP
                && NORMAL.equals(new SiteFlags(
                        isReachable, state, isForked, clockOffsetMs, laggingSenders, NORMAL.gap, lostBeforeMs));
    }

    static SiteFlags of(Answer.Site site) {
        var flags = new SiteFlags(
                site.reachable(),
                site.state(),
                site.forked(),
                site.clockOffsetMs(),
                site.laggingSenders(),
                site.gapFirst() > site.watermark()
                        ? LateAdoptions.Gap.createUnreported(site.gapFirst(), LateAdoptions.OPEN_END)
                        : new LateAdoptions.Gap(site.gapFirst(), LateAdoptions.OPEN_END),
                site.lostBeforeMs());
        return flags.equals(NORMAL) ? NORMAL : flags;
    }
}
