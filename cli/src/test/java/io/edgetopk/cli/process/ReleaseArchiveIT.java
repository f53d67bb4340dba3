package io.edgetopk.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.Ports;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Unpacks the release archive outside the checkout, and follows docs/deployment.md and the rolling restart of
 * docs/operations.md with its example files. Each machine is a directory and a range of loopback ports.
 */
class ReleaseArchiveIT {
    private static final List<String> COORDINATOR_IDS = List.of("c1", "c2", "c3");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([\\w./-]+)[#)]");

    private final Map<String, ProgramRun> services = new HashMap<>();

    @TempDir
    private Path directory;

    private int basePort;

    @BeforeEach
    void unpackArchive() throws Exception {
        Files.createDirectory(directory.resolve("opt"));
        String archive = System.getProperty("edgetopk.archive");
        try (var tar = new ProgramRun(
                new ProcessBuilder("tar", "-xzf", archive, "-C", "opt", "--strip-components=1"), directory)) {
            tar.waitForSuccess();
        }
    }

    @AfterEach
    void stopServices() {
        services.values().forEach(ProgramRun::close);
    }

    @Test
    void everyRelativeLinkOfTheDocsHasItsFile() throws IOException {
        List<Path> targets = new ArrayList<>();
        try (Stream<Path> files = Files.walk(directory.resolve("opt"))) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                RELATIVE_LINK
                        .matcher(Files.readString(page))
                        .results()
                        .forEach(link ->
                                targets.add(page.resolveSibling(link.group(1)).normalize()));
            }
        }

        assertThat(targets).isNotEmpty().filteredOn(Files::notExists).isEmpty();
    }

    @Test
    void runsTheDemo() throws Exception {
        assertThat(runCommand("demo --duration 3s --sites 2 --rate 2000")).contains("WAN");
    }

    @Test
    @Tag("system")
    void nodesLoadTheirClassesFromTheArchiveOnceItIsCreated() throws Exception {
        assertThat(runCommand("cds")).contains("edgetopk.jar.site.jsa");

        var builder = new ProcessBuilder(directory.resolve("opt/bin/edgetopk").toString(), "site", "--help");
        builder.environment().put("JAVA_TOOL_OPTIONS", "-Xlog:class+load");
        try (var run = new ProgramRun(builder, directory)) {
            assertThat(run.waitForSuccess()).contains("io.edgetopk.cli.SiteCommand source: shared objects file");
        }
    }

    @Test
    @Tag("system")
    void ranksAnAccessLogSecurelyAndChangesAccessWhileItRunsAndKByRollingRestart() throws Exception {
        basePort = Ports.reserveFreeRange(101);
        runCommand("certs --dir pki --coordinator c1,c2,c3 --site s1");
        Files.writeString(directory.resolve("read.token"), UUID.randomUUID() + "\n");
        Files.writeString(directory.resolve("admin.token"), UUID.randomUUID() + "\n");
        for (String id : COORDINATOR_IDS) {
            startService("coordinator", id, "k=100");
        }
        runCommand("init" + getClientOptions(COORDINATOR_IDS, "admin.token"));
        appendRequests("/a", "/b", "/b");
        startService("site", "s1", "");
        startService("ship", "s1", "");
        waitForRanking("cdn.example/b", "cdn.example/a");

        try (ProgramRun run = startCommand("sites reset s1 --yes" + getClientOptions(COORDINATOR_IDS, "read.token"))) {
            assertThat(run.waitForError()).contains("403");
        }

        checkNamedToken();
        runCommand("sites revoke s1 --discard --yes" + getClientOptions(COORDINATOR_IDS, "admin.token"));
        waitForRanking();
        runCommand("certs --dir pki --renew --coordinator c1,c2,c3 --site s1");
        waitForRanking("cdn.example/b", "cdn.example/a");

        for (String id : COORDINATOR_IDS) {
            startService("coordinator", id, "k=1");
            runCommand("top" + getClientOptions(List.of(id), "read.token"));
        }
        startService("site", "s1", "");
        appendRequests("/a", "/a");
        waitForRanking("cdn.example/a");

        checkMergeIntoASiteWithTokens();
    }

    private void checkNamedToken() throws Exception {
        String adminOptions = getClientOptions(COORDINATOR_IDS, "admin.token");
        String limitedOptions = getClientOptions(COORDINATOR_IDS, "acme.token");
        Files.writeString(
                directory.resolve("acme.token"), runCommand("tokens create acme --rankings default" + adminOptions));
        assertThat(runCommand("top" + limitedOptions)).contains("cdn.example/b");
        try (ProgramRun run = startCommand("sites list" + limitedOptions)) {
            assertThat(run.waitForError()).contains("403");
        }
        assertThat(runCommand("tokens list" + adminOptions)).containsPattern("acme +read +\\S+ +default");
        runCommand("tokens revoke acme" + adminOptions);
        try (ProgramRun run = startCommand("top" + limitedOptions)) {
            assertThat(run.waitForError()).contains("401");
        }
    }

    /** The second site has the lines that {@code site.conf} offers for producers on other machines. */
    private void checkMergeIntoASiteWithTokens() throws Exception {
        for (String name : List.of("ship-s1", "site-s1")) {
            ProgramRun service = services.remove(name);
            service.getProcess().destroy();
            service.waitForExit();
        }
        runCommand("certs --dir pki --site s2");
        Files.writeString(directory.resolve("ingest.token"), UUID.randomUUID() + "\n");
        Files.writeString(directory.resolve("site-admin.token"), UUID.randomUUID() + "\n");
        Path config = directory.resolve("opt/conf/site.conf");
        String packaged = Files.readString(config);
        Files.writeString(config, packaged.replaceAll("(?m)^#(https=|\\w+-token-file=)", "$1"));
        startService("site", "s2", "");
        Files.writeString(config, packaged);

        String command = "merge --url https://127.0.0.1:" + (basePort + 100)
                + " --ca-file pki/ca.crt --token-file site-admin.token s1/edgetopk-site";
        await().atMost(ProgramRun.TIMEOUT)
                .untilAsserted(() -> assertThat(runCommand(command)).contains("counts the 5 events"));
    }

    /** Runs the unit's ExecStart with the example configuration, after stopping the service if it runs. */
    private void startService(String command, String id, String kLine) throws IOException, InterruptedException {
        String name = command + "-" + id;
        ProgramRun previous = services.remove(name);
        if (previous != null) {
            previous.getProcess().destroy();
            assertThat(previous.waitForExit()).as("SuccessExitStatus").isEqualTo(143);
        }
        String config = Files.readString(directory.resolve("opt/conf/" + command + ".conf"))
                .replaceAll("(?m)^id=.*", "id=" + id)
                .replace("k=100", kLine)
                .replaceAll("/etc/edgetopk/\\w+-tls", "pki/" + id)
                .replace("/etc/edgetopk/", "")
                .replace("/var/lib/", id + "/")
                .replace("0.0.0.0", id + ".example.org")
                .replace(":7100", ":" + (basePort + 100))
                .replace(":7300", ":" + (basePort + 99));
        for (String coordinatorId : COORDINATOR_IDS) {
            for (int port : List.of(7000, 7010, 7020)) {
                config = config.replace(coordinatorId + ".example.org:" + port, getAddress(coordinatorId, port));
            }
        }
        Files.writeString(directory.resolve(name + ".conf"), config);
        String arguments = Files.readString(directory.resolve("opt/conf/systemd/edgetopk-" + command + ".service"))
                .replaceFirst("(?s).*ExecStart=/opt/edgetopk/bin/edgetopk ([^\n]*).*", "$1")
                .replace("/etc/edgetopk/" + command, name)
                .replace("/var/log/nginx/", "");
        services.put(name, startCommand(arguments));
    }

    private void appendRequests(String... targets) throws IOException {
        List<String> lines = Stream.of(targets)
                .map(target -> "cdn.example 192.0.2.1 - - [07/Jan/2027:23:00:00 +0000] \"GET " + target
                        + "?token=secret HTTP/1.1\" 200 612 \"-\" \"curl/7.88.1\"")
                .toList();
        Files.write(directory.resolve("access.log"), lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    private void waitForRanking(String... expectedKeys) {
        await().atMost(ProgramRun.TIMEOUT).failFast(this::checkServicesRun).untilAsserted(() -> {
            String json = runCommand("top --output json" + getClientOptions(COORDINATOR_IDS, "read.token"));
            assertThat(Json.MAPPER.readValue(json, TopK.class).ranking())
                    .extracting(TopK.Entry::key)
                    .containsExactly(expectedKeys);
        });
    }

    private void checkServicesRun() throws IOException {
        for (ProgramRun service : services.values()) {
            assertThat(service.getProcess().isAlive()).as(service.readStderr()).isTrue();
        }
    }

    private String getClientOptions(List<String> coordinatorIds, String tokenFile) {
        String urls = coordinatorIds.stream()
                .map(id -> "https://" + getAddress(id, 7000))
                .collect(Collectors.joining(","));
        return " --url " + urls + " --ca-file pki/ca.crt --retry-timeout 2m --token-file " + tokenFile;
    }

    private String getAddress(String coordinatorId, int examplePort) {
        return Ports.HOST + ":" + (basePort + examplePort - 7000 + COORDINATOR_IDS.indexOf(coordinatorId));
    }

    private String runCommand(String arguments) throws IOException, InterruptedException {
        try (ProgramRun run = startCommand(arguments)) {
            return run.waitForSuccess();
        }
    }

    private ProgramRun startCommand(String arguments) throws IOException {
        var command = new ArrayList<>(List.of(arguments.split(" ")));
        command.add(0, directory.resolve("opt/bin/edgetopk").toString());
        return new ProgramRun(new ProcessBuilder(command), directory);
    }
}
