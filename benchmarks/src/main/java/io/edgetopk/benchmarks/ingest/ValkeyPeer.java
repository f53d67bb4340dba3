package io.edgetopk.benchmarks.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.benchmarks.ProcessUsage;
import io.edgetopk.workload.stream.SiteStream;
import io.edgetopk.workload.stream.Workload;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Counts the same stream in a sorted set of a Valkey or Redis server, with pipelined ZINCRBY and a sync before each
 * reply. Rewriting its log is turned off, which favours the peer.
 */
final class ValkeyPeer {
    private static final int BATCH_SIZE = 4000;
    private static final int CONNECT_ATTEMPTS = 100;

    private final Workload workload;
    private final OutputStream requests;
    private final BufferedReader replies;
    private final int[] expectedCounts;

    private ValkeyPeer(Workload workload, Socket socket) throws IOException {
        this.workload = workload;
        requests = new BufferedOutputStream(socket.getOutputStream(), 1 << 20);
        replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        expectedCounts = new int[workload.getKeyIdLimit()];
    }

    /** Starts {@code executable} on loopback, and returns its events per CPU-second once it holds every key. */
    static double measureRate(Path executable, Path parentDirectory, Workload workload, double seconds)
            throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(parentDirectory, "edgetopk-valkey");
        int port = findFreePort();
        Process server = new ProcessBuilder(
                        executable.toString(),
                        "--bind",
                        "127.0.0.1",
                        "--port",
                        Integer.toString(port),
                        "--dir",
                        directory.toString(),
                        "--save",
                        "",
                        "--appendonly",
                        "yes",
                        "--appendfsync",
                        "always",
                        "--auto-aof-rewrite-percentage",
                        "0")
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (Socket socket = connect(port)) {
            return new ValkeyPeer(workload, socket).runLoad(new ProcessUsage(server.pid()), seconds);
        } finally {
            server.destroyForcibly().waitFor();
            SiteProcess.deleteRecursively(directory);
        }
    }

    private double runLoad(ProcessUsage server, double seconds) throws IOException {
        int[] keyIds = new int[BATCH_SIZE];
        for (long start = 0; start < workload.getKeyIdLimit(); start += BATCH_SIZE) {
            long firstIndex = start;
            Arrays.setAll(keyIds, index -> IngestLoad.permuteKeyId(firstIndex + index, workload));
            incrementKeys(keyIds);
        }
        SiteStream stream = workload.openStream(0);
        double startCpuSeconds = server.getCpuSeconds();
        long position = 0;
        for (long endNanos = System.nanoTime() + (long) (seconds * 1e9);
                System.nanoTime() < endNanos;
                position += BATCH_SIZE) {
            stream.readKeyIds(position, keyIds, BATCH_SIZE);
            incrementKeys(keyIds);
        }
        return position / (server.getCpuSeconds() - startCpuSeconds);
    }

    private void incrementKeys(int[] keyIds) throws IOException {
        for (int keyId : keyIds) {
            String key = workload.getKeyFormat().getKey(keyId);
            requests.write(("*4\r\n$7\r\nZINCRBY\r\n$1\r\nz\r\n$1\r\n1\r\n$" + key.getBytes(UTF_8).length + "\r\n" + key
                            + "\r\n")
                    .getBytes(UTF_8));
        }
        requests.flush();
        for (int keyId : keyIds) {
            String header = replies.readLine();
            String count = header != null && header.startsWith("$") ? replies.readLine() : header;
            if (!Integer.toString(++expectedCounts[keyId]).equals(count)) {
                throw new IOException("the server answered " + count + ", expected count=" + expectedCounts[keyId]);
            }
        }
    }

    private static int findFreePort() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    private static Socket connect(int port) throws IOException, InterruptedException {
        for (int attempt = 1; attempt < CONNECT_ATTEMPTS; attempt++) {
            try {
                return new Socket(InetAddress.getLoopbackAddress(), port);
            } catch (ConnectException e) {
                Thread.sleep(100);
            }
        }
        return new Socket(InetAddress.getLoopbackAddress(), port);
    }
}
