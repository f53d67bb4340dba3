package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.StreamPositions;
import io.edgetopk.client.ship.Generation.Progress;
import io.edgetopk.client.ship.Generation.SavedPosition;
import io.edgetopk.client.ship.Generation.Status;
import io.edgetopk.client.ship.LegacyState.Cursor;
import io.edgetopk.client.ship.LegacyState.Kind;
import io.edgetopk.records.ByteArrays;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Imports the state directory of edgetopk 0.4 or earlier. Its files are named by a hash of the site's log id, which is
 * unknown while the site is unavailable. So the generations are imported first, and their positions when a site answers.
 */
final class LegacyStates {
    private static final String RETIRED_EXTENSION = ".imported";

    /** Relative to the state directory, which can also have unrelated files and the directory of another shipper. */
    private static final Pattern STATE_FILE_NAME = Pattern.compile("[0-9a-f-]{36}(/[^/]+)?\\.(state|start|end)");

    /**
     * How far one state file has shipped a generation.
     *
     * @param fileName relative to the state directory
     * @param nameKeys with a log id, one of them gives the first element of {@code fileName}
     * @param confirmed holds unless the state's last batch was saved, and {@code latest} otherwise
     * @param hasVersion3Body whether that batch must be sent again in any case
     */
    record Position(
            String fileName,
            List<String> nameKeys,
            SavedPosition confirmed,
            SavedPosition latest,
            boolean isComplete,
            boolean isLeftOut,
            boolean hasVersion3Body,
            @Nullable String format) {
        long getCertainOffset() {
            return isComplete ? Generation.UNKNOWN_SIZE : confirmed.offset();
        }

        boolean belongsTo(String logId) {
            return nameKeys.stream().anyMatch(key -> fileName.startsWith(hashName(logId, key)));
        }
    }

    private LegacyStates() {}

    /** Adds the rows of all old state files to a new table, and returns those files. */
    static List<Path> importStates(FileTable table) throws IOException {
        Path directory = table.getDirectory();
        var files = new ArrayList<FileStatus>();
        try (Stream<Path> paths = Files.walk(directory, 2)) {
            for (Path path : paths.filter(other -> STATE_FILE_NAME
                            .matcher(directory.relativize(other).toString())
                            .matches())
                    .toList()) {
                checkIsUnused(replaceExtension(path, ".lock"));
                // After the table has been deleted, the marker of an imported file is left.
                byte[] content = Files.readAllBytes(path);
                if (!Arrays.equals(content, FileTable.HEADER) && !Arrays.equals(content, FileTable.VERSION_5_HEADER)) {
                    files.add(Objects.requireNonNull(FileStatus.read(path)));
                }
            }
        }
        files.sort(Comparator.comparingLong(FileStatus::modifiedNs).reversed());
        for (FileStatus file : files) {
            importState(table, file);
        }
        return files.stream().map(FileStatus::path).toList();
    }

    /** Replaces each file by one that an earlier release refuses, as that would ship lines again. */
    static void retireFiles(List<Path> files) throws IOException {
        for (Path file : files) {
            Files.move(file, getRetiredPath(file), StandardCopyOption.ATOMIC_MOVE);
            Files.write(file, FileTable.HEADER);
        }
    }

    static boolean hasPosition(Generation generation, StreamPositions site) {
        return generation.legacyPositions.stream().anyMatch(position -> isCounted(position, site));
    }

    /** Returns a new stream that starts after the lines that an earlier release has sent. It settles their last batch first. */
    static Progress settlePositions(
            Generation generation, Path directory, SiteClient client, StreamPositions site, ShipSettings settings)
            throws IOException {
        var progress = new Progress();
        List<Position> positions = generation.legacyPositions.stream()
                .filter(position -> isCounted(position, site))
                .toList();
        for (Position position : positions) {
            boolean isPresentLog = position.belongsTo(site.logId());
            boolean isPending =
                    position.hasVersion3Body() || !position.confirmed().equals(position.latest());
            SavedPosition saved = isPending
                            && isPresentLog
                            && settleBatch(directory.resolve(position.fileName()), client, site.logId(), settings)
                    ? position.latest()
                    : position.confirmed();
            if (!isPresentLog && generation.progress.isEmpty() && !generation.isGone) {
                settings.reportNotice(generation.file.path()
                        + ": lines that an earlier release sent to the site's earlier log are not sent again");
            }
            if (saved.offset() >= progress.position.offset()) {
                progress.position = saved;
                progress.format = position.format();
            }
            progress.floor = Math.max(progress.floor, position.isComplete() ? Generation.UNKNOWN_SIZE : saved.offset());
        }
        progress.isLeftOut = !positions.isEmpty() && positions.stream().allMatch(Position::isLeftOut);
        return progress;
    }

    private static boolean isCounted(Position position, StreamPositions site) {
        return position.belongsTo(site.logId())
                || site.keptLogs().entrySet().stream()
                        .anyMatch(kept -> kept.getValue() > 0 && position.belongsTo(kept.getKey()));
    }

    /** Returns whether the state's last batch is saved. If not, it never will be. The call can be repeated. */
    private static boolean settleBatch(Path stateFile, SiteClient client, String logId, ShipSettings settings)
            throws IOException {
        LegacyState state =
                LegacyState.read(Files.exists(getRetiredPath(stateFile)) ? getRetiredPath(stateFile) : stateFile);
        String query = SiteClient.KEYS_QUERY;
        byte[] body = state.version3Body();
        // A follower kept a copy of the batch, after a line with its producer, sequence, query, size and checksum.
        Path copyPath = stateFile.resolveSibling(stateFile.getFileName() + ".batch");
        byte[] copy = Files.exists(copyPath) && settings.format().toQuery().equals(state.format())
                ? Files.readAllBytes(copyPath)
                : new byte[0];
        int start = ByteArrays.find(copy, 0, copy.length, '\n') + 1;
        Matcher header = Pattern.compile(
                        Pattern.quote("edgetopk-ship-batch-1 " + state.producerId() + " " + state.sequence())
                                + " (\\S+) ([0-9]{1,8}) (\\S+)")
                .matcher(new String(copy, 0, start - 1, UTF_8));
        if (header.matches() && start + Integer.parseInt(header.group(2)) <= copy.length) {
            byte[] lines = Arrays.copyOfRange(copy, start, start + Integer.parseInt(header.group(2)));
            if (header.group(3)
                    .equals(String.valueOf(Checksums.extendCrc32c(
                            Fingerprint.computeChecksum(header.group(1)), lines, 0, lines.length)))) {
                query = header.group(1);
                body = lines;
            }
        }
        try {
            if (body.length > 0) {
                client.sendLines(logId, state.producerId(), state.sequence(), query, body, 0, body.length);
                return true;
            }
        } catch (ApiException e) {
            if (e.isRetryable()) {
                throw e;
            }
        }
        try {
            return !client.cancelBatch(logId, state.producerId(), state.sequence());
        } catch (ApiException e) {
            if (!e.getErrorCode().equals("sequence_gap")) {
                throw e;
            }
            settings.reportNotice(state.source()
                    + ": the site has lost lines that an earlier release sent, and they are not sent again");
            return false;
        }
    }

    /** The newest state of a followed path comes first, and is the one whose files the log has. */
    private static void importState(FileTable table, FileStatus stateFile) throws IOException {
        LegacyState state = LegacyState.read(stateFile.path());
        boolean isFollowed = stateFile.getDirectory().equals(table.getDirectory());
        boolean isStart = !stateFile.path().toString().endsWith(".state");
        FollowedLog log = null;
        if (isFollowed && table.getLogs().stream().noneMatch(other -> other.path.equals(state.source()))) {
            log = new FollowedLog();
            log.id = isStart ? log.id : state.producerId();
            log.path = state.source();
            log.argument = state.source();
            log.realPath = state.source();
            log.observedNs = stateFile.modifiedNs() - FileStatus.TICK_NS;
            table.put(log);
        }
        var imported = new HashSet<Generation>();
        for (Cursor cursor : state.latest()) {
            ReadPosition position = cursor.position();
            if (!position.hasContent() && (cursor.isComplete() || cursor.kind() == Kind.MISSING)) {
                continue; // The old release could not read it. The first scan decides.
            }
            Generation generation = importCursor(table, cursor, state.source(), isFollowed, imported);
            if (log != null) {
                generation.logIds.add(log.id);
                if (cursor.kind() == Kind.LIVE) {
                    log.liveId = generation.id;
                    log.isAbsent = false;
                    log.observedNs = cursor.modifiedNs();
                }
            }
            boolean isLeftOut = cursor.kind() == Kind.EXCLUDED;
            generation.status = isLeftOut ? generation.status : Status.ACTIVE;
            if (isStart) {
                generation.startOffset = isLeftOut || log == null ? generation.startOffset : position.offset();
            } else {
                ReadPosition confirmed = state.confirmed().stream()
                        .filter(other -> other.equals(cursor)
                                || (other.inode() == cursor.inode()
                                        && other.createdNs() == cursor.createdNs()
                                        && other.kind() == cursor.kind()
                                        && position.head()
                                                .startsWith(other.position().head())))
                        .map(Cursor::position)
                        .reduce((first, second) -> first.equals(position) ? first : second)
                        .orElse(ReadPosition.START);
                List<String> keys = isFollowed
                        ? List.of("path " + state.source())
                        : List.of(
                                "head " + position.head(),
                                "head " + position.head().lines().findFirst().orElse(""));
                generation.legacyPositions.add(new Position(
                        table.getDirectory().relativize(stateFile.path()).toString(),
                        keys,
                        convertPosition(isLeftOut ? ReadPosition.START : confirmed, isFollowed),
                        convertPosition(isLeftOut ? ReadPosition.START : position, isFollowed),
                        cursor.isComplete() && !isLeftOut,
                        isLeftOut,
                        state.version3Body().length > 0,
                        state.format()));
            }
            table.put(generation);
        }
    }

    /** Returns the generation that another state has for the same file, or a new one. */
    private static Generation importCursor(
            FileTable table, Cursor cursor, Path source, boolean isFollowed, Set<Generation> imported) {
        var file = new FileStatus(source, cursor.inode(), cursor.fileSize(), cursor.createdNs(), cursor.modifiedNs());
        ReadPosition position = cursor.position();
        String head = position.head();
        Generation generation = Stream.concat(
                        table.listByInode(cursor.inode()).stream()
                                .filter(other -> other.file.isSameFile(file)
                                        && (head.startsWith(other.fingerprint.head())
                                                || other.fingerprint.head().startsWith(head))),
                        (isFollowed && !head.isEmpty() ? table.listByHead(head) : List.<Generation>of())
                                .stream()
                                        .filter(other -> other.file.path().equals(source)
                                                && other.fingerprint.head().equals(head)))
                .filter(other -> !imported.contains(other))
                .findFirst()
                .orElseGet(Generation::new);
        imported.add(generation);
        if (generation.sequence == 0) {
            generation.status = Status.EXCLUDED;
            generation.isGone = cursor.kind() == Kind.MISSING;
            generation.file = generation.isGone ? file.withoutInode() : file;
            generation.size = generation.isGone ? position.offset() : cursor.contentSize();
        }
        if (position.offset() > generation.fingerprint.size()) {
            int checksum = convertPosition(position, isFollowed).checksum();
            generation.fingerprint = new Fingerprint(
                    position.headOffset(),
                    head,
                    position.offset(),
                    Fingerprint.computeChecksum(position.tail()),
                    checksum);
            generation.hasRecords = position.hasContent();
        }
        if (!position.hasContent()) {
            // The first scan then reads its fingerprint.
            generation.file = file.withUnknownSize();
        }
        return generation;
    }

    /** A follower's checksums can lack a part of the content, and the others include leading NULs. */
    private static SavedPosition convertPosition(ReadPosition position, boolean isFollowed) {
        int checksum = isFollowed || position.headOffset() > 0 ? 0 : position.checksum();
        return new SavedPosition(position.offset(), position.lineCount(), checksum, position.header());
    }

    /** Returns the path that an earlier release last followed for {@code path}, if a link to its directory led there. */
    static @Nullable Path findLinkTarget(Path directory, URI siteUrl, Path path) throws IOException {
        Path file = directory.resolve(hashName("url " + siteUrl, "path " + path) + ".target");
        return Files.exists(file) ? Path.of(Files.readAllLines(file).get(0)) : null;
    }

    private static void checkIsUnused(Path lockFile) throws IOException {
        if (Files.exists(lockFile)) {
            try (FileChannel channel = FileChannel.open(lockFile, WRITE)) {
                if (channel.tryLock() == null) {
                    throw new IOException(
                            "a shipper of an earlier release is using " + lockFile.getParent() + "; stop it first");
                }
            }
        }
    }

    private static Path replaceExtension(Path path, String extension) {
        return path.resolveSibling(RotationNames.getName(path).replaceFirst("\\.[a-z]+\\z", extension));
    }

    private static Path getRetiredPath(Path file) {
        return file.resolveSibling(file.getFileName() + RETIRED_EXTENSION);
    }

    private static String hashName(String logId, String key) {
        return UUID.nameUUIDFromBytes((logId + "\n" + key).getBytes(UTF_8)).toString();
    }
}
