package io.edgetopk.coordinator.history;

import io.edgetopk.client.api.KeyHistory;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.history.Sections.CorruptFileException;
import io.edgetopk.files.Directories;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored answers on disk: a directory for each ranking, with a file for each UTC hour. A file is replaced by an
 * atomic rename, so readers need no lock and a copy made at any time is a valid backup. Thread-safe, and blocking.
 */
public final class HourFiles {
    static final long HOUR_MS = Duration.ofHours(1).toMillis();

    private static final String SUFFIX = ".answers";
    private static final Pattern FILE_NAME = Pattern.compile("\\d{4}-\\d\\d-\\d\\dT\\d\\d" + Pattern.quote(SUFFIX));
    private static final DateTimeFormatter HOUR_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final Logger LOG = LoggerFactory.getLogger(HourFiles.class);

    private interface Decoder<T> {
        T decode(InputStream file) throws IOException;
    }

    private final Path root;
    private final Runnable onFileLost;

    /** The results of {@link #listTimes}, until the ranking's files change. */
    private final Map<String, NavigableSet<Long>> cachedTimes = new ConcurrentHashMap<>();

    /** @param onFileLost runs when a corrupt file has been set aside */
    public HourFiles(Path root, Runnable onFileLost) {
        this.root = root;
        this.onFileLost = onFileLost;
    }

    /** Adds the answers whose times are new. All times must be in one hour. */
    public void addAnswers(String ranking, NavigableMap<Long, TopK> added) throws IOException {
        addAnswers(ranking, Math.floorDiv(added.firstKey(), HOUR_MS) * HOUR_MS, Hour.of(added));
    }

    private synchronized void addAnswers(String ranking, long hourMs, Hour added) throws IOException {
        Optional<Hour> stored = readFile(ranking, hourMs, HourCodec::readHour);
        if (stored.isEmpty()
                || !stored.get().answers().keySet().containsAll(added.answers().keySet())) {
            replaceFile(
                    ranking,
                    hourMs,
                    HourCodec.encodeHour(
                            stored.map(hour -> hour.addAnswers(added)).orElse(added)));
        } else {
            syncDirectories(ranking); // An earlier attempt may have ended between its rename and the sync.
        }
    }

    private void replaceFile(String ranking, long hourMs, byte[] bytes) throws IOException {
        cachedTimes.remove(ranking);
        Directories.createIfAbsent(root.resolve(ranking));
        Path temporary = root.resolve(ranking).resolve("hour.tmp");
        try (var output = new FileOutputStream(temporary.toFile())) {
            output.write(bytes);
            output.getFD().sync();
        }
        Files.move(temporary, resolveFile(ranking, hourMs), StandardCopyOption.ATOMIC_MOVE);
        syncDirectories(ranking);
    }

    /** A final answer leaves the replicated state once it is stored, so the name must survive a power loss too. */
    private void syncDirectories(String ranking) throws IOException {
        for (Path directory : List.of(root.resolve(ranking), root, root.resolve(".."))) {
            try (FileChannel channel = FileChannel.open(directory)) {
                channel.force(true);
            }
        }
    }

    /** Returns the last answer that was stored at or before {@code timeMs}. */
    public Optional<TopK> findAnswer(String ranking, long timeMs) throws IOException {
        return findAnswer(ranking, Long.MIN_VALUE, timeMs);
    }

    /** Returns the last answer that was stored from {@code fromMs} to {@code toMs}, both inclusive. */
    Optional<TopK> findAnswer(String ranking, long fromMs, long toMs) throws IOException {
        for (long hourMs : listHours(ranking).headSet(toMs, true).descendingSet()) {
            if (hourMs + HOUR_MS <= fromMs) {
                break;
            }
            Optional<TopK> answer = readFile(ranking, hourMs, HourCodec::readHour)
                    .flatMap(hour -> Optional.ofNullable(hour.answers()
                                    .subMap(fromMs, true, toMs, true)
                                    .lastEntry())
                            .map(last -> hour.getAnswer(last.getKey())));
            if (answer.isPresent()) {
                return answer;
            }
        }
        return Optional.empty();
    }

    /** Returns the key's point in each answer that was stored from {@code from} to {@code to}, both inclusive. */
    public KeyHistory readKeyHistory(String ranking, String key, Instant from, Instant to) throws IOException {
        var points = new ArrayList<KeyHistory.Point>();
        for (long hourMs : listHours(ranking).headSet(to.toEpochMilli(), true)) {
            if (hourMs + HOUR_MS > from.toEpochMilli()) {
                readFile(ranking, hourMs, file -> HourCodec.readPoints(file, key))
                        .ifPresent(points::addAll);
            }
        }
        points.removeIf(point -> point.time().isBefore(from) || point.time().isAfter(to));
        return new KeyHistory(key, points);
    }

    /** Returns the times of all stored answers. */
    synchronized NavigableSet<Long> listTimes(String ranking) throws IOException {
        NavigableSet<Long> cached = cachedTimes.get(ranking);
        if (cached == null) {
            var times = new TreeSet<Long>();
            for (long hourMs : listHours(ranking)) {
                readFile(ranking, hourMs, HourCodec::readTimes)
                        .ifPresent(hour -> Arrays.stream(hour).forEach(times::add));
            }
            cached = Collections.unmodifiableNavigableSet(times);
            cachedTimes.put(ranking, cached);
        }
        return cached;
    }

    /** Returns a hash of the times in each hour, by which two replicas compare their files. */
    NavigableMap<Long, Integer> computeDigests(String ranking) throws IOException {
        var digests = new TreeMap<Long, Integer>();
        for (long hourMs : listHours(ranking)) {
            readFile(ranking, hourMs, HourFiles::computeDigest).ifPresent(digest -> digests.put(hourMs, digest));
        }
        return digests;
    }

    static int computeDigest(InputStream file) throws IOException {
        return Arrays.hashCode(HourCodec.readTimes(file));
    }

    /** Returns the verified bytes of an hour's file, or none if there is no such file. */
    byte[] exportHour(String ranking, long hourMs) throws IOException {
        return readFile(ranking, hourMs, file -> {
                    byte[] bytes = file.readAllBytes();
                    var unused = HourCodec.readHour(new ByteArrayInputStream(bytes));
                    return bytes;
                })
                .orElse(new byte[0]);
    }

    /** Returns a range of an hour's file, and throws if it no longer has {@code digest}. */
    byte[] exportRange(String ranking, long hourMs, int digest, long offset, int maxBytes) throws IOException {
        return readFile(ranking, hourMs, file -> {
                    var buffered = new BufferedInputStream(file);
                    buffered.mark(Integer.MAX_VALUE);
                    if (computeDigest(buffered) != digest) {
                        throw new IOException("it has changed during its copy");
                    }
                    buffered.reset();
                    buffered.skipNBytes(offset);
                    return buffered.readNBytes(maxBytes);
                })
                .orElseThrow(() ->
                        new NoSuchFileException(resolveFile(ranking, hourMs).toString()));
    }

    /** Verifies and merges the bytes of a peer's file. */
    void importHour(String ranking, long hourMs, byte[] bytes) throws IOException {
        if (bytes.length == 0) {
            return;
        }
        Hour hour = HourCodec.readHour(new ByteArrayInputStream(bytes));
        synchronized (this) {
            if (Files.exists(resolveFile(ranking, hourMs))) {
                addAnswers(ranking, hourMs, hour);
            } else {
                replaceFile(ranking, hourMs, bytes);
            }
        }
    }

    /** The order is by name, so that a ranking's samples expire before its final answers, whose directory has a suffix. */
    List<String> listRankings() throws IOException {
        return listNames(root).stream()
                .sorted()
                .filter(name -> Files.isDirectory(root.resolve(name)))
                .toList();
    }

    synchronized void deleteRanking(String ranking) throws IOException {
        cachedTimes.remove(ranking);
        FileUtils.deleteFully(root.resolve(ranking));
    }

    /** Deletes the hours that end at or before {@code timeMs}. */
    synchronized void deleteHoursBefore(String ranking, long timeMs) throws IOException {
        cachedTimes.remove(ranking);
        for (long hourMs : listHours(ranking).headSet(timeMs - HOUR_MS, true)) {
            Files.deleteIfExists(resolveFile(ranking, hourMs));
        }
    }

    private NavigableSet<Long> listHours(String ranking) throws IOException {
        return listNames(root.resolve(ranking)).stream()
                .filter(FILE_NAME.asMatchPredicate())
                .map(name -> Instant.parse(name.replace(SUFFIX, ":00:00Z")).toEpochMilli())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private <T> Optional<T> readFile(String ranking, long hourMs, Decoder<T> decoder) throws IOException {
        Path file = resolveFile(ranking, hourMs);
        try (InputStream input = Files.newInputStream(file)) {
            return Optional.of(decoder.decode(input));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (CorruptFileException e) {
            if (!Thread.holdsLock(this)) {
                synchronized (this) { // Another thread may have set the file aside, or replaced it.
                    return readFile(ranking, hourMs, decoder);
                }
            }
            LOG.warn("Renaming {} to *.corrupt, to copy it from a peer: {}", file, e.getMessage());
            Files.move(file, Path.of(file + ".corrupt"), StandardCopyOption.ATOMIC_MOVE);
            cachedTimes.remove(ranking);
            onFileLost.run();
            return Optional.empty();
        } catch (IOException e) {
            throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    private Path resolveFile(String ranking, long hourMs) {
        return root.resolve(ranking).resolve(HOUR_FORMAT.format(Instant.ofEpochMilli(hourMs)) + SUFFIX);
    }

    private static List<String> listNames(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString()).toList();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }
}
