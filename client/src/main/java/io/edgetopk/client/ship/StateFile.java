package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.format.ByteArrays;
import java.io.Closeable;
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
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one path shipped to one site log, locked against other processes.
 *
 * <p>Format: a line with the format version, a line of JSON, the body of the pending batch, and a CRC32C of all that.
 */
final class StateFile implements Closeable {
    private static final byte[] HEADER = "edgetopk ship state, version 1\n".getBytes(UTF_8);

    private final Path path;
    private final String logId;
    private final FileChannel lockChannel;

    /**
     * The JSON line.
     *
     * @param sequence that of the last batch, pending or acknowledged
     * @param checkpoint the input position after that batch
     */
    record State(String source, String producerId, long sequence, Checkpoint checkpoint) {}

    /** {@code pendingBody} is empty if the batch is known to be acknowledged. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or shared.
    record Content(State state, byte[] pendingBody) {}

    private StateFile(Path path, String logId, FileChannel lockChannel) {
        this.logId = logId;
        this.path = path;
        this.lockChannel = lockChannel;
    }

    /** Locks the state of {@code source}, which is an absolute path, at the site log {@code logId}. */
    static StateFile lock(Path stateDirectory, String logId, Path source) throws IOException {
        // The state holds parts of the logs, which other users may not be allowed to read.
        Files.createDirectories(
                stateDirectory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        syncDirectory(stateDirectory.resolve(".."));
        String name =
                UUID.nameUUIDFromBytes((logId + "\n" + source).getBytes(UTF_8)).toString();
        FileChannel channel = FileChannel.open(stateDirectory.resolve(name + ".lock"), CREATE, WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IOException("another process is shipping " + source + " to this site");
        }
        return new StateFile(stateDirectory.resolve(name + ".state"), logId, channel);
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
        int end = bytes.length - Integer.BYTES;
        if (!ByteArrays.startsWith(bytes, 0, end, HEADER)) {
            throw new IOException(path + " is not a ship state file of version 1");
        }
        var checksum = new CRC32C();
        checksum.update(bytes, 0, end);
        if (ByteBuffer.wrap(bytes).getInt(end) != (int) checksum.getValue()) {
            throw new IOException(path + " is corrupt; deleting it ships its file again from the start");
        }
        int jsonEnd = ByteArrays.find(bytes, HEADER.length, end, '\n');
        State state = Json.MAPPER.readValue(bytes, HEADER.length, jsonEnd - HEADER.length, State.class);
        return new Content(state, Arrays.copyOfRange(bytes, jsonEnd + 1, end));
    }

    /** Replaces the file atomically. */
    void saveAndSync(State state, byte[] pendingBody) throws IOException {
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

    @Override
    public void close() throws IOException {
        lockChannel.close();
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
