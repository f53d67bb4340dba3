package io.edgetopk.cli.fault;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** The same faults while UDP is blocked: towards the coordinators at s1, towards the site at s2, and both elsewhere. */
class PartitionWithoutUdpIT extends PartitionIT {
    @Override
    @BeforeEach
    void selectPath() {
        for (String siteId : cluster.getSiteIds()) {
            cluster.getNetwork()
                    .setDatagramsBlocked(List.of(siteId), cluster.getCoordinatorIds(), !siteId.equals("s2"));
            cluster.getNetwork()
                    .setDatagramsBlocked(cluster.getCoordinatorIds(), List.of(siteId), !siteId.equals("s1"));
        }
        waitForPath("tls", cluster.getSiteIds());
    }
}
