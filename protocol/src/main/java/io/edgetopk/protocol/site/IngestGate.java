package io.edgetopk.protocol.site;

import io.edgetopk.protocol.message.Message.Confirmation;
import io.edgetopk.protocol.message.Message.Refusal;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a site may acknowledge events. Only the leader's {@link Confirmation} opens the gate, because only it can
 * tell that the log is the site's current one. The gate then stays open through any outage, until a leader refuses the log or the process.
 */
final class IngestGate {
    private final String siteId;
    private final LogMetadata log;
    /** Those that wait for a confirmation, by its lowest sequence. */
    private final NavigableMap<Long, Runnable> listeners = new TreeMap<>();

    private boolean isConfirmed;
    private long latestSequence;
    private long sentSequence;
    private long openingSequence;
    private Refusal.@Nullable Reason refusal;

    IngestGate(String siteId, LogMetadata log) {
        this.siteId = siteId;
        this.log = log;
        closeUntilConfirmed();
    }

    /** Call it when the registration of a session is saved, which fixes the rankings that the log counts. */
    void handleSession() {
        refusal = null;
        sentSequence = 0;
    }

    /** Runs {@code listener} once the leader has confirmed this process after this call. */
    void requestConfirmation(Runnable listener) {
        listeners.put(++latestSequence, listener);
    }

    /** Returns the sequence of the request that this session has yet to send. */
    OptionalLong takeUnsentRequest() {
        if (listeners.isEmpty() || sentSequence == latestSequence) {
            return OptionalLong.empty();
        }
        sentSequence = latestSequence;
        return OptionalLong.of(sentSequence);
    }

    void handleConfirmation(Confirmation confirmation) {
        while (!listeners.isEmpty() && listeners.firstKey() <= confirmation.sequence()) {
            listeners.pollFirstEntry().getValue().run();
        }
    }

    /** Only the reply to a later request opens the gate again. */
    void closeUntilConfirmed() {
        isConfirmed = false;
        listeners.remove(openingSequence);
        requestConfirmation(() -> isConfirmed = true);
        openingSequence = latestSequence;
    }

    void handleRefusal(Refusal.Reason reason) {
        refusal = reason;
        closeUntilConfirmed();
    }

    boolean isConfirmed() {
        return isConfirmed;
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
            case OTHER_HISTORY ->
                "site " + siteId
                        + " was connected to another cluster with the same id, which has deleted a ranking or closed a period:"
                        + " restore its data directory, or give those counts up with 'edgetopk sites reset'";
            case TOO_MANY_SITES -> "the cluster has reached its limit of sites";
            case LOG_OF_OTHER_SITE ->
                "the log of site " + siteId + " is also registered under another site, so its events would count twice:"
                        + " give the copy an empty data directory, or merge it if a reset has replaced it";
            case OTHER_PROCESS -> "another process of site " + siteId + " is running: stop one of the two";
            case MERGED_LOG ->
                "the log of site " + siteId + " is merged into another site: stop this site and its mirrors";
        });
    }
}
