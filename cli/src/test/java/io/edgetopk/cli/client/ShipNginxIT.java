package io.edgetopk.cli.client;

import static io.edgetopk.cli.client.TestCluster.awaitCondition;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.cli.process.ProgramRun;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows the log of a real nginx that a real logrotate rotates, and compares the counts with the requests sent. */
@Tag("system")
class ShipNginxIT {
    private static final String NGINX_CONFIG = """
            daemon off;
            user %s;
            worker_processes 2;
            pid nginx.pid;
            events {}
            http {
                client_body_temp_path temp;
                fastcgi_temp_path temp;
                proxy_temp_path temp;
                scgi_temp_path temp;
                uwsgi_temp_path temp;
                access_log access.log combined;
                server {
                    listen 127.0.0.1:%d;
                    location / { return 204; }
                    location /v1/ { proxy_pass %s; access_log off; }
                }
            }
            """;

    @TempDir
    private Path directory;

    private final Map<String, Integer> expected = new ConcurrentHashMap<>();
    private int port;

    @ParameterizedTest
    @ValueSource(strings = {"create\ndelaycompress", "copytruncate"})
    void countsEachRequestOnceAcrossRotationsAndKills(String rotationMode) throws Exception {
        try (var cluster = new TestCluster(directory, 1, 1, 0);
                ProgramRun nginx = startNginx(cluster)) {
            writeLogrotateConfig(rotationMode, nginx.getProcess().pid());
            boolean isLossy = rotationMode.equals("copytruncate");
            for (int round = 0; round < 4; round++) {
                long watermark = cluster.getWatermark("s1");
                try (ProgramRun ship = startShip(cluster)) {
                    sendRequest("/round/" + round);
                    awaitCondition()
                            .until(() -> cluster.getWatermark("s1") > watermark
                                    || !ship.getProcess().isAlive());
                    if (round == 2) {
                        cluster.killNode("s1");
                    }
                    rotateUnderLoad(isLossy);
                    rotateUnderLoad(isLossy);
                    assertThat(ship.getProcess().isAlive())
                            .as(ship.readStderr())
                            .isTrue();
                }
                if (round == 2) {
                    cluster.restartNode("s1");
                }
                for (int i = 0; i < round; i++) {
                    rotateUnderLoad(isLossy);
                }
            }
            try (ProgramRun ship = startShip(cluster)) {
                assertThat(sendText("\026\003\001 binary\r\n\r\n")).contains("400");
                assertThat(sendText("GET /\"\377?x HTTP/1.0\r\n\r\n")).contains("204");
                expected.put("/\\x22\\xFF", 1);
                cluster.assertCounts(expected);
                ship.getProcess().destroy();
                ship.waitForExit();
                assertThat(ship.readStdout()).contains("1 rejected: the request line is not");
            }
        }
    }

    @Test
    void shipsThroughAProxyWithTheDefaultBodyLimit() throws Exception {
        Files.write(directory.resolve("keys"), Collections.nCopies(200_000, "/a/key/that/fills/several/batches"));
        try (var cluster = new TestCluster(directory, 1, 1, 0);
                ProgramRun unused = startNginx(cluster)) {
            ProgramRun.runEdgetopk(
                    directory, "ship", "--url=http://127.0.0.1:" + port, "--state-dir=state", "--format=keys", "keys");
            cluster.assertCounts(Map.of("/a/key/that/fills/several/batches", 200_000));
        }
    }

    private ProgramRun startNginx(TestCluster cluster) throws IOException {
        port = TestCluster.findFreePort();
        Files.writeString(
                directory.resolve("nginx.conf"),
                NGINX_CONFIG.formatted(System.getProperty("user.name"), port, cluster.getUrl("s1")));
        var nginx = new ProgramRun(
                new ProcessBuilder("/usr/sbin/nginx", "-p", directory + "/", "-c", "nginx.conf", "-e", "stderr"),
                directory);
        awaitCondition().until(() -> Files.exists(directory.resolve("nginx.pid")));
        return nginx;
    }

    /** copytruncate itself loses what is written between its two steps, so there the load stops first. */
    private void rotateUnderLoad(boolean isLossy) throws Exception {
        var isStopped = new AtomicBoolean(isLossy);
        var load = new FutureTask<Void>(() -> {
            for (int i = 0; i < 200 || !isStopped.get(); i++) {
                sendRequest("/key/" + i % 50);
            }
            return null;
        });
        new Thread(load).start();
        if (isLossy) {
            load.get();
        }
        var command =
                new ProcessBuilder("/usr/sbin/logrotate", "--force", "--state", "logrotate.state", "logrotate.conf");
        try (var logrotate = new ProgramRun(command, directory)) {
            logrotate.waitForSuccess();
        } finally {
            isStopped.set(true);
        }
        load.get();
    }

    private void writeLogrotateConfig(String rotationMode, long nginxPid) throws IOException {
        String config = "%s {\nrotate 100\ncompress\n%s\npostrotate\nkill -USR1 %d\nendscript\n}\n"
                .formatted(directory.resolve("access.log"), rotationMode, nginxPid);
        Files.setPosixFilePermissions(
                Files.writeString(directory.resolve("logrotate.conf"), config),
                PosixFilePermissions.fromString("rw-------"));
    }

    private ProgramRun startShip(TestCluster cluster) throws IOException {
        return ProgramRun.startEdgetopk(
                directory,
                "ship",
                "--url=" + cluster.getUrl("s1"),
                "--state-dir=state",
                "--format=combined",
                "--key=path",
                "--follow",
                "access.log");
    }

    /** The query makes each line unique, as client addresses and times do in a real log. */
    private void sendRequest(String path) throws IOException {
        assertThat(sendText("GET " + path + "?t=" + System.nanoTime() + " HTTP/1.0\r\n\r\n"))
                .contains("204");
        expected.merge(path, 1, Integer::sum);
    }

    /** nginx has logged the request when it closes the connection. */
    private String sendText(String request) throws IOException {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(request.getBytes(ISO_8859_1));
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }
}
