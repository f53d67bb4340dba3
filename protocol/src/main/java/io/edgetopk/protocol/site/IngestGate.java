package io.edgetopk.protocol.site;

import io.edgetopk.protocol.message.Message.Refusal;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides whether a site may acknowledge events, from what the coordinator has said about its log. */
final class IngestGate {
    /** How long a restarted site lets the coordinator check its log before it acknowledges without that check. */
    private static final long LOG_CHECK_TIMEOUT_MS = 2500;

    private final String siteId;
    private final LogMetadata log;
    private long logCheckDeadlineMs;
    private Refusal.@Nullable Reason refusal;

    IngestGate(String siteId, LogMetadata log, long nowMs) {
        this.siteId = siteId;
        this.log = log;
        logCheckDeadlineMs = nowMs + LOG_CHECK_TIMEOUT_MS;
    }

    /** Records the leader's answer to a hello: a refusal, or null for a session. */
    void handleAnswer(Refusal.@Nullable Reason reason) {
        refusal = reason;
        logCheckDeadlineMs = Long.MAX_VALUE;
    }

    void handleTimer(long nowMs) {
        if (nowMs >= logCheckDeadlineMs) {
            logCheckDeadlineMs = Long.MAX_VALUE;
        }
    }

    long getNextDeadlineMs() {
        return logCheckDeadlineMs;
    }

    boolean isRefusedAs(Refusal.Reason reason) {
        return refusal == reason;
    }

    Optional<String> getIngestRefusal() {
        Optional<Registration> registration = log.getRegistration();
        if (refusal == Refusal.Reason.OTHER_PROCESS || refusal == Refusal.Reason.LOG_OF_OTHER_SITE) {
            return getCoordinatorRefusal();
        } else if (refusal == Refusal.Reason.OTHER_LOG
                || registration.filter(Registration::diverged).isPresent()) {
            return Optional.of("the log of site " + siteId + " lacks events that the site has reported:"
                    + " restore its data directory, or give those events up with 'edgetopk sites reset'");
        } else if (registration.isEmpty()) {
            return getCoordinatorRefusal()
                    .or(() -> Optional.of("site " + siteId + " has not registered with the coordinator yet"));
        } else if (logCheckDeadlineMs != Long.MAX_VALUE) {
            return Optional.of("site " + siteId + " is starting: the coordinator is checking its log");
        }
        return Optional.empty();
    }

    Optional<String> getCoordinatorRefusal() {
        return Optional.ofNullable(refusal).map(reason -> switch (reason) {
            case OTHER_LOG -> "site " + siteId + " is registered with another log";
            case OTHER_CLUSTER -> "the log of site " + siteId + " belongs to another cluster";
            case TOO_MANY_SITES -> "the cluster has reached its limit of sites";
            case LOG_OF_OTHER_SITE ->
                "the log of site " + siteId + " is also registered under another site, so its events would count twice:"
                        + " give the copy an empty data directory";
            case OTHER_PROCESS -> "another process of site " + siteId + " is running: stop one of the two";
            case OLD_REPLICAS ->
                "site " + siteId + " is newer than a coordinator replica: upgrade and start all replicas";
        });
    }
}
