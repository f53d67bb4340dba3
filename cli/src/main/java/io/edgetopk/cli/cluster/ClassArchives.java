package io.edgetopk.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.SiteClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The JVM's class-data sharing (CDS) archives of the node commands, stored as {@code JAR.COMMAND.jsa}. With one, a node
 * maps its classes instead of parsing and verifying them, and the nodes of a machine share that memory.
 *
 * <p>An archive saves about 30% of the CPU time of a start. It is not created by default, because that takes longer than
 * a small cluster saves, and it is valid for one JVM build only. Create it where restart time matters, or for many nodes
 * on one machine. See journal/process-start-up.md.
 */
public final class ClassArchives {
    private static final List<String> COMMANDS = List.of("coordinator", "site");

    private ClassArchives() {}

    /** Returns whether any archive is absent or outdated, and can be written. */
    public static boolean needsCreation() {
        return isCreatable()
                && COMMANDS.stream().anyMatch(command -> findArchive(command).isEmpty());
    }

    /**
     * Records the classes that a cluster of three coordinators and one site loads, and archives them. Returns the files. A follower
     * thus also has the leader's classes, which it would otherwise load during a failover.
     */
    public static List<Path> createArchives() throws IOException, InterruptedException {
        if (!isCreatable()) {
            throw new IOException(JavaCommand.getClassPath() + " must be a jar in a writable directory");
        }
        try (var directory = new TemporaryDirectory("edgetopk-cds")) {
            recordClassLists(directory.getPath());
            var archives = new ArrayList<Path>();
            for (String command : COMMANDS) {
                archives.add(dumpArchive(command, mergeClassLists(command, directory.getPath())));
            }
            return archives;
        }
    }

    /** Returns the archive of {@code command} if it is newer than the jar. */
    static Optional<Path> findArchive(String command) {
        long jarModifiedMs = Path.of(JavaCommand.getClassPath()).toFile().lastModified();
        return Optional.of(getArchiveFile(command)).filter(file -> file.toFile().lastModified() > jarModifiedMs);
    }

    private static void recordClassLists(Path directory) throws IOException, InterruptedException {
        ClusterSettings settings = ClusterSettings.builder(directory)
                .siteCount(1)
                .coordinatorCount(3)
                .basePort(0)
                .build();
        try (var cluster = LocalCluster.start(ClusterDirectory.open(settings), spec -> addRecording(spec, directory))) {
            new SiteClient(cluster.getManifest().sites().get(0).url(), ClientOptions.createDefault())
                    .send("cds", 1, "key\n".getBytes(UTF_8));
        }
    }

    private static NodeSpec addRecording(NodeSpec spec, Path directory) {
        var command = new ArrayList<>(spec.command());
        String name = command.get(command.indexOf(JavaCommand.MAIN_CLASS) + 1);
        command.add(1, "-XX:DumpLoadedClassList=" + directory.resolve(spec.id() + "." + name + ".classlist"));
        return spec.withCommand(command);
    }

    /** Returns a file with the union of the lists of the nodes that ran {@code command}. */
    private static Path mergeClassLists(String command, Path directory) throws IOException {
        Set<String> lines = new LinkedHashSet<>();
        try (var files = Files.newDirectoryStream(directory, "*." + command + ".classlist")) {
            for (Path file : files) {
                // JDKs after 17 number the classes of each list.
                Files.readAllLines(file).forEach(line -> lines.add(line.replaceFirst(" id: .*", "")));
            }
        }
        return Files.write(directory.resolve(command + ".classlist"), lines);
    }

    /** Replaces the archive by rename, because running nodes have the old one mapped. */
    private static Path dumpArchive(String command, Path classList) throws IOException, InterruptedException {
        Path archive = getArchiveFile(command);
        Path temporaryFile = Path.of(archive + "." + ProcessHandle.current().pid() + ".tmp");
        Process dump = new ProcessBuilder(
                        JavaCommand.getJavaExecutable(),
                        "-Xshare:dump",
                        "-Xlog:cds=error",
                        "-XX:SharedClassListFile=" + classList,
                        "-XX:SharedArchiveFile=" + temporaryFile,
                        "-cp",
                        JavaCommand.getClassPath())
                .redirectErrorStream(true)
                .start();
        String output = new String(dump.getInputStream().readAllBytes(), UTF_8);
        if (dump.waitFor() != 0) {
            Files.deleteIfExists(temporaryFile);
            throw new IOException("the JVM cannot write " + archive + ": " + output);
        }
        return Files.move(temporaryFile, archive, StandardCopyOption.ATOMIC_MOVE);
    }

    private static boolean isCreatable() {
        Path jar = Path.of(JavaCommand.getClassPath());
        return Files.isRegularFile(jar) && Files.isWritable(jar.getParent());
    }

    private static Path getArchiveFile(String command) {
        return Path.of(JavaCommand.getClassPath() + "." + command + ".jsa");
    }
}
