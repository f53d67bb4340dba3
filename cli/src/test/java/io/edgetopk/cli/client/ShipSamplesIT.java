package io.edgetopk.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ships each sample log to a real site. It gives the ranking in {@code NAME.expected}, or a refusal that counts nothing. */
class ShipSamplesIT {
    private static final Path SAMPLES =
            Path.of(System.getProperty("edgetopk.home"), "records/src/test/resources/inputs");

    /** Name, options, and the text of the refusal if there is one. */
    private static final String RUNS = """
            aws-alb                 | --format combined --key path      | not a common or combined log line
            aws-alb                 | --format alb --key path           |
            aws-s3                  | --format combined                 | not a common or combined log line
            aws-s3                  | --format s3                       |
            bzip2-lz4               | --format keys                     | the content is bzip2
            config-literal-value    | --config config-literal-value.conf | trailing comment
            connect-options-host    | --format combined --key host-path |
            csv-export              |                                   | needs --format
            csv-export              | --format csv                      | key
            csv-export              | --format csv --key-field url --time-field time |
            csv-header              |                                   | needs --format
            csv-header              | --format csv --key-field url      |
            docker-json-file        | --format json --key-field log     | line feed
            docker-json-file        | --format combined                 |
            embedded-bom-nul        | --format keys                     |
            envoy-tcp               | --format combined                 |
            gzip-then-plain         | --format combined                 |
            haproxy-httplog         | --format combined --key path      | not a common or combined log line
            haproxy-httplog         | --format haproxy --key path       |
            host-path-cri           | --format combined --key host-path |
            host-path-syslog        | --format combined --key host-path |
            host-path-two-addresses | --format combined --key host-path |
            json-array              | --format json                     |
            json-hex-escape         | --format json --key-field uri     |
            lowercase-protocol      | --format combined                 |
            no-format-combined      |                                   | needs --format
            no-format-combined      | --format keys --key path          | --key='path' needs --format=combined
            no-format-combined      | --format combined                 |
            no-format-json          |                                   | needs --format
            no-format-json          | --format json --time-field ts     |
            non-http-request        | --format combined                 |
            prefixed-json           | --format json --key-field url     |
            protocol-trailing-space | --format combined                 |
            quotes-raw              | --format combined                 |
            squid-native            | --format combined                 | not a common or combined log line
            squid-native            | --format squid                    |
            syslog-repeated         | --format combined                 |
            tar-archive             | --format keys                     | the content is tar
            w3c-fields              |                                   | needs --format
            w3c-fields              | --format w3c --key path           |
            """;

    @TempDir
    private Path directory;

    private final StringWriter output = new StringWriter();

    @Test
    void givesTheExpectedRankingOrARefusalThatNamesTheCause() throws Exception {
        var expected = new HashMap<String, Integer>();
        var names = new TreeSet<String>();
        try (var cluster = new TestCluster(directory, 1, 1, 0)) {
            for (String run : RUNS.lines().toList()) {
                List<String> fields =
                        Stream.of(run.split("\\|", -1)).map(String::strip).toList();
                String name = fields.get(0);
                names.add(name + ".log");
                int dryRunExitCode = runShip(name, fields.get(1) + " --dry-run");
                boolean hasNoKeys =
                        output.toString().contains(", no key"); // Only the site knows if a ranking needs one.
                int exitCode = runShip(name, fields.get(1) + " --url " + cluster.getUrl("s1"));
                assertThat(exitCode == 0)
                        .as(run + output)
                        .isEqualTo(fields.get(2).isEmpty());
                assertThat(dryRunExitCode).as(run).isEqualTo(hasNoKeys ? 0 : exitCode);
                assertThat(output.toString()).as(run).contains(fields.get(2));
                for (String line :
                        exitCode == 0 ? Files.readAllLines(SAMPLES.resolve(name + ".expected")) : List.<String>of()) {
                    String[] countAndKey = line.split("\t", 2);
                    expected.merge(countAndKey[1], Integer.parseInt(countAndKey[0]), Integer::sum);
                }
                assertThat(cluster.getWatermark("s1"))
                        .as(run)
                        .isEqualTo(expected.values().stream()
                                .mapToLong(count -> count)
                                .sum());
            }
            cluster.assertCounts(expected);
        }
        try (Stream<Path> files = Files.list(SAMPLES)) {
            assertThat(files.map(file -> file.getFileName().toString()).filter(name -> name.endsWith(".log")))
                    .containsExactlyInAnyOrderElementsOf(names);
        }
    }

    @Test
    void showsKeysAndTimesInADryRunAndSavesNothing() throws IOException {
        assertThat(runShip("no-format-combined", "--format combined --key path --dry-run"))
                .isZero();
        assertThat(output.toString())
                .contains("no-format-combined.log:1: 2027-01-08T10:00:", "Z, key /", "10 lines read: 10 counted");
        assertThat(directory).isEmptyDirectory();
    }

    private int runShip(String name, String options) throws IOException {
        var arguments = new ArrayList<>(
                List.of("ship", "--state-dir", directory.resolve("state").toString()));
        for (String option : options.strip().split(" +", -1)) {
            arguments.add(option.endsWith(".conf") ? SAMPLES.resolve(option).toString() : option);
        }
        arguments.add(SAMPLES.resolve(name + ".log").toString());
        output.getBuffer().setLength(0);
        return Main.createCommandLine(Map.of())
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(output, true))
                .execute(arguments.toArray(String[]::new));
    }
}
