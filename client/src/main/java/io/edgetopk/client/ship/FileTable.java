package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.edgetopk.files.PrivateDirectories;
import io.edgetopk.records.ByteArrays;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All generations and followed logs of one state directory, which several threads and processes can share. Every access
 * is inside {@link #update}. A row keeps its identity as an object when another process changes it.
 *
 * <p>Format: a line with the version, then one line for each {@link Change}: its CRC32C in hexadecimal, {@code !} if it was
 * synced or else a space, and JSON. The file is replaced by its rows when it has doubled.
 */
final class FileTable {
    static final byte[] HEADER = "edgetopk ship state, version 6\n".getBytes(UTF_8);

    /** Such a table is read through {@link #migrateVersion5Row}, and replaced at its first change. */
    static final byte[] VERSION_5_HEADER = "edgetopk ship state, version 5\n".getBytes(UTF_8);

    private static final int CHECKSUM_LENGTH = 8;
    private static final int MIN_COMPACTED_SIZE = 1 << 20;
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .disable(MapperFeature.AUTO_DETECT_GETTERS, MapperFeature.AUTO_DETECT_IS_GETTERS)
            .addModule(new SimpleModule().addSerializer(new PathSerializer()))
            .build();
    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    /** A file lock excludes only other processes. */
    private static final Map<Path, Object> MONITORS = new ConcurrentHashMap<>();

    interface Action<T> {
        T run() throws IOException;
    }

    interface VoidAction {
        void run() throws IOException;
    }

    private record Change(
            String tableId,
            long streamCount,
            Set<Generation> generations,
            Set<FollowedLog> logs,
            Set<String> removedIds) {}

    /** Writes a path as its URI, as Jackson does. Each batch saves the same path twice, and {@link Path#toUri} calls stat. */
    private static final class PathSerializer extends JsonSerializer<Path> {
        private final Map<Path, String> uris = Collections.synchronizedMap(new WeakHashMap<>());

        @Override
        public Class<Path> handledType() {
            return Path.class;
        }

        @Override
        public void serialize(Path value, JsonGenerator output, SerializerProvider provider) throws IOException {
            output.writeString(uris.computeIfAbsent(value, key -> key.toUri().toString()));
        }
    }

    private final Path directory;
    private final Path path;
    private final Path lockPath;
    private final Object monitor;
    private final Map<String, Generation> generations = new LinkedHashMap<>();
    private final Map<String, FollowedLog> logs = new LinkedHashMap<>();

    // A lookup drops the entries of these indexes that are out of date.
    private final Map<Long, Set<Generation>> generationsByInode = new HashMap<>();
    private final Map<String, Set<Generation>> generationsByLog = new HashMap<>();
    private final NavigableMap<String, Set<Generation>> generationsByHead = new TreeMap<>();

    private final Set<Generation> changedGenerations = new LinkedHashSet<>();
    private final Set<FollowedLog> changedLogs = new LinkedHashSet<>();
    private final Set<String> removedIds = new LinkedHashSet<>();
    private String id = UUID.randomUUID().toString();
    private long streamCount;
    private long lastSequence;
    private final AtomicLong foreignChangeCount = new AtomicLong();

    /** Stays open, so that no later file can have its inode. */
    private @Nullable FileChannel channel;

    private long inode;
    private long size;
    private long compactedSize;
    private boolean isVersion5;

    /** Creates the directory for its owner only, as the table has parts of the logs. It imports older state files. */
    FileTable(Path stateDirectory) throws IOException {
        boolean isNew = !Files.exists(stateDirectory);
        PrivateDirectories.createOrRestrict(stateDirectory);
        directory = stateDirectory.toRealPath();
        if (isNew && Files.isReadable(directory.resolve(".."))) {
            syncDirectory(directory.resolve(".."));
        }
        path = directory.resolve("files");
        lockPath = directory.resolve("files.lock");
        monitor = MONITORS.computeIfAbsent(directory, unused -> new Object());
    }

    /** Runs {@code action} under the lock, on the current rows. Its changes are saved and synced, unless it throws. */
    <T> T compute(Action<T> action) throws IOException {
        return runTransaction(action, true);
    }

    void update(VoidAction action) throws IOException {
        update(action, true);
    }

    /** Without {@code needsSync}, a power loss can undo the changes. */
    void update(VoidAction action, boolean needsSync) throws IOException {
        runTransaction(
                () -> {
                    action.run();
                    return true;
                },
                needsSync);
    }

    Path getDirectory() {
        return directory;
    }

    String getId() {
        return id;
    }

    /** Returns how many streams have been started. A site that knows of more proves that this table is an old copy. */
    long getStreamCount() {
        return streamCount;
    }

    void addStream() {
        streamCount++;
    }

    /** Returns a number that grows when the rows of another process have been read. It needs no lock. */
    long getForeignChangeCount() {
        return foreignChangeCount.get();
    }

    @Nullable
    Generation getGeneration(@Nullable String generationId) {
        return generations.get(generationId);
    }

    Collection<Generation> getGenerations() {
        return generations.values();
    }

    Collection<FollowedLog> getLogs() {
        return logs.values();
    }

    /** Returns the generations of {@code log}, oldest first. */
    List<Generation> listMembers(FollowedLog log) {
        return filterIndex(generationsByLog.get(log.id), generation -> generation.logIds.contains(log.id)).stream()
                .sorted(Comparator.comparingLong(generation -> generation.sequence))
                .toList();
    }

    /** Returns the logs to which {@code generation} belongs. */
    List<FollowedLog> listLogs(Generation generation) {
        return generation.logIds.stream()
                .map(logs::get)
                .filter(Objects::nonNull)
                .toList();
    }

    boolean isLive(Generation generation) {
        return listLogs(generation).stream().anyMatch(log -> !log.isAbsent && generation.id.equals(log.liveId));
    }

    List<Generation> listByInode(long fileInode) {
        return filterIndex(generationsByInode.get(fileInode), generation -> generation.file.inode() == fileInode);
    }

    /** Returns the generations whose head starts with {@code head}, or is a prefix of it. */
    List<Generation> listByHead(String head) {
        var keys = new ArrayList<>(
                generationsByHead.subMap(head, head + Character.MAX_VALUE).keySet());
        for (String key = generationsByHead.lowerKey(head); key != null; ) {
            if (head.startsWith(key)) {
                keys.add(key);
                key = generationsByHead.lowerKey(key);
            } else {
                key = generationsByHead.floorKey(
                        head.substring(0, Arrays.mismatch(head.toCharArray(), key.toCharArray())));
            }
        }
        return keys.stream()
                .filter(key -> !key.isEmpty())
                .flatMap(key ->
                        filterIndex(
                                generationsByHead.get(key),
                                found -> found.fingerprint.head().equals(key))
                                .stream())
                .toList();
    }

    /** Adds a generation as the newest, or notes that it has changed. */
    void put(Generation generation) {
        generation.sequence = generation.sequence == 0 ? lastSequence + 1 : generation.sequence;
        changedGenerations.add(generation);
        addToIndexes(generation);
    }

    void put(FollowedLog log) {
        logs.put(log.id, log);
        changedLogs.add(log);
    }

    /** Removes the generation or the log with {@code rowId}. */
    void remove(String rowId) {
        changedGenerations.remove(generations.remove(rowId));
        changedLogs.remove(logs.remove(rowId));
        removedIds.add(rowId);
    }

    static FileChannel openPrivateFile(Path file, OpenOption... options) throws IOException {
        return FileChannel.open(file, Set.of(options), OWNER_ONLY);
    }

    static void syncDirectory(Path directoryPath) throws IOException {
        try (FileChannel entries = FileChannel.open(directoryPath)) {
            entries.force(true);
        }
    }

    static IOException createCorruptionError(Path file) {
        return new IOException(file + " is corrupt; deleting it ships its files again from the start");
    }

    static String formatChecksum(byte[] bytes, int start, int end) {
        return HexFormat.of().toHexDigits(Checksums.computeCrc32c(bytes, start, end));
    }

    private <T> T runTransaction(Action<T> action, boolean needsSync) throws IOException {
        synchronized (monitor) {
            try (FileChannel lock = openPrivateFile(lockPath, CREATE, WRITE)) {
                lock.lock();
                boolean isSaved = false;
                try {
                    readChanges();
                    T result = action.run();
                    writeChanges(needsSync);
                    isSaved = true;
                    return result;
                } finally {
                    inode = isSaved ? inode : FileStatus.NO_INODE; // The next transaction reads all rows again.
                    clearChanges();
                }
            }
        }
    }

    private void readChanges() throws IOException {
        FileStatus status = FileStatus.read(path);
        if (status == null) {
            // The old files become unusable only when their content is safe here.
            List<Path> oldFiles = LegacyStates.importStates(this);
            replaceFile();
            LegacyStates.retireFiles(oldFiles);
            return;
        }
        boolean readsAll = channel == null || !channel.isOpen() || status.inode() != inode;
        if (readsAll) {
            openFile();
        } else if (status.size() == size) {
            return;
        }
        foreignChangeCount.incrementAndGet();
        long start = readsAll ? 0 : size;
        byte[] bytes = Channels.newInputStream(getChannel().position(start)).readAllBytes();
        isVersion5 = readsAll ? ByteArrays.startsWith(bytes, 0, bytes.length, VERSION_5_HEADER) : isVersion5;
        if (readsAll && !isVersion5 && !ByteArrays.startsWith(bytes, 0, bytes.length, HEADER)) {
            inode = FileStatus.NO_INODE;
            throw new IOException(
                    path + " is not a ship state file of version 5 or 6; a newer edgetopk may have written it");
        }
        var rows = new LinkedHashMap<String, Object>();
        var absentIds = new HashSet<String>(readsAll ? generations.keySet() : Set.of());
        absentIds.addAll(readsAll ? logs.keySet() : Set.of());
        size = start + parseChanges(bytes, readsAll ? HEADER.length : 0, rows, absentIds);
        compactedSize = readsAll ? estimateSize(rows.size()) : compactedSize;
        getChannel().truncate(size);
        absentIds.stream().filter(rowId -> !rows.containsKey(rowId)).forEach(this::remove);
        for (Object row : rows.values()) {
            if (row instanceof Generation generation) {
                if (isVersion5) {
                    migrateVersion5Row(generation);
                }
                addToIndexes(mergeRow(generations.get(generation.id), generation));
            } else if (row instanceof FollowedLog log) {
                logs.put(log.id, mergeRow(logs.get(log.id), log));
            }
        }
        clearChanges();
    }

    /** Returns the end of the last whole change. One that a crash has torn can precede others, but no completed sync. */
    private int parseChanges(byte[] bytes, int firstStart, Map<String, Object> rows, Set<String> absentIds)
            throws IOException {
        int validEnd = firstStart;
        for (int start = firstStart, end;
                (end = ByteArrays.find(bytes, start, bytes.length, '\n')) < bytes.length;
                start = end + 1) {
            int jsonStart = start + CHECKSUM_LENGTH + 1;
            if (jsonStart < end
                    && start == validEnd
                    && formatChecksum(bytes, jsonStart, end).equals(new String(bytes, start, CHECKSUM_LENGTH, UTF_8))) {
                Change change = MAPPER.readValue(bytes, jsonStart, end - jsonStart, Change.class);
                id = change.tableId();
                streamCount = change.streamCount();
                change.generations().forEach(generation -> rows.put(generation.id, generation));
                change.logs().forEach(log -> rows.put(log.id, log));
                change.removedIds().forEach(rows::remove);
                absentIds.addAll(change.removedIds());
                validEnd = end + 1;
            } else if (jsonStart < end && bytes[jsonStart - 1] == '!' && end + 1 < bytes.length) {
                throw createCorruptionError(path);
            }
        }
        return validEnd;
    }

    /** Version 5 tells neither an unknown birth time nor an unread content, nor how much of a file was ignored. */
    private static void migrateVersion5Row(Generation generation) {
        if (!generation.fingerprint.isEmpty() && generation.file.createdNs() == generation.file.modifiedNs()) {
            generation.file = generation.file.withoutBirthTime();
        }
        if (generation.isUnread()) {
            generation.size = 0;
            generation.file = generation.file.withUnknownSize();
        }
        if (generation.status == Generation.Status.IGNORED && generation.progress.isEmpty()) {
            generation.repeatedSize = generation.size;
        }
    }

    private static <T> T mergeRow(@Nullable T existing, T row) throws IOException {
        return existing == null ? row : MAPPER.updateValue(existing, row);
    }

    private void writeChanges(boolean needsSync) throws IOException {
        if (changedGenerations.isEmpty() && changedLogs.isEmpty() && removedIds.isEmpty()) {
            return;
        } else if (isVersion5 || size > 2 * compactedSize + MIN_COMPACTED_SIZE) {
            replaceFile();
            return;
        }
        byte[] line = encodeChange(new Change(id, streamCount, changedGenerations, changedLogs, removedIds), needsSync);
        try {
            Channels.newOutputStream(getChannel().position(size)).write(line);
            if (needsSync) {
                getChannel().force(false);
            }
        } catch (IOException e) {
            getChannel().truncate(size); // A later sync would not write these pages again.
            throw new IOException("cannot write " + path, e);
        }
        size += line.length;
    }

    private void replaceFile() throws IOException {
        Path temporary = directory.resolve("files.tmp");
        try (FileChannel output = openPrivateFile(temporary, CREATE, WRITE, TRUNCATE_EXISTING)) {
            OutputStream stream = Channels.newOutputStream(output);
            stream.write(HEADER);
            var rows = new Change(
                    id,
                    streamCount,
                    new LinkedHashSet<>(generations.values()),
                    new LinkedHashSet<>(logs.values()),
                    Set.of());
            stream.write(encodeChange(rows, true));
            // A second line shows that the first was synced.
            stream.write(encodeChange(new Change(id, streamCount, Set.of(), Set.of(), Set.of()), true));
            output.force(false);
            if (Files.exists(path)) {
                Files.setOwner(temporary, Files.getOwner(path)); // root can adopt a file of a service.
            }
        } catch (IOException e) {
            throw new IOException("cannot write " + temporary, e);
        }
        Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
        syncDirectory(directory);
        openFile();
        isVersion5 = false;
        size = getChannel().size();
        compactedSize = size;
        generationsByInode.clear();
        generationsByLog.clear();
        generationsByHead.clear();
        List.copyOf(generations.values()).forEach(this::addToIndexes);
        clearChanges();
    }

    private static long estimateSize(int rowCount) {
        return 2L * ReadPosition.FINGERPRINT_LENGTH * rowCount;
    }

    private static byte[] encodeChange(Change change, boolean isSynced) throws IOException {
        byte[] json = MAPPER.writeValueAsBytes(change);
        var line = new ByteArrayOutputStream();
        line.writeBytes((formatChecksum(json, 0, json.length) + (isSynced ? '!' : ' ')).getBytes(UTF_8));
        line.writeBytes(json);
        line.write('\n');
        return line.toByteArray();
    }

    private void openFile() throws IOException {
        if (channel != null) {
            channel.close();
        }
        channel = FileChannel.open(path, READ, WRITE);
        inode = Objects.requireNonNull(FileStatus.read(path)).inode();
    }

    private FileChannel getChannel() {
        return Objects.requireNonNull(channel);
    }

    private void addToIndexes(Generation generation) {
        generations.put(generation.id, generation);
        lastSequence = Math.max(lastSequence, generation.sequence);
        generation.logIds.forEach(logId -> generationsByLog
                .computeIfAbsent(logId, unused -> new LinkedHashSet<>())
                .add(generation));
        generationsByInode
                .computeIfAbsent(generation.file.inode(), unused -> new LinkedHashSet<>())
                .add(generation);
        generationsByHead
                .computeIfAbsent(generation.fingerprint.head(), unused -> new LinkedHashSet<>())
                .add(generation);
    }

    private List<Generation> filterIndex(@Nullable Set<Generation> entries, Predicate<Generation> isCurrent) {
        if (entries == null) {
            return List.of();
        }
        entries.removeIf(entry -> !entry.equals(generations.get(entry.id)) || !isCurrent.test(entry));
        return List.copyOf(entries);
    }

    private void clearChanges() {
        changedGenerations.clear();
        changedLogs.clear();
        removedIds.clear();
    }
}
