package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.FakeSite;
import io.edgetopk.client.SiteClient;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A site, a log, and a shipper and a follower with one state directory, whose first failure ends their run. */
@Timeout(120)
abstract class ShipTestBase {
    static final String A = TestLog.createLines("a");
    static final String B = TestLog.createLines("b");
    static final String C = TestLog.createLines("c");

    @TempDir
    Path directory;

    @AutoClose
    final FakeSite site = new FakeSite();

    @AutoClose
    TestFollower follower;

    final List<String> notices = new CopyOnWriteArrayList<>();
    Duration rotationWait = Duration.ofHours(1);
    TestLog log;
    Shipper shipper;

    @BeforeEach
    void createLog() throws IOException {
        log = new TestLog(
                Files.createDirectory(directory.toRealPath().resolve("logs")).resolve("access.log"));
        configure("format=keys", false);
    }

    void configure(String formatQuery, boolean startsAtEnd) {
        var client = new SiteClient(
                site.getUrl(),
                ClientOptions.builder().retryTimeout(Duration.ZERO).build());
        var settings = new ShipSettings(
                LogFormat.fromQuery(formatQuery), directory.resolve("state"), rotationWait, startsAtEnd, notices::add);
        shipper = new Shipper(client, settings);
        follower = new TestFollower(client, settings, log.getPath(""));
    }

    void shipFile(String suffix) throws IOException {
        shipper.shipFile(log.getPath(suffix), false);
    }

    void assertFollowed(String expectedLines) throws IOException {
        follower.pollUntilIdle();
        assertCounted(expectedLines);
    }

    void assertCounted(String expectedLines) {
        assertThat(site.getKeys())
                .containsExactlyInAnyOrderElementsOf(expectedLines.lines().toList());
    }
}
