package io.edgetopk.cli.fault;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.cli.process.ProgramRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A log file that holds one site's stream, and the process of {@code ship --follow} that sends it to that site. */
final class FollowedLog implements AutoCloseable {
    private static final int LINES_PER_APPEND = 2000;

    private final CheckedLoad load;
    private final String siteId;
    private final String siteUrl;
    private final Path directory;
    private final Path file;
    private ProgramRun shipper;
    private long lineCount;
    private int rotationCount;

    /** @param siteId an empty site that {@code load} does not feed */
    FollowedLog(FaultCluster cluster, CheckedLoad load, String siteId) throws IOException {
        this.load = load;
        this.siteId = siteId;
        siteUrl = cluster.getSpec(siteId).url().toString();
        directory = Files.createTempDirectory(cluster.getDirectory(), "ship");
        file = Files.createFile(directory.resolve("keys.log"));
    }

    void startShipper(String jar) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        var command = new ProcessBuilder(
                java,
                "-jar",
                jar,
                "ship",
                "--url=" + siteUrl,
                "--format=keys",
                "--state-dir=state",
                "--follow",
                file.toString());
        shipper = new ProgramRun(command, directory);
    }

    void appendLines() throws IOException {
        Files.write(file, load.delegateEvents(siteId, lineCount, LINES_PER_APPEND), CREATE, APPEND);
        lineCount += LINES_PER_APPEND;
    }

    /** Renames the file. Call it only when all its lines are counted, so that the site receives the stream in order. */
    void rotateFile() throws IOException {
        Files.move(file, directory.resolve("keys.log." + ++rotationCount));
        Files.createFile(file);
    }

    /** Waits for an answer that counts every line. The load reports a watermark beyond them, or a wrong ranking. */
    void waitUntilCounted() throws IOException {
        load.waitForSite(
                "counts " + lineCount + " lines",
                siteId,
                site -> site.watermark() >= lineCount || !shipper.getProcess().isAlive());
        assertThat(shipper.getProcess().isAlive()).as(shipper.readStderr()).isTrue();
        assertThat(CheckedLoad.getSite(load.getLatestAnswer(), siteId).watermark())
                .isEqualTo(lineCount);
    }

    /** Kills the shipper. */
    @Override
    public void close() {
        if (shipper != null) {
            shipper.close();
        }
    }
}
