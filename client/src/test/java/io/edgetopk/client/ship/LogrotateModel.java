package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import io.edgetopk.client.ship.FileAccessHook.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Logs with their writers, and one rule of logrotate, whose run is a queue of single system calls in logrotate's order. */
final class LogrotateModel {
    enum Method {
        CREATE,
        NOCREATE,
        COPYTRUNCATE
    }

    enum Compression {
        NONE,
        IMMEDIATE,
        DELAYED
    }

    record Rule(
            Method method,
            Compression compression,
            boolean hasOlddir,
            boolean hasDateext,
            boolean hasExtension,
            boolean hasSharedscripts,
            boolean hasNotifempty,
            int rotateCount) {
        static Rule createRandom(Random random) {
            return new Rule(
                    List.of(Method.values()).get(random.nextInt(3)),
                    List.of(Compression.values()).get(random.nextInt(3)),
                    random.nextInt(3) == 0,
                    random.nextInt(3) == 0,
                    random.nextInt(4) == 0,
                    random.nextBoolean(),
                    random.nextBoolean(),
                    2 + random.nextInt(4));
        }
    }

    private static final class RotatedFile {
        Path path;

        /** Retention deletes only a file that the shipper has had the time to finish. */
        boolean isDeletable;

        RotatedFile(Path path) {
            this.path = path;
        }
    }

    static final class Log {
        final Path path;

        /** Newest first. */
        private final List<RotatedFile> rotatedFiles = new ArrayList<>();

        /** The present name of the file that the writer has open. */
        private Path writtenPath;

        /** copytruncate itself would lose a line that is written now. */
        private boolean isBeingCopied;

        Log(Path path) {
            this.path = path;
            writtenPath = path;
        }
    }

    private final Rule rule;
    private final Consumer<String> history;
    private final List<Log> logs = new ArrayList<>();
    private final Deque<Step> pendingSteps = new ArrayDeque<>();
    private int date = 20270100;

    LogrotateModel(Rule rule, Consumer<String> history) {
        this.rule = rule;
        this.history = history;
    }

    /** Appends as a writer does. The modification time has the resolution of the JVM's clock, so that it never ties. */
    static void appendBytes(Path path, byte[] bytes) throws IOException {
        Files.write(path, bytes, CREATE, APPEND);
        Files.setLastModifiedTime(path, FileTime.from(Instant.now()));
    }

    Log addLog(Path path) throws IOException {
        var log = new Log(Files.createFile(path));
        logs.add(log);
        return log;
    }

    List<Log> getLogs() {
        return logs;
    }

    /** Returns false if the log cannot be written now. */
    boolean tryAppend(Log log, String lines) throws IOException {
        if (!log.isBeingCopied) {
            appendBytes(log.writtenPath, lines.getBytes(UTF_8));
            history.accept("append " + lines.lines().count() + " to " + log.writtenPath.getFileName());
        }
        return !log.isBeingCopied;
    }

    boolean hasPendingSteps() {
        return !pendingSteps.isEmpty();
    }

    void runNextStep() throws IOException {
        if (hasPendingSteps()) {
            pendingSteps.remove().run();
        }
    }

    void runPendingSteps() throws IOException {
        while (hasPendingSteps()) {
            runNextStep();
        }
    }

    /** The newest file with lines remains. Otherwise the directory can equal one in which every file has been edited. */
    void allowRetention() throws IOException {
        for (Log log : logs) {
            boolean hasNewerLines = false;
            for (RotatedFile file : log.rotatedFiles) {
                file.isDeletable = hasNewerLines;
                try (LogFile content = LogFile.open(FileStatus.read(file.path))) {
                    hasNewerLines |= !content.readText(0, 1).isEmpty();
                }
            }
        }
    }

    /** Queues one run of logrotate, after finishing the previous one. */
    void startRotation() throws IOException {
        runPendingSteps();
        date++;
        var dueLogs = new ArrayList<Log>();
        for (Log log : logs) {
            if (!rule.hasNotifempty() || Files.size(log.path) > 0) {
                dueLogs.add(log);
            }
        }
        for (List<Log> group : rule.hasSharedscripts()
                ? List.<List<Log>>of(dueLogs)
                : dueLogs.stream().map(List::of).toList()) {
            group.forEach(this::queueShift);
            group.forEach(this::queueRotation);
            group.forEach(this::queueReopening);
            group.forEach(this::queueCleanup);
        }
    }

    /** Queues the system calls of {@code cp}. */
    void queueCopy(Path source, Path target) {
        queueStep("create " + target.getFileName(), () -> Files.write(target, new byte[0], CREATE_NEW));
        queueStep("copy a part to " + target.getFileName(), () -> {
            byte[] content = Files.readAllBytes(source);
            appendBytes(target, Arrays.copyOf(content, content.length / 2));
        });
        queueStep("copy the rest to " + target.getFileName(), () -> appendRest(target, Files.readAllBytes(source)));
    }

    private void queueShift(Log log) {
        if (rule.compression() == Compression.DELAYED && !log.rotatedFiles.isEmpty()) {
            queueCompression(log.rotatedFiles.get(0), log.rotatedFiles.get(0).path);
        }
        for (int index = rule.hasDateext() ? 0 : log.rotatedFiles.size(); index > 0; index--) {
            RotatedFile file = log.rotatedFiles.get(index - 1);
            Path target = Path.of(
                    getRotatedPath(log, "." + (index + 1)) + (rule.compression() == Compression.NONE ? "" : ".gz"));
            queueStep("shift to " + target.getFileName(), () -> file.path = Files.move(file.path, target));
        }
    }

    private void queueRotation(Log log) {
        Path target = getRotatedPath(log, rule.hasDateext() ? "-" + date : ".1");
        log.rotatedFiles.add(0, new RotatedFile(target));
        if (rule.method() == Method.COPYTRUNCATE) {
            pendingSteps.add(() -> log.isBeingCopied = true);
            queueCopy(log.path, target);
            queueStep("truncate " + log.path.getFileName(), () -> {
                Files.write(log.path, new byte[0]);
                Files.setLastModifiedTime(log.path, FileTime.from(Instant.now()));
                log.isBeingCopied = false;
            });
        } else {
            queueStep("rename to " + target.getFileName(), () -> log.writtenPath = Files.move(log.path, target));
        }
        if (rule.method() == Method.CREATE) {
            queueStep("create " + log.path.getFileName(), () -> Files.createFile(log.path));
        }
    }

    private void queueReopening(Log log) {
        queueStep("reopen " + log.path.getFileName(), () -> {
            log.writtenPath = Files.write(log.path, new byte[0], CREATE, APPEND);
        });
    }

    private void queueCleanup(Log log) {
        if (rule.compression() == Compression.IMMEDIATE) {
            queueCompression(log.rotatedFiles.get(0), log.rotatedFiles.get(0).path);
        }
        while (log.rotatedFiles.size() > rule.rotateCount()
                && log.rotatedFiles.get(log.rotatedFiles.size() - 1).isDeletable) {
            RotatedFile file = log.rotatedFiles.remove(log.rotatedFiles.size() - 1);
            queueStep("delete the oldest of " + log.path.getFileName(), () -> Files.delete(file.path));
        }
    }

    private void queueCompression(RotatedFile file, Path plain) {
        Path archive = Path.of(plain + ".gz");
        queueStep("create " + archive.getFileName(), () -> Files.createFile(archive));
        queueStep("write a part of " + archive.getFileName(), () -> {
            byte[] content = TestLog.gzip(Files.readAllBytes(plain));
            appendBytes(archive, Arrays.copyOf(content, content.length / 2));
        });
        queueStep(
                "write the rest of " + archive.getFileName(),
                () -> appendRest(archive, TestLog.gzip(Files.readAllBytes(plain))));
        queueStep(
                "set the time of " + archive.getFileName(),
                () -> Files.setLastModifiedTime(archive, Files.getLastModifiedTime(plain)));
        queueStep("delete " + plain.getFileName(), () -> {
            Files.delete(plain);
            file.path = archive;
        });
    }

    private static void appendRest(Path target, byte[] content) throws IOException {
        appendBytes(target, Arrays.copyOfRange(content, (int) Files.size(target), content.length));
    }

    private Path getRotatedPath(Log log, String suffix) {
        String name = log.path.getFileName().toString();
        return log.path.resolveSibling((rule.hasOlddir() ? "old/" : "")
                + (rule.hasExtension() ? name.replaceFirst("\\.log$", suffix + ".log") : name + suffix));
    }

    private void queueStep(String description, Step step) {
        pendingSteps.add(() -> {
            history.accept(description);
            step.run();
        });
    }
}
