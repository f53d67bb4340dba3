package io.edgetopk.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A started node. Its stdout and stderr are appended to its log file. */
public record NodeProcess(NodeSpec spec, Process process) {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(8);
    private static final int LOG_TAIL_BYTES = 4096;

    public static NodeProcess start(NodeSpec spec) throws IOException {
        var builder = new ProcessBuilder(spec.command())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(spec.logFile().toFile()));
        // The command alone configures a node, so that running it elsewhere restarts the same node.
        builder.environment().keySet().removeIf(name -> name.startsWith("EDGETOPK_"));
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        Process process = builder.start();
        process.getOutputStream().close();
        return new NodeProcess(spec, process);
    }

    /** Sends SIGTERM to all {@code nodes}, then SIGKILL to those that outlast a timeout, and waits for their exit. */
    public static void stopAll(Collection<NodeProcess> nodes) {
        nodes.forEach(node -> node.process.destroy());
        long deadlineNs = System.nanoTime() + STOP_TIMEOUT.toNanos();
        try {
            for (NodeProcess node : nodes) {
                node.process.waitFor(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        nodes.forEach(node -> node.process.destroyForcibly());
        // onExit() polls the process id, which another process may have reused since a node exited.
        nodes.stream()
                .map(NodeProcess::process)
                .filter(Process::isAlive)
                .forEach(process -> process.onExit().join());
    }

    /** Describes the exit of a process that has ended, with the last line of its log. */
    public String describeExit() {
        return spec.id() + " exited with code " + process.exitValue() + ": " + readLastLogLine() + " (log: "
                + spec.logFile() + ")";
    }

    ClusterManifest.Node toManifestNode() {
        return new ClusterManifest.Node(
                spec.id(), spec.url(), process.pid(), spec.dataDirectory().toString(), spec.command());
    }

    private String readLastLogLine() {
        try (InputStream input = Files.newInputStream(spec.logFile())) {
            input.skipNBytes(Math.max(0, Files.size(spec.logFile()) - LOG_TAIL_BYTES));
            List<String> lines =
                    new String(input.readAllBytes(), UTF_8).strip().lines().toList();
            return lines.isEmpty() ? "no output" : lines.get(lines.size() - 1);
        } catch (IOException e) {
            return "unreadable log: " + e;
        }
    }
}
