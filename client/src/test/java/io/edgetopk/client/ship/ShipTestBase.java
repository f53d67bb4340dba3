package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.FakeSite;
import io.edgetopk.client.SiteClient;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
    List<String> rotatedGlobs = List.of();
    boolean allowsMismatches;
    TestLog log;
    Shipper shipper;
    SiteClient client;
    ShipSettings settings;

    @BeforeEach
    void createLog() throws IOException {
        log = new TestLog(
                Files.createDirectory(directory.toRealPath().resolve("logs")).resolve("access.log"));
        configure("format=keys", false);
    }

    void configure(String formatQuery, boolean startsAtEnd) {
        client = new SiteClient(
                site.getUrl(),
                ClientOptions.builder().retryTimeout(Duration.ZERO).build());
        settings = new ShipSettings(
                LogFormat.fromQuery(formatQuery),
                directory.resolve("state"),
                rotationWait,
                startsAtEnd,
                allowsMismatches,
                rotatedGlobs,
                notices::add);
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

    /** Starts the follower again, with {@code --rotated}. */
    void nameRotatedFiles(String glob) throws IOException {
        follower.close();
        rotatedGlobs = List.of(glob);
        configure(settings.format().toQuery(), settings.startsAtEnd());
    }

    void followPattern(String pattern) {
        follower = new TestFollower(client, settings, resolve(pattern).normalize());
    }

    Path resolve(String name) {
        return log.getPath("").resolveSibling(name);
    }

    HeldFiles getHeldFiles() throws IOException {
        return new HeldFiles(directory.resolve("state"));
    }

    /** Asserts that exactly the files with these names are held or missing, and that {@code expectedLines} are counted. */
    void assertHeld(String expectedLines, String... names) throws IOException {
        assertFollowed(expectedLines);
        assertThat(getHeldFiles().listProblems())
                .map(problem -> problem.replaceFirst("^[^/]*\\S*/(\\S+) .*", "$1"))
                .containsExactlyInAnyOrder(names);
    }

    /** Asserts that {@code expectedLines} are counted, and that no file is held or missing. */
    void assertComplete(String expectedLines) throws IOException {
        assertHeld(expectedLines);
    }

    void adoptFile(String suffix) throws IOException {
        getHeldFiles().adoptFile(log.getPath(suffix));
    }

    void ignoreFile(String suffix) throws IOException {
        getHeldFiles().ignoreFile(log.getPath(suffix));
    }

    static void moveLink(Path link, Path target) throws IOException {
        Files.move(Files.createSymbolicLink(Path.of(link + ".new"), target), link, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Returns 20 different lines of an access log, with times, whose key is {@code path}. */
    static String createRequests(String path) {
        return IntStream.range(10, 30)
                .mapToObj(second -> "192.0.2.1 - - [01/Jan/2027:00:00:%d +0000] \"GET %s HTTP/1.1\" 200 1 \"-\" \"-\"\n"
                        .formatted(second, path))
                .collect(Collectors.joining());
    }

    /** Returns the keys of {@link #createRequests} for each of {@code paths}. */
    static String listKeys(String... paths) {
        return Stream.of(paths).map(path -> (path + "\n").repeat(20)).collect(Collectors.joining());
    }

    void assertCounted(String expectedLines) {
        assertThat(site.getKeys())
                .containsExactlyInAnyOrderElementsOf(expectedLines.lines().toList());
    }
}
