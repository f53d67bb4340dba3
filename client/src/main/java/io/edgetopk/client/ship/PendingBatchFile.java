package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.edgetopk.client.ship.LineReader.Batch;
import io.edgetopk.client.ship.StateFile.State;
import io.edgetopk.records.ByteArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the batch in flight, which can be sent again after its log is truncated or deleted. Each batch overwrites the
 * last without a sync, so the kernel writes few of them to the disk. A copy that a power loss has torn is ignored.
 *
 * <p>Format: a line of {@link #PREFIX}, the producer id, the sequence, the query, the body's size and the CRC32C of the query
 * and the body, with spaces between them; the body; and any rest of a longer batch.
 */
final class PendingBatchFile {
    private static final String PREFIX = "edgetopk-ship-batch-1";

    private final Path path;

    @SuppressWarnings("ArrayRecordComponent") // Never compared or shared.
    record Request(String query, byte[] body) {}

    PendingBatchFile(StateFile stateFile) {
        path = stateFile.getPath().resolveSibling(stateFile.getPath().getFileName() + ".batch");
    }

    /** {@code next} is the state after {@code batch}. */
    void saveBatch(State next, Batch batch) throws IOException {
        String header = formatHeader(next, batch.format().toQuery(), batch.bytes(), batch.start(), batch.end());
        StateFile.writeFile(
                path,
                Set.of(CREATE, WRITE),
                /* needsSync= */ false,
                ByteBuffer.wrap((header + "\n").getBytes(UTF_8)),
                ByteBuffer.wrap(batch.bytes(), batch.start(), batch.getSize()));
    }

    /** Returns null unless the file has the whole batch that leads to {@code pending}. */
    @Nullable
    Request loadRequest(State pending) throws IOException {
        byte[] bytes = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
        int start = ByteArrays.find(bytes, 0, bytes.length, '\n') + 1;
        String header = new String(bytes, 0, start - 1, UTF_8);
        String[] fields = header.split(" ", -1);
        int end = fields.length == 6 && fields[4].matches("[0-9]{1,8}") ? start + Integer.parseInt(fields[4]) : -1;
        return end >= 0 && end <= bytes.length && header.equals(formatHeader(pending, fields[3], bytes, start, end))
                ? new Request(fields[3], Arrays.copyOfRange(bytes, start, end))
                : null;
    }

    void deleteFile() throws IOException {
        Files.deleteIfExists(path);
    }

    private static String formatHeader(State state, String query, byte[] bytes, int start, int end) {
        byte[] queryBytes = query.getBytes(UTF_8);
        int checksum =
                Checksums.extendCrc32c(Checksums.computeCrc32c(queryBytes, 0, queryBytes.length), bytes, start, end);
        return PREFIX + " " + state.producerId() + " " + state.sequence() + " " + query + " " + (end - start) + " "
                + checksum;
    }
}
