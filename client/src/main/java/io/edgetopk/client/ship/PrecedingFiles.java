package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The generations before a file, newest first. Its first lines can depend on them: a writer does not repeat its header
 * after {@code copytruncate}, and a container runtime can rotate between the parts of a line.
 */
final class PrecedingFiles {
    /** Bounds the search for a header among files that have none. */
    private static final int MAX_FILE_COUNT = 100;

    /** {@code file} is null if it is gone, and {@code cursor} if it has not been read. */
    private record Generation(
            @Nullable FileStatus file, @Nullable FileCursor cursor) {}

    private final List<Generation> generations = new ArrayList<>();

    /** Finds the generations before {@code file} by their names. */
    static PrecedingFiles listByName(FileStatus file) throws IOException {
        var files = new PrecedingFiles();
        Path livePath = RotationNames.listLivePaths(file.path()).stream()
                .filter(Files::exists)
                .findFirst()
                .orElse(file.path());
        if (Files.isReadable(livePath.resolveSibling("."))) {
            RotationListing.read(livePath).rotated().stream()
                    .takeWhile(rotated -> !rotated.path().equals(file.path()))
                    .forEach(rotated -> files.addNewest(rotated, null));
        }
        return files;
    }

    void addNewest(@Nullable FileStatus file, @Nullable FileCursor cursor) {
        generations.add(0, new Generation(file, cursor == null || cursor.kind() == Kind.EXCLUDED ? null : cursor));
    }

    /** Returns the {@link ReadPosition#header} at the end of the newest generation. */
    @Nullable
    String findContext(LogFormat format) throws IOException {
        for (Generation generation : generations.subList(0, Math.min(generations.size(), MAX_FILE_COUNT))) {
            FileCursor cursor = generation.cursor();
            ReadPosition position =
                    cursor == null || !hasContext(cursor.position(), format) ? ReadPosition.START : cursor.position();
            if (generation.file() != null
                    && (cursor == null || cursor.hasRemainingContent() || !position.hasContent())) {
                position = readToEnd(generation.file(), position, format);
            }
            if (hasContext(position, format)) {
                return position.header();
            }
        }
        return null;
    }

    private static boolean hasContext(ReadPosition position, LogFormat format) {
        return position.hasContent() && (position.header() != null || !format.hasHeader());
    }

    /** Returns {@code start} if the file cannot be read, or lacks a header itself. */
    private static ReadPosition readToEnd(FileStatus status, ReadPosition start, LogFormat format) throws IOException {
        try (LogFile file = LogFile.open(status)) {
            byte[] head = file.readHead().getBytes(ISO_8859_1);
            if (!start.hasContent() && format.hasHeader() && format.canContinueText(null, head, 0, head.length)) {
                return start;
            }
            LineReader reader = file.createReader(start, format);
            while (reader.readChunk()) {
                reader.consumeBatches(false, batch -> {});
            }
            reader.consumeBatches(true, batch -> {});
            return reader.getPosition();
        } catch (NoSuchFileException | AccessDeniedException | InvalidContentException e) {
            return start;
        }
    }
}
