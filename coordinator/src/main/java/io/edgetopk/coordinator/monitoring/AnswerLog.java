package io.edgetopk.coordinator.monitoring;

import io.edgetopk.protocol.coordinator.Answer;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the changes between answers that an operator should know of. Not thread-safe. */
public final class AnswerLog {
    private static final int MAX_LISTED_SITES = 10;

    /** Hundreds of sites can come or go within a second, each in a version of its own. */
    private static final long MIN_SITE_LOG_INTERVAL_MS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(AnswerLog.class);

    private final String rankingName;
    private Answer.@Nullable Status status;
    private List<String> unreachableSites = List.of();
    private List<String> lostLogSites = List.of();
    private long nextSiteLogMs;

    /** The last version whose sites were compared. */
    private long comparedVersion;

    public AnswerLog(String rankingName) {
        this.rankingName = rankingName;
    }

    public void logChanges(Answer answer, long nowMs) {
        if (answer.status() != status) {
            status = answer.status();
            logStatus(answer);
        }
        if (nowMs >= nextSiteLogMs && answer.version() != comparedVersion) {
            comparedVersion = answer.version();
            List<Answer.Site> flagged = answer.sites().listFlaggedSites();
            unreachableSites =
                    logIfChanged("Unreachable", unreachableSites, findIds(flagged, site -> !site.reachable()), nowMs);
            lostLogSites = logIfChanged(
                    "With a lost log",
                    lostLogSites,
                    findIds(flagged, site -> site.state() == Answer.SiteState.LOG_LOST),
                    nowMs);
        }
    }

    private List<String> logIfChanged(String label, List<String> previous, List<String> current, long nowMs) {
        if (!current.equals(previous)) {
            LOG.info("{} in ranking {}: {}", label, rankingName, abbreviateIds(current));
            nextSiteLogMs = nowMs + MIN_SITE_LOG_INTERVAL_MS;
        }
        return current;
    }

    private void logStatus(Answer answer) {
        switch (answer.status()) {
            case LIVE ->
                LOG.info(
                        "Ranking {} is live: {} sites",
                        rankingName,
                        answer.sites().size());
            case DEGRADED ->
                LOG.warn(
                        "Ranking {} is degraded; stale: {}",
                        rankingName,
                        abbreviateIds(findIds(answer.sites().listStaleOrFlaggedSites(), Answer.Site::stale)));
            case BLOCKED ->
                LOG.warn(
                        "Ranking {} is blocked ({}) by {}",
                        rankingName,
                        answer.blockedReason(),
                        abbreviateIds(answer.blockedBy()));
        }
    }

    private static List<String> findIds(List<Answer.Site> sites, Predicate<Answer.Site> condition) {
        return sites.stream().filter(condition).map(Answer.Site::id).toList();
    }

    private static String abbreviateIds(List<String> ids) {
        int omittedCount = ids.size() - MAX_LISTED_SITES;
        if (omittedCount > 0) {
            return String.join(", ", ids.subList(0, MAX_LISTED_SITES)) + " and " + omittedCount + " more";
        }
        return ids.isEmpty() ? "no site" : String.join(", ", ids);
    }
}
