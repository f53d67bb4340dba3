package io.edgetopk.cli.fault;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The upgrade while a shipper feeds s3 in every state. The load does not know the times and fields of the shipper's
 * events, so all rankings are over all time.
 */
@Tag("system")
class RollingUpgradeIT extends UpgradeTestBase {
    private FollowedLog followedLog;

    @Override
    List<String> getFedSiteIds() {
        return List.of("s1", "s2");
    }

    @Override
    void sendOtherEvents() throws IOException {
        followedLog.appendLines();
    }

    @Override
    void waitUntilOtherEventsAreCounted() throws IOException {
        followedLog.waitUntilCounted();
    }

    @Test
    void everyMixedStateGivesExactLiveAnswers() throws Exception {
        try (var log = new FollowedLog(cluster, load, "s3")) {
            followedLog = log;
            log.startShipper(PreviousRelease.JAR);
            upgradeCluster();
            upgradeShipper();
            killAndRestartLeader();
            checkSteadyState();
        }
    }

    /** Lines arrive while no shipper runs, so the new one must start from the position that the old one stored. */
    private void upgradeShipper() throws IOException {
        followedLog.rotateFile();
        followedLog.appendLines();
        followedLog.waitUntilCounted();
        followedLog.appendLines();
        followedLog.close();
        followedLog.appendLines();
        followedLog.startShipper(PreviousRelease.CURRENT_JAR);
        checkSteadyState();
    }
}
