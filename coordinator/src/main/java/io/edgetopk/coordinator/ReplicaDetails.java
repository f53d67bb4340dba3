package io.edgetopk.coordinator;

import io.edgetopk.client.api.CoordinatorStatus.Statistics;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.WanCounters;
import io.edgetopk.coordinator.replication.ReplicaReport;

/**
 * What a coordinator adds to the report that its peers probe.
 *
 * @param siteAddress its site listener, as HOST:PORT, to which a follower relays
 */
record ReplicaDetails(String siteAddress, int httpPort, int siteLinks, WanCounters wan, Statistics statistics) {
    static ReplicaDetails fromReport(ReplicaReport report) {
        return Json.MAPPER.convertValue(report.details(), ReplicaDetails.class);
    }
}
