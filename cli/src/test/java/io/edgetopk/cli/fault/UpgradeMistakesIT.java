package io.edgetopk.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.NodeSpec;
import io.edgetopk.cli.process.ProgramRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The upgrade with each step tried too early, which must give a clear message and lose nothing. A shipper feeds s3 in every
 * state. The load does not know the times and fields of the shipper's events, so all rankings are over all time.
 */
@Tag("system")
class UpgradeMistakesIT extends UpgradeTestBase {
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
    void stepsInTheWrongOrderAreRefusedAndLoseNothing() throws Exception {
        try (var log = new FollowedLog(cluster, load, "s3")) {
            followedLog = log;
            log.startShipper(PreviousRelease.JAR);
            prepareCluster();
            checkSingleUpgradedReplicaIsRefused();

            upgradeNodes("s2");
            waitForLogText("s2", "run an earlier release, which cannot serve this site");
            cluster.getCoordinatorIds().forEach(cluster::stopNode);
            startUpgradedCoordinators(List.of("s1", "s3"));
            waitForLogText("c1", "Site s3 runs an earlier release");
            checkFirstUpgradedSiteIsServed();
            checkOldReplicaIsRefused();

            upgradeNodes("s1");
            waitForLogText("s1", "upgrade the mirror first");
            upgradeNodes("s1.m1", "s1.m2");
            upgradeNodes("s3");
            checkUpgradedCluster();
            upgradeShipper();
        }
    }

    private void checkSingleUpgradedReplicaIsRefused() throws Exception {
        cluster.stopNode("c1");
        NodeSpec oldReplica = cluster.getSpec("c1");
        Map<Path, FileTime> modificationTimes = listModificationTimes(oldReplica.dataDirectory());

        assertThat(cluster.runUntilExit(PreviousRelease.upgradeNode(oldReplica)))
                .contains("replicas [c2, c3] run an earlier release", "stop every coordinator");

        assertThat(listModificationTimes(oldReplica.dataDirectory())).isEqualTo(modificationTimes);
        cluster.startNode(oldReplica);
        checkSteadyState();
    }

    /** Neither with its upgraded directory nor with an empty one does it disturb the group. */
    private void checkOldReplicaIsRefused() throws Exception {
        cluster.stopNode("c3");
        NodeSpec oldReplica = PreviousRelease.withJar(cluster.getSpec("c3"), PreviousRelease.JAR);
        assertThat(cluster.runUntilExit(oldReplica)).contains("format 3");
        cluster.removeData("c3");
        assertThat(cluster.runUntilExit(oldReplica)).contains("the cluster is at level 6", "upgrade c3");
        cluster.restartNodes(List.of("c3"));
    }

    private void waitForLogText(String nodeId, String text) {
        await(text + " in the log of " + nodeId)
                .atMost(ProgramRun.TIMEOUT)
                .until(() -> Files.readString(cluster.getSpec(nodeId).logFile()).contains(text));
    }

    private static Map<Path, FileTime> listModificationTimes(Path directory) throws IOException {
        Map<Path, FileTime> times = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList()) {
                times.put(path, Files.getLastModifiedTime(path));
            }
        }
        return times;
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
