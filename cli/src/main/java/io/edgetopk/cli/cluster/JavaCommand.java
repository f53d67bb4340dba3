package io.edgetopk.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds the command that runs a node in a new JVM, with the options that {@code bin/edgetopk} would give it. */
final class JavaCommand {
    static final String MAIN_CLASS = "io.edgetopk.cli.Main";

    private JavaCommand() {}

    /** Returns the command up to and including {@code subcommand}. */
    static List<String> createPrefix(String subcommand) {
        var command = new ArrayList<String>();
        command.add(getJavaExecutable());
        command.addAll(readJvmOptions(subcommand));
        ClassArchives.findArchive(subcommand).ifPresent(archive -> {
            command.add("-XX:SharedArchiveFile=" + archive);
            // At a random address, each JVM would patch, and so copy, most pages of the archive.
            command.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
        });
        String userOptions = System.getenv().getOrDefault("EDGETOPK_JAVA_OPTS", "");
        Arrays.stream(userOptions.split("\\s+")).filter(word -> !word.isEmpty()).forEach(command::add);
        command.addAll(List.of("-cp", getClassPath(), MAIN_CLASS, subcommand));
        return command;
    }

    static String getJavaExecutable() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    /** The build copies conf/jvm into the jar. */
    private static List<String> readJvmOptions(String subcommand) {
        String resource = "/io/edgetopk/cli/jvm/" + subcommand + ".options";
        try (InputStream input = requireNonNull(JavaCommand.class.getResourceAsStream(resource), resource)) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns absolute entries. Tests set {@code edgetopk.jar}, so that their nodes run the packaged program. */
    static String getClassPath() {
        String classPath = System.getProperty("edgetopk.jar", System.getProperty("java.class.path"));
        return Arrays.stream(classPath.split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(joining(File.pathSeparator));
    }
}
