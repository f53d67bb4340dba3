package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.JavaType;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.format.ByteArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one source at one site log. {@link StateDirectory} has the lock that a writer needs.
 *
 * <p>Format: a line with the format version, a line of JSON, the body of the pending batch, and a CRC32C of all that.
 *
 * @param <C> the type of the checkpoint
 */
final class StateFile<C> {
    private static final byte[] HEADER = "edgetopk ship state, version 3\n".getBytes(UTF_8);

    private final Path path;
    private final String logId;
    private final JavaType stateType;

    /**
     * The JSON line.
     *
     * @param sequence that of the last batch, pending or acknowledged
     * @param checkpoint the input position after that batch
     */
    record State<C>(String source, String producerId, long sequence, C checkpoint) {}

    /** {@code pendingBody} is empty if the batch is known to be acknowledged. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or shared.
    record Content<C>(State<C> state, byte[] pendingBody) {}

    StateFile(Path path, String logId, Class<C> checkpointType) {
        this.path = path;
        this.logId = logId;
        this.stateType = Json.MAPPER.getTypeFactory().constructParametricType(State.class, checkpointType);
    }

    /** Creates a directory for state files. They hold parts of the logs, which other users may not be allowed to read. */
    static void createDirectory(Path directory) throws IOException {
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        syncDirectory(directory.resolve(".."));
    }

    String getLogId() {
        return logId;
    }

    Path getPath() {
        return path;
    }

    /** Returns null if nothing has been saved. */
    @Nullable
    Content<C> load() throws IOException {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(path);
        } catch (NoSuchFileException e) {
            return null;
        }
        int end = bytes.length - Integer.BYTES;
        if (!ByteArrays.startsWith(bytes, 0, end, HEADER)) {
            throw new IOException(path + " is not a ship state file of version 3");
        }
        var checksum = new CRC32C();
        checksum.update(bytes, 0, end);
        if (ByteBuffer.wrap(bytes).getInt(end) != (int) checksum.getValue()) {
            throw new IOException(path + " is corrupt; deleting it ships its file again from the start");
        }
        int jsonEnd = ByteArrays.find(bytes, HEADER.length, end, '\n');
        State<C> state = Json.MAPPER.readValue(bytes, HEADER.length, jsonEnd - HEADER.length, stateType);
        return new Content<>(state, Arrays.copyOfRange(bytes, jsonEnd + 1, end));
    }

    /** Replaces the file atomically. */
    void saveAndSync(State<C> state, byte[] pendingBody) throws IOException {
        Path temporary = path.resolveSibling(path.getFileName() + ".tmp");
        var ownerOnly = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
        try (FileChannel channel = FileChannel.open(temporary, Set.of(CREATE, WRITE, TRUNCATE_EXISTING), ownerOnly)) {
            var checksum = new CRC32C();
            for (byte[] part : new byte[][] {HEADER, Json.toBytes(state), {'\n'}, pendingBody}) {
                checksum.update(part);
                writeFully(channel, ByteBuffer.wrap(part));
            }
            writeFully(channel, ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) checksum.getValue()));
            channel.force(false);
        } catch (IOException e) {
            throw new IOException("cannot write " + temporary, e);
        }
        Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
        syncDirectory(path.resolveSibling("."));
    }

    private static void writeFully(FileChannel channel, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }
}
