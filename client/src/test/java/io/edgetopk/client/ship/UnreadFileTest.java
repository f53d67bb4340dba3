package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files whose content is unknown, which is neither empty nor finished. */
class UnreadFileTest extends ShipTestBase {
    @Test
    void countsARotationThatBecomesReadable() throws IOException {
        log.append(A);
        assertComplete(A);
        follower.close();
        log.rotateByRename();
        log.append(B);
        log.rotateByRename();
        try (var hook = new FileAccessHook(directory.toRealPath())) {
            hook.denyReading(log.getPath(".1"));
            assertHeld(A, "access.log.1");
        }
        assertComplete(A + B);
    }

    @Test
    void continuesALiveFileThatReturnsAfterItWasIgnored() throws IOException {
        log.append(A);
        assertComplete(A);
        follower.close();
        Path away = Files.move(log.getPath(""), directory.resolve("away"));
        assertHeld(A, "access.log");
        ignoreFile("");
        Files.move(away, log.getPath(""));
        log.append(B);
        assertComplete(A + B);
    }

    @Test
    void birthTimeTellsAnEmptyFileFromTheNextWithItsInode() {
        var first = new FileStatus(log.getPath(""), 7, 0, 100, 100);
        assertThat(first.isSameFile(new FileStatus(log.getPath(""), 7, 0, 200, 200)))
                .isFalse();
        assertThat(first.withoutBirthTime().isSameFile(new FileStatus(log.getPath(""), 7, 5, 50, 200)))
                .isTrue();
    }

    @Test
    void stoppedPipeShipsEveryLineThatItHasTaken() throws IOException {
        String lines = A + B;
        var pipe = new ByteArrayInputStream(lines.getBytes(UTF_8)) {
            @Override
            public synchronized int read(byte[] target, int start, int length) {
                shipper.requestStop();
                return super.read(target, start, Math.min(length, A.length() - 3));
            }
        };
        shipper.shipStream("pipe", pipe);
        assertCounted(A);
        assertThat(pipe.readAllBytes()).asString(UTF_8).isEqualTo(B);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsTheLaterLinesOfAnIgnoredLiveFileInItsArchive(boolean usesCopy) throws IOException {
        configure("format=combined", false);
        log.append(createRequests("/a") + createRequests("/b"));
        assertComplete(listKeys("/a", "/b"));
        log.appendTo(".edited", createRequests("/a") + createRequests("/c"));
        Files.move(log.getPath(".edited"), log.getPath(""), StandardCopyOption.REPLACE_EXISTING);
        assertHeld(listKeys("/a", "/b"), "access.log");
        ignoreFile("");
        assertComplete(listKeys("/a", "/b"));
        follower.close();
        log.append(createRequests("/d"));
        if (usesCopy) {
            log.rotateByCopy();
        } else {
            log.rotateByRename();
        }
        log.compress(".1");
        assertComplete(listKeys("/a", "/b", "/d"));
    }

    @Test
    void unreadableFileWithoutABirthTimeIsNotTakenForTheOneThatHadItsInode() throws IOException {
        log.append(A);
        log.rotateByRename();
        assertComplete("");
        follower.close();
        var table = new FileTable(settings.stateDirectory());
        table.update(() -> List.copyOf(table.getGenerations()).forEach(generation -> {
            generation.file = generation.file.withoutBirthTime();
            table.put(generation);
        }));
        Files.writeString(log.getPath(".1"), B + C);
        try (var hook = new FileAccessHook(directory.toRealPath())) {
            hook.denyReading(log.getPath(".1"));
            follower.pollUntilIdle();
        }
        assertHeld("", "access.log.1");
    }
}
