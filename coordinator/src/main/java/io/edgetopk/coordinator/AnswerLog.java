package io.edgetopk.coordinator;

import io.edgetopk.protocol.coordinator.Answer;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the changes between answers that an operator should know of. */
final class AnswerLog {
    private static final int MAX_LISTED_SITES = 10;
    private static final Logger LOG = LoggerFactory.getLogger(AnswerLog.class);

    private AnswerLog() {}

    static void logChanges(Answer previous, Answer current) {
        if (current.status() != previous.status()) {
            switch (current.status()) {
                case LIVE ->
                    LOG.info("The ranking is live: {} sites", current.sites().size());
                case DEGRADED ->
                    LOG.warn("The ranking is degraded: stale {}", abbreviateIds(findIds(current, Answer.Site::stale)));
                case BLOCKED ->
                    LOG.warn(
                            "The ranking is blocked: {}, {}",
                            current.blockedReason(),
                            abbreviateIds(current.blockedBy()));
            }
        }
        logSetChange("Unreachable", previous, current, site -> !site.reachable());
        logSetChange("With a lost log", previous, current, site -> site.state() == Answer.SiteState.LOG_LOST);
    }

    private static void logSetChange(String label, Answer previous, Answer current, Predicate<Answer.Site> condition) {
        List<String> ids = findIds(current, condition);
        if (!ids.equals(findIds(previous, condition))) {
            LOG.info("{}: {}", label, abbreviateIds(ids));
        }
    }

    private static List<String> findIds(Answer answer, Predicate<Answer.Site> condition) {
        return answer.sites().stream().filter(condition).map(Answer.Site::id).toList();
    }

    private static String abbreviateIds(List<String> ids) {
        int omittedCount = ids.size() - MAX_LISTED_SITES;
        return omittedCount > 0
                ? "sites " + ids.subList(0, MAX_LISTED_SITES) + " and " + omittedCount + " more"
                : "sites " + ids;
    }
}
