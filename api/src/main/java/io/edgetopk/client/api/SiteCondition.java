package io.edgetopk.client.api;

import java.util.Locale;
import java.util.function.Predicate;

/** A reason for which a {@link SiteSummary} counts and lists a site. See {@link TopK#listSiteIds} and {@link TopK#countSites}. */
public enum SiteCondition {
    /** In {@link TopK#blockedBy}. */
    BLOCKING(site -> false),
    /** In {@link TopK#excludedSites}. Such a site has no other condition. */
    EXCLUDED(site -> false),
    /** {@link #STALE}, and it does not report. */
    UNREACHABLE(site -> site.stale() && !site.reachable() && site.state() != TopK.SiteState.RETIRED),
    /** Stale, and not retired. */
    STALE(site -> site.stale() && site.state() != TopK.SiteState.RETIRED),
    FORKED(site -> Boolean.TRUE.equals(site.forked())),
    GAP_FIRST(site -> site.gapFirst() != null),
    CLOCK_OFFSET_MS(site -> site.clockOffsetMs() != null),
    LAGGING_SENDERS(site -> site.laggingSenders() > 0),
    LOST_BEFORE(site -> site.lostBefore() != null),
    RETIRED(site -> site.state() == TopK.SiteState.RETIRED);

    @SuppressWarnings("ImmutableEnumChecker") // The predicates have no state.
    private final Predicate<TopK.Site> predicate;

    SiteCondition(Predicate<TopK.Site> predicate) {
        this.predicate = predicate;
    }

    /** Returns its key in {@link SiteSummary#counts}. */
    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean isShownBy(TopK.Site site) {
        return predicate.test(site);
    }
}
