package io.edgetopk.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A program that a test started, with its output in files. Closing it kills it and its descendants. */
public final class ProgramRun implements AutoCloseable {
    /** Only bounds a hang: a busy machine with two cores must stay far below it. */
    public static final Duration TIMEOUT = Duration.ofMinutes(3);

    /** The build sets this variable, which the launcher script and the local cluster read too. */
    private static final String JAVA_OPTIONS = "EDGETOPK_JAVA_OPTS";

    private final Process process;
    private final Path stdoutFile;
    private final Path stderrFile;

    /** Starts {@code builder} in {@code directory}, where the output files are created too. */
    public ProgramRun(ProcessBuilder builder, Path directory) throws IOException {
        stdoutFile = Files.createTempFile(directory, "stdout", ".txt");
        stderrFile = Files.createTempFile(directory, "stderr", ".txt");
        builder.environment().keySet().removeIf(name -> name.startsWith("EDGETOPK_") && !name.equals(JAVA_OPTIONS));
        process = builder.directory(directory.toFile())
                .redirectOutput(stdoutFile.toFile())
                .redirectError(stderrFile.toFile())
                .start();
        process.getOutputStream().close();
    }

    /** Starts the runnable jar with the string forms of {@code arguments}. */
    public static ProgramRun startEdgetopk(Path directory, Object... arguments) throws IOException {
        return new ProgramRun(createEdgetopkCommand(arguments), directory);
    }

    public static ProcessBuilder createEdgetopkCommand(Object... arguments) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        var command = new ArrayList<>(List.of(java));
        Arrays.stream(System.getenv().getOrDefault(JAVA_OPTIONS, "").split(" "))
                .filter(option -> !option.isEmpty())
                .forEach(command::add);
        command.addAll(List.of("-jar", System.getProperty("edgetopk.jar")));
        Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
        return new ProcessBuilder(command);
    }

    /** Runs the runnable jar, expects success and returns stdout. */
    public static String runEdgetopk(Path directory, Object... arguments) throws IOException, InterruptedException {
        try (ProgramRun run = startEdgetopk(directory, arguments)) {
            return run.waitForSuccess();
        }
    }

    public Process getProcess() {
        return process;
    }

    public String readStdout() throws IOException {
        return Files.readString(stdoutFile);
    }

    public String readStderr() throws IOException {
        return Files.readString(stderrFile);
    }

    public int waitForExit() throws IOException, InterruptedException {
        boolean exited = process.waitFor(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        assertThat(exited)
                .as("exit within %s; stderr: %s", TIMEOUT, readStderr())
                .isTrue();
        return process.exitValue();
    }

    /** Expects exit code 0 and returns stdout. */
    public String waitForSuccess() throws IOException, InterruptedException {
        int exitCode = waitForExit();
        assertThat(exitCode)
                .as("exit code; stdout: %s; stderr: %s", readStdout(), readStderr())
                .isZero();
        return readStdout();
    }

    /** Expects a non-zero exit code and no stack trace, and returns the error line, which must end stderr. */
    public String waitForError() throws IOException, InterruptedException {
        assertThat(waitForExit()).isNotZero();
        List<String> lines = readStderr().lines().toList();
        assertThat(lines)
                .noneMatch(line -> line.startsWith("\tat "))
                .last()
                .asString()
                .contains(": error: ");
        return lines.get(lines.size() - 1);
    }

    /** Waits until stdout contains {@code text}, and fails if the program exits first. */
    public void waitForStdout(String text) throws IOException {
        await().atMost(TIMEOUT).until(() -> !process.isAlive() || readStdout().contains(text));
        assertThat(readStdout()).as("stdout; stderr: %s", readStderr()).contains(text);
    }

    @Override
    public void close() {
        List<ProcessHandle> descendants = process.descendants().toList();
        process.destroyForcibly().onExit().join();
        descendants.forEach(ProcessHandle::destroyForcibly);
    }
}
