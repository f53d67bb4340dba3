package io.edgetopk.protocol.site;

import io.edgetopk.protocol.message.Message.Refusal;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a site may acknowledge events. Only a session opens the gate, because only the leader can tell that the
 * log is the site's current one. The gate then stays open through any outage, until a leader refuses the log or the process.
 */
final class IngestGate {
    private final String siteId;
    private final LogMetadata log;
    private boolean isConfirmed;
    private Refusal.@Nullable Reason refusal;

    IngestGate(String siteId, LogMetadata log) {
        this.siteId = siteId;
        this.log = log;
    }

    /** Call it when the registration of a session is saved, which fixes the rankings that the log counts. */
    void handleSession() {
        refusal = null;
        isConfirmed = true;
    }

    /** Closes the gate at once, since a full disk can prevent saving a {@link Registration#diverged()} registration. */
    void handleDivergence() {
        isConfirmed = false;
    }

    void handleRefusal(Refusal.Reason reason) {
        refusal = reason;
        // OLD_REPLICAS states nothing about the log or the process, so it neither gives nor ends a confirmation.
        isConfirmed &= reason == Refusal.Reason.OLD_REPLICAS;
    }

    boolean isRefusedAs(Refusal.Reason reason) {
        return refusal == reason;
    }

    Optional<String> getIngestRefusal() {
        Optional<Registration> registration = log.getRegistration();
        boolean isDiverged = registration.filter(Registration::diverged).isPresent();
        if (isConfirmed && !isDiverged) {
            return Optional.empty();
        } else if (refusal == Refusal.Reason.OTHER_LOG || (refusal == null && isDiverged)) {
            return Optional.of("the log of site " + siteId + " lacks events that the site has reported:"
                    + " restore its data directory, or give those events up with 'edgetopk sites reset'");
        }
        return getCoordinatorRefusal()
                .or(() -> Optional.of(
                        registration.isEmpty()
                                ? "site " + siteId + " has not registered with the coordinator yet"
                                : "site " + siteId + " is starting: the coordinator has not confirmed its log yet"));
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
            case MERGED_LOG ->
                "the log of site " + siteId + " is merged into another site: stop this site and its mirrors";
        });
    }
}
