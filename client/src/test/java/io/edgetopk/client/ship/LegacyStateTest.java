package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** State directories of edgetopk 0.1 (version 3), and of 0.2 to 0.4 (version 4). */
class LegacyStateTest extends ShipTestBase {
    private static final Path RESOURCES = Path.of("src/test/resources");

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void continuesAFollowedLogOfVersion3(boolean wasPendingBatchSaved, boolean isRotatedMeanwhile) throws IOException {
        restoreFixture(
                "followed",
                createStatePath("path " + log.getPath(""), ".state"),
                List.of("archived", "rotated", "live"),
                wasPendingBatchSaved);
        log.append("new\n");
        log.appendTo(".1", "late\n");
        if (isRotatedMeanwhile) {
            log.rotateByRename();
            log.compress(".2");
            log.touch(".3.gz");
        }
        for (int run = 0; run < 2; run++) {
            assertComplete("archived\nrotated\nlive\npending\nlate\nnew");
            follower.close();
        }
        for (Path file : log.listFiles()) {
            shipper.shipFile(file, false);
        }
        assertThat(site.getKeys()).hasSize(7).endsWith("excluded");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesAFileOfVersion3(boolean wasPendingBatchSaved) throws IOException {
        restoreFixture("one-shot", createStatePath("head live", "/file.state"), List.of("live"), wasPendingBatchSaved);
        log.append("new\n");
        assertThat(shipper.shipFile(log.getPath(""), false)).isEqualTo(2);
        assertThat(site.getKeys()).containsExactly("live", "pending", "new");
        assertThat(notices).isEmpty();
    }

    /** The fixture's last batch, with sequence 3, has the third row. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void settlesThePendingBatchOfVersion4(boolean wasPendingBatchSaved, boolean isRotatedMeanwhile) throws IOException {
        configure("format=csv&key_field=url", false);
        log.append("url\n" + "/é\n".repeat(3));
        FileStatus file = FileStatus.read(log.getPath(""));
        List<String> lines = new ArrayList<>(Files.readAllLines(RESOURCES.resolve("ship-state-v4.state")));
        lines.subList(1, lines.size()).replaceAll(line -> {
            byte[] json = line.substring(8)
                    .replace("/var/log/access.log", file.path().toString())
                    .replace(
                            "\"inode\":5,\"created_ns\":6",
                            "\"inode\":" + file.inode() + ",\"created_ns\":" + file.createdNs())
                    .getBytes(UTF_8);
            return FileTable.formatChecksum(json, 0, json.length) + new String(json, UTF_8);
        });
        Path stateFile = Files.write(createStatePath("path " + file.path(), ".state"), lines);
        for (int sequence = 1; sequence <= (wasPendingBatchSaved ? 3 : 2); sequence++) {
            client.send("ship-1", sequence, "/é\n".getBytes(UTF_8));
        }
        log.append("/new\n");
        if (isRotatedMeanwhile) {
            log.rotateByRename();
            log.compress(".1");
        }
        for (int run = 0; run < 2; run++) {
            assertComplete("/é\n".repeat(3) + "/new");
            follower.close();
        }
        assertThat(stateFile).as("0.4 must refuse it").hasBinaryContent(FileTable.HEADER);
    }

    @ParameterizedTest
    @ValueSource(strings = {"logrotate.state", "second/5b8f1c1e-0000-3000-8000-000000000000.state", "a.state/files"})
    void doesNotImportAnUnrelatedFile(String name) throws IOException {
        Path file = directory.resolve("state").resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, "unrelated");
        log.append(A);
        assertComplete(A);
        assertThat(file).hasContent("unrelated");
    }

    private Path createStatePath(String key, String suffix) throws IOException {
        Path path = directory.resolve(
                "state/" + UUID.nameUUIDFromBytes((site.getLogId() + "\n" + key).getBytes(UTF_8)) + suffix);
        Files.createDirectories(path.getParent());
        return path;
    }

    /** Recreates the logs and the site, and puts this machine's path, inodes and birth times into the state file. */
    private void restoreFixture(String name, Path target, List<String> savedKeys, boolean wasPendingBatchSaved)
            throws IOException {
        List<String> lines = Files.readAllLines(RESOURCES.resolve("ship-state-v3/" + name + ".files"));
        String state = Files.readString(RESOURCES.resolve("ship-state-v3/" + name + ".state"), ISO_8859_1)
                .replace(lines.get(0), log.getPath("").getParent().toString());
        for (String line : lines.subList(2, lines.size())) {
            List<String> fields = List.of(line.split(" "));
            Path file = log.getPath("").resolveSibling(fields.get(0));
            byte[] content = (String.join("\n", fields.subList(4, fields.size())) + "\n").getBytes(UTF_8);
            Files.write(file, fields.get(0).endsWith(".gz") ? TestLog.gzip(content) : content);
            Files.setLastModifiedTime(file, FileTime.from(Long.parseLong(fields.get(3)), TimeUnit.NANOSECONDS));
            FileStatus status = FileStatus.read(file);
            state = state.replaceAll(
                            "\\b" + fields.get(1) + "(,|,\"created_ns\":)" + fields.get(2),
                            status.inode() + "$1" + status.createdNs())
                    .replace("\"inode\":" + fields.get(1) + ",\"mod", "\"inode\":" + status.inode() + ",\"mod");
        }
        byte[] bytes = state.getBytes(ISO_8859_1);
        int end = bytes.length - Integer.BYTES;
        Files.write(
                target,
                ByteBuffer.wrap(bytes)
                        .putInt(end, Checksums.computeCrc32c(bytes, 0, end))
                        .array());

        String producerId = state.replaceFirst("(?s).*\"producer_id\":\"([^\"]+)\".*", "$1");
        for (int index = 0; index < savedKeys.size() + (wasPendingBatchSaved ? 1 : 0); index++) {
            String key = index < savedKeys.size() ? savedKeys.get(index) : "pending";
            client.send(producerId, index + 1, ("\n" + key + "\n").getBytes(UTF_8));
        }
    }

    /** An earlier release had not begun the rotated file, so the import has no fingerprint for it. */
    @Test
    void findsTheArchiveOfAnImportedFileThatWasNeverRead() throws IOException {
        log.append(A);
        assertComplete(A);
        follower.close();
        log.appendTo(".1", B);
        FileStatus queued = FileStatus.read(log.getPath(".1"));
        var table = new FileTable(settings.stateDirectory());
        table.update(() -> {
            var generation = new Generation();
            generation.file = queued.withUnknownSize();
            generation.size = queued.size();
            generation.logIds.add(table.getLogs().iterator().next().id);
            table.put(generation);
        });
        log.compress(".1");
        assertComplete(A + B);
    }
}
