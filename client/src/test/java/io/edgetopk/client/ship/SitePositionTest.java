package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.FakeSite;
import io.edgetopk.client.FakeSite.Fault;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.SenderReport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shipper resumes from what the site has, whatever has happened to the site. */
class SitePositionTest extends ShipTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredSiteGetsItsMissingLinesFromRotatedFiles(boolean isDown) throws IOException {
        FakeSite.Backup backup = shipThreeGenerations();
        if (isDown) {
            follower.close();
        }
        site.restoreBackup(backup);
        assertComplete(A + "rest\n" + B + C);
    }

    @Test
    void eachBranchOfAForkGetsAllLines() throws IOException {
        FakeSite.Backup early = shipThreeGenerations();
        FakeSite.Backup firstBranch = site.createBackup();
        site.restoreBackup(early);
        log.append("fork\n");
        assertComplete(A + "rest\n" + B + C + "fork");
        site.restoreBackup(firstBranch);
        assertComplete(A + "rest\n" + B + C + "fork");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void newLogGetsTheBatchesAfterTheKeptWatermark(int lostBatchCount) throws IOException {
        shipThreeGenerations();
        site.resetLog(lostBatchCount);
        log.append("next\n");
        assertComplete(A + "rest\n" + B + C + "next");
        follower.close();
        site.resetLog(1);
        assertComplete(A + "rest\n" + B + C + "next");
        assertThat(notices).isEmpty();
    }

    /** Asserts the symptom of a known issue. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void knownBugUnacknowledgedBatchOfALostLogCountsTwice(boolean isOtherFileAcknowledged) throws IOException {
        log.append(A);
        site.setFaults(() -> Fault.LOSE_ACK);
        assertThatThrownBy(follower::pollUntilIdle).hasStackTraceContaining("/v1/events");
        site.setFaults(() -> Fault.NONE);
        if (isOtherFileAcknowledged) {
            shipper.shipFile(Files.writeString(directory.resolve("other.log"), B), false);
        }
        site.resetLog(0);
        assertFollowed(A + A + (isOtherFileAcknowledged ? B : ""));
        assertThat(notices).singleElement().asString().contains("count twice if it had reported them");
    }

    @Test
    void linesThatTheSiteLostAndNoFileHasAreMissing() throws IOException {
        FakeSite.Backup backup = shipThreeGenerations();
        follower.close();
        Files.delete(log.getPath(".2.gz"));
        assertComplete(A + "rest\n" + B + C);
        site.restoreBackup(backup);
        assertHeld(A + B + C, "access.log.2.gz");
    }

    @Test
    void anotherSiteGetsOnlyTheUnfinishedFiles() throws IOException {
        shipThreeGenerations();
        follower.close();
        log.append("next\n");
        log.rotateByRename();
        site.replaceLog();
        site.setName("s2");
        assertComplete(C + "next");
    }

    @Test
    void reportsNoLagOfAnEarlierProcessOfTheSite() throws IOException {
        shipThreeGenerations();
        follower.reportSenders();
        assertThat(site.getSenderReports()).last().matches(report -> report.lagMs() != null);
        assertThat(site.getSenderReports())
                .last()
                .extracting(SenderReport::clockMs)
                .isEqualTo(FakeSite.CLOCK_MS);
        site.restart();
        follower.reportSenders();
        assertThat(site.getSenderReports()).last().matches(report -> report.lagMs() == null);
    }

    @Test
    void refusesAStateThatLacksLaterGenerations() throws IOException {
        log.append(A);
        assertFollowed(A);
        byte[] table = Files.readAllBytes(directory.resolve("state/files"));
        log.rotateByRename();
        log.append(B);
        assertFollowed(A + B);
        follower.close();
        Files.write(directory.resolve("state/files"), table);
        assertThatThrownBy(follower::pollUntilIdle).hasMessageContaining("restored or copied");
        assertCounted(A + B);
    }

    @Test
    void keepsEachFileOfAnOutageAlsoIfItIsDeleted() throws IOException {
        log.append(A);
        site.setAvailable(false);
        for (String lines : List.of(B, C)) {
            follower.watch();
            Files.move(log.getPath(""), directory.resolve("elsewhere"));
            Files.delete(directory.resolve("elsewhere"));
            log.append(lines);
        }
        follower.watch();
        site.setAvailable(true);
        assertComplete(A + B + C);
    }

    @Test
    void pipeContinuesOnceAfterALostAcknowledgementAndARestart() throws IOException {
        site.setFaults(() -> {
            site.setFaults(() -> Fault.NONE);
            site.restart();
            return Fault.LOSE_ACK;
        });
        new Shipper(new SiteClient(site.getUrl(), ClientOptions.createDefault()), settings)
                .shipStream("pipe", new ByteArrayInputStream((A + "last").getBytes(UTF_8)));
        assertCounted(A + "last");
    }

    /** Ships four batches, and returns a backup of the site after the first. */
    private FakeSite.Backup shipThreeGenerations() throws IOException {
        log.append(A);
        follower.pollUntilIdle();
        FakeSite.Backup backup = site.createBackup();
        log.append("rest\n");
        for (String lines : List.of(B, C)) {
            log.rotateByRename();
            log.compress(".2");
            log.append(lines);
            follower.pollUntilIdle();
        }
        return backup;
    }
}
