package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.edgetopk.client.api.Json;
import io.edgetopk.files.PrivateDirectories;
import io.edgetopk.records.ByteArrays;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one source at one site log. {@link StateDirectory} has the lock that a writer needs.
 *
 * <p>Format: a line with the version, then one line for each record: its CRC32C in hexadecimal, and JSON. A record is a
 * {@link State} in which the cursors that equal those of the previous record are null. Only the last can be pending.
 */
final class StateFile {
    private static final byte[] HEADER = "edgetopk ship state, version 4\n".getBytes(UTF_8);
    private static final int CHECKSUM_LENGTH = 8;

    /** An append takes one sync and a replacement two, so a file is replaced only when it has this many records. */
    private static final int MAX_RECORD_COUNT = 256;

    private final Path path;
    private final String logId;

    /** The last record that this instance has written. A file of an earlier run can end in a torn record. */
    private @Nullable State lastWritten;

    private int recordCount;

    /**
     * The position of a source after a batch.
     *
     * @param format the query of the log format that the last batch had, if it is known
     * @param sequence that of the last batch
     */
    record State(String source, @Nullable String format, String producerId, long sequence, List<FileCursor> cursors) {}

    /**
     * What a file holds.
     *
     * @param confirmed null if the first batch is still pending
     * @param pending the state if the last batch, whose outcome is unknown, was saved
     * @param version3Body the last batch of {@code confirmed}, which must be sent again, or empty
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or shared.
    record Content(@Nullable State confirmed, @Nullable State pending, byte[] version3Body) {}

    private record Entry(State state, boolean isPending) {}

    StateFile(Path path, String logId) {
        this.path = path;
        this.logId = logId;
    }

    /** Creates a directory for state files. They hold parts of the logs, which other users may not be allowed to read. */
    static void createDirectory(Path directory) throws IOException {
        PrivateDirectories.createOrRestrict(directory);
        syncDirectory(directory.resolve(".."));
    }

    static IOException createCorruptionError(Path path) {
        return new IOException(path + " is corrupt; deleting it ships its file again from the start");
    }

    String getLogId() {
        return logId;
    }

    Path getPath() {
        return path;
    }

    /** Returns null if nothing has been saved. */
    @Nullable
    Content load() throws IOException {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(path);
        } catch (NoSuchFileException e) {
            return null;
        }
        if (Version3State.isVersion3(bytes)) {
            return Version3State.convert(path, bytes);
        } else if (!ByteArrays.startsWith(bytes, 0, bytes.length, HEADER)) {
            throw new IOException(
                    path + " is not a ship state file of version 3 or 4; a newer edgetopk may have written it");
        }
        Content content = null;
        State previous = null;
        for (int start = HEADER.length; start < bytes.length; ) {
            int end = ByteArrays.find(bytes, start, bytes.length, '\n');
            int jsonStart = Math.min(start + CHECKSUM_LENGTH, end);
            if (!formatChecksum(bytes, jsonStart, end).equals(new String(bytes, start, jsonStart - start, UTF_8))) {
                if (end >= bytes.length - 1) {
                    break; // The append was not synced, so its batch was not sent.
                }
                throw createCorruptionError(path);
            }
            Entry entry = Json.MAPPER.readValue(bytes, jsonStart, end - jsonStart, Entry.class);
            State state = restoreCursors(entry.state(), previous);
            content = entry.isPending()
                    ? new Content(previous, state, new byte[0])
                    : new Content(state, null, new byte[0]);
            previous = state;
            start = end + 1;
        }
        if (content == null) {
            throw createCorruptionError(path);
        }
        return content;
    }

    /** Saves the states before and after a batch that is about to be sent, or only a state without such a batch. */
    void saveAndSync(@Nullable State confirmed, @Nullable State pending) throws IOException {
        boolean appends =
                pending != null && confirmed != null && confirmed.equals(lastWritten) && recordCount < MAX_RECORD_COUNT;
        var bytes = new ByteArrayOutputStream();
        if (!appends) {
            bytes.writeBytes(HEADER);
            lastWritten = null;
            recordCount = 0;
            encodeRecord(confirmed, false, bytes);
        }
        encodeRecord(pending, true, bytes);
        if (appends) {
            writeAndSync(path, bytes.toByteArray(), Set.of(APPEND));
        } else {
            replaceAndSync(path, bytes.toByteArray());
        }
    }

    static void replaceAndSync(Path file, byte[] bytes) throws IOException {
        Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
        writeAndSync(temporary, bytes, Set.of(CREATE, WRITE, TRUNCATE_EXISTING));
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        syncDirectory(file.resolveSibling("."));
    }

    private void encodeRecord(@Nullable State state, boolean isPending, ByteArrayOutputStream output) {
        if (state == null) {
            return;
        }
        List<FileCursor> previous = lastWritten == null ? List.of() : lastWritten.cursors();
        var changed = new ArrayList<>(state.cursors());
        IntStream.range(0, Math.min(previous.size(), changed.size()))
                .filter(index -> previous.get(index).equals(changed.get(index)))
                .forEach(index -> changed.set(index, null));
        byte[] json = Json.toBytes(new Entry(replaceCursors(state, changed), isPending));
        output.writeBytes(formatChecksum(json, 0, json.length).getBytes(UTF_8));
        output.writeBytes(json);
        output.write('\n');
        lastWritten = state;
        recordCount++;
    }

    private static State restoreCursors(State state, @Nullable State previous) {
        var cursors = new ArrayList<>(state.cursors());
        for (int index = 0; previous != null && index < cursors.size(); index++) {
            if (cursors.get(index) == null) {
                cursors.set(index, previous.cursors().get(index));
            }
        }
        return replaceCursors(state, cursors);
    }

    private static State replaceCursors(State state, List<FileCursor> cursors) {
        return new State(state.source(), state.format(), state.producerId(), state.sequence(), cursors);
    }

    private static String formatChecksum(byte[] bytes, int start, int end) {
        return HexFormat.of().toHexDigits(Checksums.computeCrc32c(bytes, start, end));
    }

    private static void writeAndSync(Path file, byte[] bytes, Set<OpenOption> options) throws IOException {
        writeFile(file, options, /* needsSync= */ true, ByteBuffer.wrap(bytes));
    }

    /** Creates the file for its owner only. */
    static void writeFile(Path file, Set<OpenOption> options, boolean needsSync, ByteBuffer... buffers)
            throws IOException {
        var ownerOnly = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
        try (FileChannel channel = FileChannel.open(file, options, ownerOnly)) {
            while (buffers[buffers.length - 1].hasRemaining()) {
                channel.write(buffers);
            }
            if (needsSync) {
                channel.force(false);
            }
        } catch (IOException e) {
            throw new IOException("cannot write " + file, e);
        }
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }
}
