package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.coordinator.Answer.SiteState;
import io.edgetopk.protocol.message.Message.StreamId;

/** The replicated state of one registered site. Only {@link ReplicatedState} and its snapshot codec write to it. */
final class SiteRecord {
    /** A seal time from another leader's clock, or none at all. */
    static final long UNKNOWN_TIME = Long.MIN_VALUE;

    final String id;
    int generation = 1;

    /** 0 until a log connects. */
    long logId;

    StreamId streamId = StreamId.NONE;
    long sequence;
    Certificate certificate = Certificate.EMPTY;
    long sealedAtMs = UNKNOWN_TIME;
    SiteState state = SiteState.ACTIVE;
    boolean reachable;

    /** True for a site on the roster of a rebuilt cluster, until it reports. No answer exists meanwhile. */
    boolean awaited;

    SiteRecord(String id) {
        this.id = id;
    }
}
