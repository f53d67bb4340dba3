package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.coordinator.Answer.SiteState;

/**
 * The states of a registered site, and every transition between them. docs/internals/sessions.md draws them. Declaration
 * order is part of the snapshot format.
 */
public enum SiteLifecycle {
    /** On the roster of a rebuilt cluster, and not connected yet. */
    AWAITED(SiteState.ACTIVE),
    /** On the roster, and back with a log that lacks its events. */
    AWAITED_LOG_LOST(SiteState.LOG_LOST),
    /** On the roster and connected, without a certificate in some ranking. */
    REJOINING(SiteState.ACTIVE),
    /** New or reset: it takes the next log that connects. Until then it can have its last log, with the certificates. */
    UNBOUND(SiteState.ACTIVE),
    ACTIVE(SiteState.ACTIVE),
    /** Back with another log, or with one that lacks certified events. */
    LOG_LOST(SiteState.LOG_LOST),
    RETIRED(SiteState.RETIRED),
    RETIRED_UNBOUND(SiteState.RETIRED),
    /** Its log has a receiver, which some ranking does not count it through. It never reports again. */
    MERGING(SiteState.ACTIVE),
    /** The same, but an operator has retired it, so that nothing waits for the receiver. */
    RETIRED_MERGING(SiteState.RETIRED),
    MERGED(SiteState.RETIRED);

    enum Event {
        /** The site's log has connected, or any log if the site has none. */
        OPEN_LOG,
        LOSE_LOG,
        CERTIFY,
        /** Every ranking has a certificate of the site. */
        FINISH_REJOIN,
        RETIRE,
        RESET,
        REGISTER_MERGE,
        /** Every ranking that the merge moves counts the log. */
        FINISH_MERGE,
        /** The receiver's certificate no longer lists the log. */
        LOSE_MERGE,
        /** An operator retires a merged site whose receiver is retired. */
        ABANDON_MERGE,
        /** A lost entry has ended the retirement. */
        RESTORE_RETURN,
        /** The cluster has lost entries, and with them what the site had reported last. */
        ROLL_BACK
    }

    /** What answers show. */
    final SiteState publishedState;

    SiteLifecycle(SiteState publishedState) {
        this.publishedState = publishedState;
    }

    /** Returns the state after {@code event}, or throws {@link IllegalStateException} if this state does not allow it. */
    SiteLifecycle getNext(Event event) {
        SiteLifecycle next = switch (event) {
            case OPEN_LOG -> isMerged() ? null : isAwaited() ? REJOINING : isUnbound() ? ACTIVE : this;
            case LOSE_LOG -> isAwaited() ? AWAITED_LOG_LOST : this == ACTIVE ? LOG_LOST : this;
            case CERTIFY -> !acceptsReports() ? null : isAwaited() ? REJOINING : ACTIVE;
            case FINISH_REJOIN -> this == REJOINING ? ACTIVE : null;
            case RETIRE ->
                switch (this) {
                    case AWAITED, AWAITED_LOG_LOST, UNBOUND, RETIRED_UNBOUND -> RETIRED_UNBOUND;
                    case REJOINING, ACTIVE, LOG_LOST, RETIRED -> RETIRED;
                    case MERGING, RETIRED_MERGING -> RETIRED_MERGING;
                    case MERGED -> MERGED;
                };
            case RESET -> isMerged() ? this : isRetired() ? RETIRED_UNBOUND : UNBOUND;
            case REGISTER_MERGE -> isMerged() ? this : isRetired() ? RETIRED_MERGING : MERGING;
            case FINISH_MERGE -> isMerged() ? MERGED : null;
            case LOSE_MERGE -> isMerged() ? MERGING : null;
            case ABANDON_MERGE -> isMerged() ? RETIRED_MERGING : null;
            case RESTORE_RETURN -> this == RETIRED ? ACTIVE : this == RETIRED_UNBOUND ? UNBOUND : this;
            case ROLL_BACK ->
                switch (this) {
                    case ACTIVE -> REJOINING;
                    case LOG_LOST -> AWAITED_LOG_LOST;
                    default -> this;
                };
        };
        if (next == null) {
            throw new IllegalStateException("event=" + event + " is illegal in lifecycle=" + this);
        }
        return next;
    }

    /** Returns true if a rebuilt cluster publishes no main answer until the site has left this state. */
    boolean isAwaited() {
        return this == AWAITED || this == AWAITED_LOG_LOST || this == REJOINING;
    }

    boolean isUnbound() {
        return this == UNBOUND || this == RETIRED_UNBOUND;
    }

    boolean isMerged() {
        return this == MERGING || this == RETIRED_MERGING || this == MERGED;
    }

    boolean isRetired() {
        return publishedState == SiteState.RETIRED;
    }

    boolean acceptsReports() {
        return this != AWAITED && !isUnbound() && !isMerged();
    }
}
