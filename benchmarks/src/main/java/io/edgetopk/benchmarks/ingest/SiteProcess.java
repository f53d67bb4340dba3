package io.edgetopk.benchmarks.ingest;

import io.edgetopk.benchmarks.ClusterProcess;
import io.edgetopk.benchmarks.ProcessUsage;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.TopK;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.util.List;

/** One site and one coordinator in a temporary directory. */
final class SiteProcess implements AutoCloseable {
    private static final int ANSWER_TIMEOUT_SECONDS = 60;
    private static final int POLL_INTERVAL_MS = 100;

    private final ClusterProcess cluster;
    private final ClusterProcess.Node site;

    SiteProcess(ClusterProcess cluster) {
        this.cluster = cluster;
        site = cluster.getSites().get(0);
    }

    URI getSiteUrl() {
        return site.getUrl();
    }

    URI getCoordinatorUrl() {
        return cluster.getCoordinators().get(0).getUrl();
    }

    TopK waitForAnswer(long watermark) throws IOException, InterruptedException {
        return waitForAnswer("default", watermark);
    }

    TopK waitForAnswer(String ranking, long watermark) throws IOException, InterruptedException {
        var reader = new TopKReader(List.of(getCoordinatorUrl()), ClientOptions.createDefault(), ranking);
        for (int poll = 0; poll < ANSWER_TIMEOUT_SECONDS * 1000 / POLL_INTERVAL_MS; poll++) {
            TopK answer = reader.getTopK();
            if (answer.sites().get(0).watermark() == watermark) {
                return answer;
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
        throw new IOException("no answer reached watermark=" + watermark + " in " + ANSWER_TIMEOUT_SECONDS + " s");
    }

    List<ProcessHandle> listMirrors() {
        return cluster.getMirrors().stream()
                .map(ClusterProcess.Node::getProcess)
                .toList();
    }

    /** Kills the first mirror, and starts it again on an empty directory. */
    void replaceFirstMirror() throws IOException, InterruptedException {
        cluster.getMirrors().get(0).restart(/* deletesData= */ true);
    }

    /** Returns the usage of the site's current process. */
    ProcessUsage getUsage() {
        return site.getUsage();
    }

    /** Kills the site and starts it again. Returns when it is ready, with the {@link System#nanoTime()} of the kill. */
    long killAndRestart(boolean deletesData) throws IOException, InterruptedException {
        long killNanos = System.nanoTime();
        site.restart(deletesData);
        site.waitUntilReady();
        return killNanos;
    }

    /** Returns the files in the site's data directory. */
    List<File> listDataFiles() {
        return site.listDataFiles();
    }

    @Override
    public void close() throws IOException {
        cluster.close();
    }
}
