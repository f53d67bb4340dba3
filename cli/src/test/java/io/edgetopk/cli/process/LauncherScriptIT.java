package io.edgetopk.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs bin/edgetopk in a minimal checkout, with an {@code mvn} that counts its calls and copies the real jar. */
class LauncherScriptIT {
    private static final Path PROJECT = Path.of(System.getProperty("edgetopk.home"));

    @TempDir
    private Path directory;

    private Path checkout;
    private Path script;
    private Path source;

    @BeforeEach
    void createCheckout() throws IOException {
        checkout = directory.resolve("a checkout");
        script = copyFromProject("bin/edgetopk");
        copyFromProject("conf/jvm/default.options");
        copyFromProject("pom.xml");
        copyFromProject("cli/pom.xml");
        source = copyFromProject("cli/src/main/java/io/edgetopk/cli/Main.java");
        writeMaven("mkdir -p cli/target; cp '" + System.getProperty("edgetopk.jar") + "' cli/target/edgetopk.jar");
    }

    @Test
    void buildsOnceThroughASymbolicLinkWithBuildOutputOnStderr() throws Exception {
        Path link = Files.createSymbolicLink(directory.resolve("link"), directory.relativize(script));

        try (ProgramRun first = startScript(link)) {
            assertThat(first.waitForSuccess()).matches("edgetopk \\d\\S+\\n");
            assertThat(first.readStderr()).contains("maven output");
        }
        try (ProgramRun second = startScript(link)) {
            second.waitForSuccess();
            assertThat(second.readStderr()).isEmpty();
        }
        assertThat(countBuilds()).isEqualTo(1);
    }

    @Test
    @Tag("system")
    void rebuildsAfterASourceIsEditedOrDeleted() throws Exception {
        runScript();
        Files.setLastModifiedTime(source, FileTime.from(Instant.now()));
        runScript();
        assertThat(countBuilds()).isEqualTo(2);

        Files.delete(source);
        runScript();
        assertThat(countBuilds()).isEqualTo(3);
    }

    @Test
    @Tag("system")
    void concurrentStartsShareOneBuild() throws Exception {
        var runs = new ArrayList<ProgramRun>();
        try {
            for (int index = 0; index < 6; index++) {
                runs.add(startScript(script));
            }
            for (ProgramRun run : runs) {
                assertThat(run.waitForSuccess()).startsWith("edgetopk ");
            }
        } finally {
            runs.forEach(ProgramRun::close);
        }
        assertThat(countBuilds()).isEqualTo(1);
    }

    @Test
    void failedBuildIsReportedAndItsJarIsNeverRun() throws Exception {
        Path workingMaven = Files.move(directory.resolve("mvn"), directory.resolve("mvn.working"));
        writeMaven("mkdir -p cli/target; echo incomplete > cli/target/edgetopk.jar; exit 1");
        try (ProgramRun run = startScript(script)) {
            assertThat(run.waitForError()).contains("the build failed");
        }

        Files.move(workingMaven, directory.resolve("mvn"), StandardCopyOption.REPLACE_EXISTING);
        runScript();
        assertThat(countBuilds()).isEqualTo(2);
    }

    /** The shell writes the argument's bytes, which this JVM's locale could change. */
    @ParameterizedTest
    @CsvSource({
        "LANG=C,vid\\303\\251o,format='vidéo'",
        "LANG=xx_XX.UTF-8,vid\\303\\251o,format='vidéo'",
        "LC_ALL=POSIX,vid\\357\\277\\275o,format='vid\uFFFDo'",
        "LANG=C.UTF-8,vid\\351o,is not valid text"
    })
    void argumentArrivesAsUtf8InAnyLocaleOrIsRefused(String locale, String escapedArgument, String expected)
            throws Exception {
        String command =
                "exec env -u LANG -u LC_ALL -u LC_CTYPE \"$1\" \"$0\" ship --format=\"$(printf \"$2\")\" --dry-run -";
        var builder = new ProcessBuilder("sh", "-c", command, script.toString(), locale, escapedArgument);

        try (ProgramRun run = startWithMaven(builder)) {
            assertThat(run.waitForError()).contains(expected);
        }
    }

    private void runScript() throws IOException, InterruptedException {
        try (ProgramRun run = startScript(script)) {
            run.waitForSuccess();
        }
    }

    private ProgramRun startScript(Path path) throws IOException {
        return startWithMaven(new ProcessBuilder(List.of(path.toString(), "--version")));
    }

    private ProgramRun startWithMaven(ProcessBuilder builder) throws IOException {
        builder.environment().merge("PATH", directory.toString(), (searchPath, first) -> first + ":" + searchPath);
        return new ProgramRun(builder, directory);
    }

    private void writeMaven(String commands) throws IOException {
        Path maven = Files.writeString(
                directory.resolve("mvn"), "#!/bin/sh\necho build >> builds.txt; echo maven output\n" + commands + "\n");
        Files.setPosixFilePermissions(maven, PosixFilePermissions.fromString("rwx------"));
    }

    private int countBuilds() throws IOException {
        return Files.readAllLines(checkout.resolve("builds.txt")).size();
    }

    private Path copyFromProject(String name) throws IOException {
        Files.createDirectories(checkout.resolve(name).getParent());
        return Files.copy(PROJECT.resolve(name), checkout.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
    }
}
