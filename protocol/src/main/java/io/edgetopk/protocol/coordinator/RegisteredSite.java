package io.edgetopk.protocol.coordinator;

import java.util.Map;

/**
 * What holds for a site in all rankings.
 *
 * @param hasLog false from a rebuild or a reset until the site connects
 * @param wireVersion that of its last session, or 1 before the first
 * @param clockOffsetMs its wall clock minus the leader's, or 0 if they agree
 */
public record RegisteredSite(
        String id,
        Answer.SiteState state,
        boolean reachable,
        boolean hasLog,
        int wireVersion,
        long clockOffsetMs,
        Map<String, String> labels) {}
