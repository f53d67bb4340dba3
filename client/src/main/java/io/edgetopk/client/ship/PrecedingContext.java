package io.edgetopk.client.ship;

import io.edgetopk.client.ship.Generation.Progress;
import io.edgetopk.client.ship.Generation.SavedPosition;
import io.edgetopk.client.ship.Generation.Status;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds what the first lines of a generation inherit: a writer does not repeat its header after {@code copytruncate}, and a
 * container runtime can rotate between the parts of a line.
 */
final class PrecedingContext {
    /** Bounds the search for a header among files that have none. */
    private static final int MAX_FILE_COUNT = 100;

    /** {@code unreadFile} is null if {@code position} is the last that can be known. */
    private record Source(@Nullable FileStatus unreadFile, SavedPosition position, boolean isHeld) {}

    private final Generation generation;
    private final FileTable table;
    private final LogFormat format;
    private @Nullable List<Source> readSources;
    private @Nullable String context;
    private boolean isAmbiguous;

    PrecedingContext(Generation generation, FileTable table, LogFormat format) {
        this.generation = generation;
        this.table = table;
        this.format = format;
    }

    /** Reads the earlier generations, unless they are unchanged. Returns false if the decision about a held one changes the header. */
    boolean tryResolve() throws IOException {
        List<Source> sources = table.compute(() -> listSources(generation, table));
        if (!sources.equals(readSources)) {
            List<Source> decided =
                    sources.stream().filter(source -> !source.isHeld()).toList();
            context = findContext(decided, format);
            isAmbiguous = format.hasHeader()
                    && decided.size() < sources.size()
                    && !Objects.equals(context, findContext(sources, format));
            readSources = sources;
        }
        return !isAmbiguous;
    }

    boolean isAmbiguous() {
        return isAmbiguous;
    }

    /** Returns the {@link ReadPosition#header} at the end of the previous generation, as {@link #tryResolve} has found it. */
    @Nullable
    String getContext() {
        return context;
    }

    /** Returns the context at the end of the first of {@code sources}, which can depend on the others. */
    private static @Nullable String findContext(List<Source> sources, LogFormat format) throws IOException {
        if (sources.isEmpty()) {
            return null;
        }
        List<Source> older = sources.subList(1, sources.size());
        SavedPosition position = sources.get(0).position();
        FileStatus status = sources.get(0).unreadFile();
        if (status != null) {
            try (LogFile file = LogFile.open(status);
                    InputStream content = file.openContent(file.findStart().offset())) {
                var reader = new LineReader(content::read, file.findStart(), format);
                boolean hasChunk = reader.readChunk();
                if (format.hasHeader() && reader.needsContext()) {
                    reader.inheritContext(findContext(older, format), /* isFinal= */ true);
                }
                for (; hasChunk; hasChunk = reader.readChunk()) {
                    reader.consumeBatches(false, batch -> {});
                }
                reader.consumeBatches(true, batch -> {});
                position = SavedPosition.of(reader.getPosition());
            } catch (NoSuchFileException | AccessDeniedException | InvalidContentException e) {
                // The shipped part is all that is known.
            }
        }
        return position.offset() > 0 && (position.header() != null || !format.hasHeader())
                ? position.header()
                : findContext(older, format);
    }

    /** Returns the earlier generations, newest first: of the followed log, or else by logrotate's names. */
    private static List<Source> listSources(Generation generation, FileTable table) throws IOException {
        if (generation.logIds.isEmpty()) {
            Path path = generation.file.path();
            Path livePath = Directories.resolveName(path, RotationNames.findLiveName(path));
            return new Directories()
                    .listFiles(generation.file.getDirectory()).stream()
                            .filter(file -> path.equals(livePath)
                                    ? RotationNames.isRotationOf(path, file.path())
                                    : RotationNames.compareAge(livePath, file.path(), path) < 0)
                            .sorted(Comparator.comparingLong(FileStatus::modifiedNs)
                                    .reversed())
                            .limit(MAX_FILE_COUNT)
                            .map(file -> new Source(file, SavedPosition.START, false))
                            .toList();
        }
        return table.getGenerations().stream()
                .filter(other ->
                        other.sequence < generation.sequence && !Collections.disjoint(other.logIds, generation.logIds))
                .filter(other -> other.status != Status.COPY && other.status != Status.IGNORED)
                .sorted(Comparator.comparingLong(other -> -other.sequence))
                .limit(MAX_FILE_COUNT)
                .map(other -> {
                    Progress progress = other.findProgress(null);
                    SavedPosition position = progress == null ? SavedPosition.START : progress.position;
                    return new Source(
                            other.isGone || position.offset() >= other.size ? null : other.file,
                            position,
                            other.status == Status.HELD);
                })
                .toList();
    }
}
