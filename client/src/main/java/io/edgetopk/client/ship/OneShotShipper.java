package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.client.ship.ShippedFileFinder.ShippedFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Ships a stream or a file to its end, without following it. Thread-safe. */
final class OneShotShipper {
    private final SenderFactory senders;
    private final ShipSettings settings;
    private final BooleanSupplier isStopped;

    OneShotShipper(SenderFactory senders, BooleanSupplier isStopped) {
        this.senders = senders;
        this.settings = senders.settings();
        this.isStopped = isStopped;
    }

    void shipStream(String name, InputStream input) throws IOException {
        var pipe = new PipeReader(input);
        try {
            var reader = new LineReader(pipe, ReadPosition.START, settings.format());
            BatchSender sender = senders.createSender(name, null);
            if (!isStopped.getAsBoolean()) {
                shipToEnd(name, reader, readChunk(reader, sender, null), sender, null);
            }
        } finally {
            pipe.stop();
        }
    }

    /** Returns the number of skipped lines. */
    long shipFile(StateDirectory states, LogFile file, boolean again) throws IOException {
        Path path = file.getStatus().path();
        while (!isStopped.getAsBoolean()) {
            String head = file.readHead();
            try (Closeable unused = states.lockFileStates(head)) {
                ShippedFileFinder finder = createFinder(states, file, head, cursor -> true);
                ShippedFile match = finder.findMatch();
                Path original = match == null && !again ? finder.findOriginal() : null;
                if (original != null) {
                    settings.reportNotice(path + " is left out, as it is a copy of shipped lines of " + original
                            + " (--again counts it)");
                    return 0;
                }
                BatchSender sender = senders.createSender(
                        path.toString(), match == null ? states.createFileState(head) : match.stateFile());
                sender.recoverState();
                ReadPosition start = match == null || again
                        ? ReadPosition.START
                        : match.cursor().position();
                LineReader reader = file.createReader(start, settings.format());
                boolean hasChunk = readChunk(reader, sender, file);
                if (!file.readHead().equals(head)) {
                    continue; // The first lines were written meanwhile, and the state is found by them.
                }
                if (match != null && !again) {
                    if (!match.source().equals(path)) {
                        settings.reportNotice(path + " begins with the lines that were shipped as " + match.source());
                    }
                    sender.reportChangedFormat();
                }
                if (reader.needsContext()) {
                    reader.inheritContext(
                            PrecedingFiles.listByName(file.getStatus()).findContext(settings.format()),
                            /* isFinal= */ true);
                }
                shipToEnd(path.toString(), reader, hasChunk, sender, file);
                return start.lineCount();
            }
        }
        return 0;
    }

    /** Returns how much of a file {@link #shipFile} has shipped. Synchronized, as two threads cannot share a file lock. */
    synchronized ReadPosition findShippedPosition(
            StateDirectory states, FileStatus status, Predicate<FileCursor> filter) throws IOException {
        try (LogFile file = LogFile.open(status)) {
            String head = file.readHead();
            if (states.listFileStates(head).isEmpty()) {
                return ReadPosition.START;
            }
            try (Closeable unused = states.lockFileStates(head)) {
                ShippedFile match = createFinder(states, file, head, filter).findMatch();
                if (match == null) {
                    return ReadPosition.START;
                }
                ReadPosition position = match.cursor().position();
                settings.reportNotice(status.path() + ": skipped " + position.lineCount()
                        + " lines that were shipped as " + match.source());
                return position;
            }
        }
    }

    /** The caller holds the lock of the states for {@code head}. */
    private ShippedFileFinder createFinder(
            StateDirectory states, LogFile file, String head, Predicate<FileCursor> filter) throws IOException {
        var candidates = new ArrayList<ShippedFile>();
        var stateFiles = new HashMap<Path, StateFile>();
        for (String relatedHead : listRelatedHeads(file, head)) {
            states.listFileStates(relatedHead).forEach(stateFile -> stateFiles.put(stateFile.getPath(), stateFile));
        }
        for (StateFile stateFile : stateFiles.values()) {
            StateFile.State state = senders.createSender(file.getStatus().path().toString(), stateFile)
                    .recoverState();
            if (state != null
                    && !state.cursors().isEmpty()
                    && filter.test(state.cursors().get(0))) {
                candidates.add(new ShippedFile(
                        stateFile, Path.of(state.source()), state.cursors().get(0)));
            }
        }
        return new ShippedFileFinder(file, candidates, settings.format());
    }

    /** A copy that is shorter than a head finds the state of its original only by the head of that file. */
    private static Set<String> listRelatedHeads(LogFile file, String head) throws IOException {
        var heads = new HashSet<>(Set.of(head));
        Path path = file.getStatus().path();
        if (head.length() < ReadPosition.FINGERPRINT_LENGTH
                && head.contains("\n")
                && Files.isReadable(path.resolveSibling("."))) {
            for (Path otherPath : listPossibleOriginals(path)) {
                FileStatus other = Files.isReadable(otherPath) ? FileStatus.read(otherPath) : null;
                if (other != null
                        && (other.size() >= ReadPosition.FINGERPRINT_LENGTH
                                || RotationNames.hasArchiveExtension(other.path()))) {
                    try (LogFile content = LogFile.open(other)) {
                        heads.add(content.readHead());
                    } catch (AccessDeniedException | NoSuchFileException e) {
                        // Only a readable file can be compared with the copy.
                    }
                }
            }
        }
        heads.removeIf(otherHead -> !otherHead.startsWith(head));
        return heads;
    }

    /** Selects by name, because a directory can have thousands of small archives. */
    private static List<Path> listPossibleOriginals(Path path) throws IOException {
        var prefixes = new ArrayList<>(List.of(RotationNames.removeArchiveExtension(path)));
        RotationNames.listLivePaths(path).forEach(livePath -> prefixes.add(livePath.toString()));
        try (Stream<Path> entries = Files.list(path.resolveSibling("."))) {
            return entries.map(entry -> path.resolveSibling(entry.getFileName()))
                    .filter(other -> prefixes.stream().anyMatch(other.toString()::startsWith)
                            && RotationNames.isSameLog(path, other))
                    .toList();
        }
    }

    /** Returns false at the end of the input. {@code file} is null for a stream. */
    private static boolean readChunk(LineReader reader, BatchSender sender, @Nullable LogFile file) throws IOException {
        try {
            ReadPosition chunkStart = reader.getBufferEnd();
            boolean hasChunk = reader.readChunk();
            if (file != null && !file.isIntact(chunkStart)) {
                throw new IOException("the file was truncated");
            }
            return hasChunk;
        } catch (IOException e) {
            sender.finish();
            long lineCount = reader.getPosition().lineCount();
            throw lineCount == 0 ? e : new IOException(e.getMessage() + " after line " + lineCount);
        }
    }

    /** {@code hasFirstChunk} is the result of the first {@link #readChunk}. */
    private void shipToEnd(
            String name, LineReader reader, boolean hasFirstChunk, BatchSender sender, @Nullable LogFile file)
            throws IOException {
        boolean hasChunk = hasFirstChunk;
        while (true) {
            sender.shipLines(name, reader, !hasChunk, position -> createCursors(file, position));
            if (!hasChunk || isStopped.getAsBoolean()) {
                break;
            }
            hasChunk = readChunk(reader, sender, file);
        }
        if (reader.getPosition().hasContent()) {
            sender.saveCursors(createCursors(file, reader.getPosition())); // The name or the inode can have changed.
        }
        sender.finish();
    }

    private static List<FileCursor> createCursors(@Nullable LogFile file, ReadPosition position) {
        return file == null
                ? List.of()
                : List.of(FileCursor.create(Kind.ROTATED, file.getStatus(), FileCursor.UNKNOWN_SIZE, false, position));
    }
}
