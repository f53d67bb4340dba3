package io.edgetopk.site;

import io.edgetopk.files.Directories;
import io.edgetopk.protocol.site.JournalStore;
import io.edgetopk.transport.ThreadPools;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificate journals of a site, in a subdirectory of its data directory: one file a ranking, named by its id. Each
 * record follows its length and its CRC32C. The files are not mirrored, and may be deleted while the site is stopped.
 *
 * <p>Every write is synced, in the background unless its mode asks for more. A record that a loss of power takes makes the
 * site send all its keys again, which takes far longer than its start (journal/power-loss.md).
 */
final class JournalFiles implements JournalStore {
    private static final Logger LOG = LoggerFactory.getLogger(JournalFiles.class);
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final Path directory;
    private final Set<Path> unsyncedPaths = ConcurrentHashMap.newKeySet();
    private final Executor syncThread = ThreadPools.createOnDemandPool("journal-sync", 1);

    JournalFiles(Path dataDirectory) {
        directory = dataDirectory.resolve("certificates");
    }

    @Override
    public Map<Integer, List<byte[]>> readRecords() {
        Map<Integer, List<byte[]>> records = new TreeMap<>();
        try (Stream<Path> files = Files.isDirectory(directory) ? Files.list(directory) : Stream.empty()) {
            for (Path file : files.toList()) {
                String name = file.getFileName().toString();
                if (name.matches("[0-9]{1,10}") && Long.parseLong(name) <= Integer.MAX_VALUE) {
                    records.put(Integer.valueOf(name), listRecords(file));
                } else if (name.matches("[0-9]+\\.tmp")) {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot read {}, so the site sends its keys again: {}", directory, e.toString());
        }
        return records;
    }

    @Override
    public boolean writeRecords(int rankingId, List<byte[]> records, Mode mode) {
        Path file = directory.resolve(Integer.toString(rankingId));
        try {
            if (mode != Mode.REPLACE) {
                writeFile(file, records, StandardOpenOption.APPEND, mode == Mode.APPEND_AND_SYNC);
                scheduleSync(file);
            } else if (records.isEmpty()) {
                Files.deleteIfExists(file);
            } else {
                Path temporary = Directories.createIfAbsent(directory).resolve(rankingId + ".tmp");
                Files.deleteIfExists(temporary);
                try {
                    writeFile(temporary, records, StandardOpenOption.CREATE_NEW, /* sync= */ true);
                    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
                } finally {
                    Files.deleteIfExists(temporary); // Its keys would outlast the ranking's deletion.
                }
                scheduleSync(directory);
            }
            return true;
        } catch (IOException e) {
            LOG.warn("Cannot write {}, so a restart would send the site's keys again: {}", file, e.toString());
            return false;
        }
    }

    private void scheduleSync(Path path) {
        if (unsyncedPaths.add(path)) {
            syncThread.execute(() -> {
                unsyncedPaths.remove(path);
                try (FileChannel channel = FileChannel.open(path)) {
                    channel.force(/* metaData= */ false);
                } catch (IOException e) {
                    LOG.debug("Cannot sync {}, whose ranking may have been deleted: {}", path, e.toString());
                }
            });
        }
    }

    private static void writeFile(Path file, List<byte[]> records, StandardOpenOption option, boolean sync)
            throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(records.stream()
                .mapToInt(record -> HEADER_BYTES + record.length)
                .sum());
        records.forEach(record ->
                bytes.putInt(record.length).putInt(computeChecksum(record)).put(record));
        Files.write(
                file,
                bytes.array(),
                StandardOpenOption.WRITE,
                option,
                sync ? StandardOpenOption.DSYNC : StandardOpenOption.WRITE);
    }

    /**
     * Stops at the first record that is incomplete or damaged. The list reads each record on demand, because the journals of all
     * rankings can exceed the heap.
     */
    private static List<byte[]> listRecords(Path file) throws IOException {
        LongArrayList offsets = LongArrayList.of(0);
        try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            for (long size = Files.size(file); size - offsets.topLong() >= HEADER_BYTES; ) {
                int length = input.readInt();
                int checksum = input.readInt();
                long end = offsets.topLong() + HEADER_BYTES + length;
                if (length <= 0 || end > size || computeChecksum(input.readNBytes(length)) != checksum) {
                    break;
                }
                offsets.add(end);
            }
        }
        return new AbstractList<>() {
            @Override
            public int size() {
                return offsets.size() - 1;
            }

            @Override
            public byte[] get(int index) {
                return readRecord(file, offsets.getLong(index) + HEADER_BYTES, offsets.getLong(index + 1));
            }
        };
    }

    private static byte[] readRecord(Path file, long start, long end) {
        byte[] record = new byte[(int) (end - start)];
        try (var input = new RandomAccessFile(file.toFile(), "r")) {
            input.seek(start);
            input.readFully(record);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file + " a second time", e);
        }
        return record;
    }

    private static int computeChecksum(byte[] record) {
        CRC32C checksum = new CRC32C();
        checksum.update(record);
        return (int) checksum.getValue();
    }
}
