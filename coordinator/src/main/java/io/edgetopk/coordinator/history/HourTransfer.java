package io.edgetopk.coordinator.history;

import io.edgetopk.coordinator.replication.PeerCalls;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Both sides of the peer calls that copy {@link HourFiles}. */
final class HourTransfer {
    private static final int CHUNK_BYTES = 4 << 20;
    private static final long LIST_TIMEOUT_MS = 10_000;

    /** The peer decodes the whole file before it sends the first chunk. */
    private static final long FETCH_TIMEOUT_MS = 60_000;

    /** @param chunkBytes the length of each chunk but the last; null from release 0.3, which sends whole files */
    record Digests(
            NavigableMap<Long, Integer> hours, @Nullable Integer chunkBytes) {}

    /** @param chunk null from release 0.3, which expects the whole file */
    record HourRequest(
            String ranking, long hourMs, @Nullable Chunk chunk) {}

    /** @param digest of the file that the first chunk came from, and ignored in the request for that one */
    record Chunk(long offset, int digest) {}

    private final HourFiles files;
    private final PeerCalls.Call<String, Digests> listHours;
    private final PeerCalls.Call<HourRequest, byte[]> fetchHour;

    /**
     * @param executor reads the files for the peers
     * @param awaitAnswers completes once the pending answers are written, because a peer lists the files only once
     */
    HourTransfer(HourFiles files, PeerCalls calls, Executor executor, Supplier<CompletableFuture<Void>> awaitAnswers) {
        this.files = files;
        listHours = calls.registerCall(
                "history.list",
                String.class,
                Digests.class,
                LIST_TIMEOUT_MS,
                ranking -> awaitAnswers
                        .get()
                        .thenCompose(ignored -> FileTask.submitTask(
                                () -> new Digests(files.computeDigests(ranking), CHUNK_BYTES), executor)));
        fetchHour = calls.registerCall(
                "history.fetch",
                HourRequest.class,
                byte[].class,
                FETCH_TIMEOUT_MS,
                request -> FileTask.submitTask(() -> readChunk(request), executor));
    }

    /** Merges the peer's hours that end after {@code oldestMs} and differ from the local ones. Blocks. */
    void mergePeerFiles(String peerId, String ranking, long oldestMs)
            throws IOException, ExecutionException, InterruptedException {
        Map<Long, Integer> localDigests = files.computeDigests(ranking);
        Digests peerDigests = listHours.sendTo(peerId, ranking).get();
        for (var hour :
                peerDigests.hours().tailMap(oldestMs - HourFiles.HOUR_MS, false).entrySet()) {
            if (!hour.getValue().equals(localDigests.get(hour.getKey()))) {
                files.importHour(
                        ranking, hour.getKey(), fetchFile(peerId, ranking, hour.getKey(), peerDigests.chunkBytes()));
            }
        }
    }

    private byte[] fetchFile(String peerId, String ranking, long hourMs, @Nullable Integer chunkBytes)
            throws IOException, ExecutionException, InterruptedException {
        byte[] chunk = fetchHour
                .sendTo(peerId, new HourRequest(ranking, hourMs, new Chunk(0, 0)))
                .get();
        if (chunkBytes == null || chunk.length != chunkBytes) {
            return chunk;
        }
        int digest = HourFiles.computeDigest(new ByteArrayInputStream(chunk));
        var file = new ByteArrayOutputStream();
        file.write(chunk);
        while (chunk.length == chunkBytes) {
            chunk = fetchHour
                    .sendTo(peerId, new HourRequest(ranking, hourMs, new Chunk(file.size(), digest)))
                    .get();
            file.write(chunk);
        }
        return file.toByteArray();
    }

    private byte[] readChunk(HourRequest request) throws IOException {
        Chunk chunk = request.chunk();
        if (chunk != null && chunk.offset() > 0) {
            return files.exportRange(request.ranking(), request.hourMs(), chunk.digest(), chunk.offset(), CHUNK_BYTES);
        }
        byte[] file = files.exportHour(request.ranking(), request.hourMs());
        return chunk == null || file.length <= CHUNK_BYTES ? file : Arrays.copyOf(file, CHUNK_BYTES);
    }
}
