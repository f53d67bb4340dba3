package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines whose meaning depends on an earlier generation or batch: its header, or the start of a split line. */
class LineContextTest extends ShipTestBase {
    private static final String TIME = "2027-01-08T10:00:10Z ";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            format=csv               | status,key                     | 200,
            format=csv&key_field=url | status,url                     | 200,
            format=w3c               | '#Fields: sc-status cs-uri-stem' | '200 '
            """)
    void headerAppliesToLaterGenerationsThatLackOne(String query, String header, String rowStart) throws IOException {
        configure(query, false);
        log.append(header + "\n" + rowStart + "/a\n");
        assertFollowed("/a\n");
        log.rotateByCopy();
        log.append(rowStart + "/b\n");
        assertFollowed("/a\n/b\n");
        follower.close();
        log.rotateByCopy();
        Files.delete(log.getPath(".2"));
        log.append(rowStart + "/c\n");
        log.rotateByCopy();
        log.compress(".1");
        log.append(rowStart + "/d\n");
        assertFollowed("/a\n/b\n/c\n/d\n");
        log.truncate();
        log.append(rowStart + "/e\n");
        assertFollowed("/a\n/b\n/c\n/d\n/e\n");
    }

    /** The rest of a row that the truncation has divided, or a row with a value that is a column's name. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            che,origin          |
            gin                 |
            10:00,/b,origin,dc1 | /b
            """)
    void unusualFirstRowKeepsTheInheritedHeader(String firstLine, String firstKey) throws IOException {
        configure("format=csv", false);
        log.append("time,key,served_from,origin\n09:00,/a,cache,dc1\n");
        assertFollowed("/a\n");
        for (String text : new String[] {firstLine + "\n11:00,/c,cache,dc1\n", "12:00,/d,cache,dc1\n"}) {
            log.rotateByCopy();
            log.append(text);
        }
        assertFollowed("/a\n/c\n/d\n" + (firstKey == null ? "" : firstKey));
    }

    @ParameterizedTest
    @ValueSource(strings = {"path,status,User Agent\n/b,200,curl\n", "path,User Agent\n/b,curl\n", "path,User Agent\n"})
    void changedHeaderWithoutTheKeysColumnIsNoRow(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);

        assertThat(LogFormat.fromQuery("format=csv").canContinueText("client,path,status", bytes, 0, bytes.length))
                .isFalse();
    }

    /** Only the second line shows whether the first is a header or the rest of a row. */
    @ParameterizedTest
    @CsvSource({"'', false", "'', true", "'11:00,/', false", "'11:00,/', true"})
    void loneRestOfARowWaitsForTheNextLine(String rowStart, boolean startsAtEnd) throws IOException {
        configure("format=csv&key_field=url", startsAtEnd);
        log.append("time,url,served_from\n09:00,/a,ca");
        if (!startsAtEnd) {
            assertFollowed("");
        }
        log.rotateByCopy();
        log.append("che\n" + rowStart);
        assertFollowed("");
        follower.close();
        assertFollowed("");
        log.append("11:00,/b,cache\n".substring(rowStart.length()));
        assertFollowed("/b\n");
    }

    @Test
    void restOfARowThatIsAWholeGenerationKeepsTheInheritedHeader() throws IOException {
        configure("format=csv&key_field=url", false);
        log.append("time,url,served_from\n09:00,/a,cache\n");
        assertFollowed("/a\n");
        log.rotateByCopy();
        log.append("che\n");
        log.rotateByCopy();
        log.compress(".1");
        log.append("11:00,/b,cache\n");
        assertFollowed("/a\n/b\n");
    }

    @Test
    void loneHeaderWithoutTheKeysColumnStopsTheFollowerAtItsFirstRow() throws IOException {
        configure("format=csv&key_field=url", false);
        log.append("time,url,served_from\n09:00,/a,cache\n");
        assertFollowed("/a\n");
        log.rotateByRename();
        log.append("time,path\n");
        assertFollowed("/a\n");
        log.append("11:00,/b\n");
        assertThatThrownBy(follower::pollUntilIdle).hasStackTraceContaining("no column 'url'");
    }

    /** While the live file has only its header, it is a prefix of every archive. */
    @Test
    void rowsThatArriveDuringAResolutionAreNoAmbiguity() throws IOException {
        configure("format=csv", false);
        log.useSystemClock();
        var expected = new StringBuilder();
        var random = new SplittableRandom(1);
        log.append("key\n");
        for (int index = 0; index < 60; index++) {
            String rows = TestLog.createLines("generation " + index);
            long delayNs = random.nextLong(5_000_000);
            CompletableFuture<Void> write = CompletableFuture.runAsync(() -> {
                LockSupport.parkNanos(delayNs);
                assertThatCode(() -> log.append(rows)).doesNotThrowAnyException();
            });
            follower.pollUntilIdle();
            write.join();
            assertFollowed(expected.append(rows).toString());
            log.rotateByRename();
            log.append("key\n");
        }
    }

    @Test
    void copyOfAGenerationWithoutAHeaderCountsOnce() throws IOException {
        configure("format=csv&key_field=url", false);
        log.append("url\n/a\n");
        assertFollowed("/a\n");
        log.rotateByCopy();
        log.append(A);
        assertFollowed("/a\n" + A);
        follower.close();
        log.copyToRotatedFile();
        assertFollowed("/a\n" + A);
        log.truncate();
        assertFollowed("/a\n" + A);
    }

    @Test
    void latestHeaderAppliesAlthoughItsGenerationIsUnread() throws IOException {
        configure("format=csv", false);
        log.append("status,key\n200,/a\n");
        assertFollowed("/a\n");
        for (String text : new String[] {"key,bytes\n/b,5\n", "/c,5\n", "/d,5\n"}) {
            log.rotateByCopy();
            log.compress(".1");
            log.append(text);
        }
        assertFollowed("/a\n/b\n/c\n/d\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"file", "follow", "from-end"})
    void firstRunFindsTheHeaderInARotatedFile(String mode) throws IOException {
        configure("format=csv", mode.equals("from-end"));
        log.append("status,key\n200,/a\n");
        log.rotateByCopy();
        log.append("200,/b\n");
        log.rotateByCopy();
        if (mode.equals("from-end")) {
            log.append("200,/skipped\n");
            follower.pollUntilIdle();
        }
        log.append("200,/c\n");
        if (mode.equals("file")) {
            shipFile("");
            shipFile(".1");
            assertCounted("/b\n/c\n");
        } else {
            assertFollowed("/c\n");
        }
    }

    @Test
    void headerInTheFileReplacesTheOptionAcrossRestarts() throws IOException {
        allowsMismatches = true;
        configure("format=csv&header=status,key", false);
        log.append("200,/a\nkey,status\n/b,200\n");
        assertFollowed("/a\n/b\n");
        follower.close();
        log.append("/c,200\n");
        assertFollowed("/a\n/b\n/c\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tailOfALineThatARotationSplitIsNoKey(boolean follows) throws IOException {
        configure("format=keys&wrapper=cri", false);
        log.append(TIME + "stdout F /a\n" + TIME + "stdout P /head\n");
        for (int generation = 0; generation < 2; generation++) {
            if (follows) {
                follower.pollUntilIdle();
            } else {
                shipFile("");
            }
            log.rotateByRename();
            log.append(generation == 0 ? TIME + "stdout F /tail\n" + TIME + "stdout F /b\n" : TIME + "stdout F /c\n");
        }
        assertFollowed("/a\n/b\n/c\n");
    }

    @Test
    void stopsAtALineThatCanBeAHeaderOrARow() throws IOException {
        configure("format=csv&key_field=path", false);
        log.append("path,referer\n/a,direct\nreferer,path\ndirect,/b\n");
        assertThatThrownBy(() -> shipFile("")).hasMessageContainingAll("line 3", "--allow-mismatches");
        assertCounted("/a");
        allowsMismatches = true;
        configure("format=csv&key_field=path", false);
        shipFile("");
        assertCounted("/a\n/b");
    }

    @Test
    void changedHeaderWithANameLikeANumberIsNoRow() throws IOException {
        configure("format=csv&key_field=path", false);
        log.append("path,bytes\n/a,512\n");
        assertFollowed("/a");
        log.rotateByRename();
        log.append("2xx,bytes\n17,512\n");
        assertThatThrownBy(follower::pollUntilIdle).hasStackTraceContaining("no column 'path'");
        assertCounted("/a");
    }

    @Test
    void fileWithoutAHeaderWaitsForTheDecisionAboutAHeldFileWithAnotherHeader() throws IOException {
        configure("format=csv&key_field=path", false);
        log.append("path,bytes\n/a,512\n");
        assertFollowed("/a");
        follower.close();
        Files.move(log.getPath(""), log.getPath(".1"));
        log.appendTo(".2", "bytes,path\n512,/b\n");
        log.append("256,/c\n128,/d\n");
        assertHeld("/a", "access.log.2");
        adoptFile(".2");
        assertComplete("/a\n/b\n/c\n/d");
    }

    /** Asserts the symptom of a known issue: nothing tells such a header from a row. */
    @Test
    void knownBugHeaderThatRenamesEveryColumnIsReadAsARow() throws IOException {
        configure("format=csv&key_field=path", false);
        log.append("path,bytes\n/a,512\n");
        assertFollowed("/a");
        log.rotateByRename();
        log.append("uri,size\n/b,512\n");
        assertFollowed("/a\nuri\n/b");
    }
}
