package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.api.StreamPositions;
import io.edgetopk.client.ship.Generation.Progress;
import io.edgetopk.client.ship.Generation.SavedPosition;
import io.edgetopk.client.ship.LineReader.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link Progress} of generations equal to what the site holds. A position is trusted only for the process of
 * the site that stated it, since each start can be from a backup, a mirror or an empty disk. Thread-safe.
 */
final class SiteSession {
    /** What a reader needs of a {@link Progress}. Lines before {@code resumeOffset} are not sent. */
    record RemoteStream(
            String processId,
            String id,
            long siteOffset,
            long resumeOffset,
            SavedPosition position,
            @Nullable String format) {
        RemoteStream advance(ReadPosition end) {
            return new RemoteStream(processId, id, end.offset(), end.offset(), SavedPosition.of(end), format);
        }
    }

    private final SiteClient client;
    private final FileTable table;
    private final ShipSettings settings;
    private final String formatQuery;

    /** The process of the site that last stated each generation's position. */
    private final Map<Generation, String> processIds = Collections.synchronizedMap(new WeakHashMap<>());

    private final Map<String, Checkpoints.Cut> cuts = new HashMap<>();
    private final Map<String, Checkpoints> checkpointsByLogId = new HashMap<>();
    private volatile @Nullable StreamPositions site;

    /** The site's offset in the stream that counts the table's streams. */
    private long announcedCount;

    SiteSession(SiteClient client, FileTable table, ShipSettings settings) {
        this.client = client;
        this.table = table;
        this.settings = settings;
        formatQuery = settings.format().toQuery();
    }

    static StreamPositions queryPosition(SiteClient client, String streamId) throws IOException {
        try {
            return client.getPositions(List.of(streamId));
        } catch (ApiException e) {
            throw e.getStatusCode() == 404
                    ? new IOException(
                            client.getUrl() + " is not a site, or is older than this shipper; upgrade the site first",
                            e)
                    : e;
        }
    }

    /** Returns null until the site has answered. */
    @Nullable
    String getLogId() {
        StreamPositions current = site;
        return current == null ? null : current.logId();
    }

    @Nullable
    String getProcessId() {
        StreamPositions current = site;
        return current == null ? null : current.processId();
    }

    /** Finds out which process of the site runs now. */
    synchronized StreamPositions connect() throws IOException {
        StreamPositions answer = queryPosition(client, table.compute(table::getId));
        announcedCount = answer.positions().get(0).offset();
        if (announcedCount > table.compute(table::getStreamCount)) {
            throw createOldStateError();
        } else if (!answer.processId().equals(getProcessId())) {
            cuts.clear();
        }
        site = answer;
        return answer;
    }

    /** Returns the stream of {@code generation}. It asks the site unless its present process has stated the position. */
    RemoteStream getStream(Generation generation) throws IOException {
        while (true) {
            StreamPositions current = site;
            if (current != null && current.processId().equals(processIds.get(generation))) {
                return table.compute(() -> {
                    Progress progress = Objects.requireNonNull(generation.progress.get(current.logId()));
                    long resumeOffset = generation.getResumeOffset(current.logId());
                    return new RemoteStream(
                            current.processId(),
                            progress.streamId,
                            progress.siteOffset,
                            resumeOffset,
                            progress.position,
                            progress.format);
                });
            }
            readPositions(List.of(generation), List.of());
        }
    }

    /**
     * Asks the site how much it has of each generation.
     *
     * @param history all generations of their followed argument, if this can be its first run for the site
     */
    synchronized void readPositions(List<Generation> generations, List<Generation> history) throws IOException {
        StreamPositions current = site == null ? connect() : site;
        boolean isNewSite = !history.isEmpty()
                && table.compute(() -> history.stream().noneMatch(generation -> isKnownAt(generation, current)));
        for (int start = 0; start < generations.size(); start += StreamPositions.MAX_STREAM_COUNT) {
            List<Generation> part =
                    generations.subList(start, Math.min(generations.size(), start + StreamPositions.MAX_STREAM_COUNT));
            var imported = new HashMap<Generation, Progress>();
            for (Generation generation : table.compute(() -> part.stream()
                    .filter(other -> !other.progress.containsKey(current.logId()))
                    .toList())) {
                imported.put(
                        generation,
                        LegacyStates.settlePositions(generation, table.getDirectory(), client, current, settings));
            }
            var streamIds = new ArrayList<String>();
            var knownOffsets = new ArrayList<Long>();
            table.update(() -> {
                for (Generation generation : part) {
                    if (!generation.progress.containsKey(current.logId())) {
                        addProgress(generation, Objects.requireNonNull(imported.get(generation)), current, isNewSite);
                    }
                    Progress progress = Objects.requireNonNull(generation.progress.get(current.logId()));
                    if (progress.rejectedOffset > 0 && !formatQuery.equals(progress.rejectedFormat)) {
                        progress.rejectedOffset = generation.isGone ? progress.rejectedOffset : 0;
                        putExisting(generation);
                    }
                    streamIds.add(progress.streamId);
                    knownOffsets.add(progress.siteOffset);
                }
            });
            StreamPositions answer = client.getPositions(streamIds);
            if (!answer.processId().equals(current.processId())) {
                connect();
                readPositions(generations, history);
                return;
            }
            table.update(() -> {
                for (int index = 0; index < part.size(); index++) {
                    Progress progress =
                            Objects.requireNonNull(part.get(index).progress.get(current.logId()));
                    // Otherwise another process has a later acknowledgement.
                    if (progress.streamId.equals(streamIds.get(index))
                            && progress.siteOffset == knownOffsets.get(index)) {
                        applyPosition(
                                part.get(index), progress, answer.positions().get(index), current);
                    }
                }
            });
            part.forEach(generation -> processIds.put(generation, current.processId()));
        }
    }

    /** Makes all of {@code generation} count again, or only ends its being left out. */
    void includeGeneration(Generation generation, boolean again) throws IOException {
        getStream(generation);
        table.update(() -> {
            Progress progress = Objects.requireNonNull(generation.progress.get(getLogId()));
            if (again) {
                var next = new Progress();
                next.site = progress.site;
                generation.progress.put(Objects.requireNonNull(getLogId()), next);
                generation.startOffset = 0;
            }
            if (again || progress.isLeftOut) {
                progress.isLeftOut = false;
                table.put(generation);
            }
        });
    }

    /**
     * Sends {@code batch}, which can be empty, as the range from the stream's offset to the batch's end.
     *
     * @param beforeSending changes the generation in the transaction that precedes the request
     * @return null if the site has another position or process. The next {@link #getStream} has that.
     */
    @Nullable
    IngestAck sendBatch(
            Generation generation, RemoteStream stream, Batch batch, boolean hasRecords, Runnable beforeSending)
            throws IOException {
        long endOffset = batch.endPosition().offset();
        long streamCount = table.compute(() -> {
            findProgress(generation, stream).ifPresent(progress -> {
                if (progress.sentOffset == 0) {
                    table.addStream();
                }
                progress.sentOffset = Math.max(progress.sentOffset, endOffset);
                progress.format = hasRecords && progress.format == null ? "" : progress.format;
            });
            beforeSending.run();
            putExisting(generation);
            return table.getStreamCount();
        });
        IngestAck ack;
        try {
            announceStreams(stream.processId(), streamCount);
            ack = BatchSender.sendRange(client, stream.processId(), stream.id(), stream.siteOffset(), batch);
        } catch (ApiException e) {
            if (!BatchSender.isPositionStale(e)) {
                throw e;
            }
            processIds.remove(generation);
            connect();
            return null;
        }
        table.update(
                () -> {
                    for (Map.Entry<String, Progress> entry : generation.progress.entrySet()) {
                        Progress progress = entry.getValue();
                        if (progress.streamId.equals(stream.id()) && progress.siteOffset == stream.siteOffset()) {
                            getCheckpoints(entry.getKey())
                                    .add(ack.watermark(), stream.id(), stream.resumeOffset(), endOffset);
                            progress.siteOffset = endOffset;
                            progress.position = SavedPosition.of(batch.endPosition());
                            progress.format = ack.watermark() >= ack.first() ? formatQuery : progress.format;
                            putExisting(generation);
                        }
                    }
                },
                false);
        return ack;
    }

    void saveRejectedOffset(Generation generation, RemoteStream stream, long offset) throws IOException {
        table.update(
                () -> findProgress(generation, stream).ifPresent(progress -> {
                    progress.rejectedOffset = offset;
                    progress.rejectedFormat = formatQuery;
                    putExisting(generation);
                }),
                false);
    }

    /** Tells the site how many streams this table has started, before it gets lines of the latest. */
    private void announceStreams(String processId, long streamCount) throws IOException {
        synchronized (this) {
            if (announcedCount < streamCount) {
                client.sendRange(
                        processId,
                        table.compute(table::getId),
                        announcedCount,
                        streamCount,
                        SiteClient.KEYS_QUERY,
                        ByteBuffer.allocate(0));
                announcedCount = streamCount;
            }
        }
    }

    private void applyPosition(
            Generation generation, Progress progress, StreamPositions.Position position, StreamPositions current)
            throws IOException {
        if (position.offset() > progress.sentOffset) {
            throw createOldStateError();
        } else if (position.offset() == progress.siteOffset) {
            return;
        } else if (position.offset() < progress.siteOffset) {
            settings.reportNotice(
                    generation.file.path() + ": the site has lost lines that it had acknowledged, and gets them again"
                            + (position.offset() < progress.floor && !generation.legacyPositions.isEmpty()
                                    ? ", except any that an earlier release of ship sent"
                                    : ""));
        }
        long start = Math.min(Math.max(progress.floor, position.offset()), progress.getOffset());
        getCheckpoints(current.logId()).add(position.watermark(), progress.streamId, start, position.offset());
        progress.siteOffset = position.offset();
        putExisting(generation);
    }

    /** Starts the stream after the lines that the cluster still counts from the site's earlier logs. */
    private void addProgress(Generation generation, Progress progress, StreamPositions current, boolean isNewSite)
            throws IOException {
        progress.site = current.site();
        if (isNewSite && !table.isLive(generation)) {
            progress.isLeftOut |=
                    generation.getResumeOffset(null) >= generation.size && !generation.fingerprint.isEmpty();
        }
        if (isNewSite && settings.startsAtEnd() && !progress.isLeftOut) {
            progress.floor = Math.max(progress.floor, Math.min(generation.size, generation.getResumeOffset(null)));
        }
        for (Map.Entry<String, Progress> entry : generation.progress.entrySet()) {
            Progress old = entry.getValue();
            long keptWatermark = current.keptLogs().getOrDefault(entry.getKey(), 0L);
            if (keptWatermark > 0 || old.site.equals(current.site())) {
                progress.isLeftOut = old.isLeftOut;
                progress.format = old.format;
                progress.rejectedOffset = old.rejectedOffset;
                progress.rejectedFormat = old.rejectedFormat;
            }
            if (keptWatermark > 0) {
                progress.floor =
                        Math.max(progress.floor, findKeptOffset(generation, old, entry.getKey(), keptWatermark));
                progress.position = old.position;
            }
        }
        generation.progress.put(current.logId(), progress);
        putExisting(generation);
    }

    private long findKeptOffset(Generation generation, Progress old, String logId, long watermark) throws IOException {
        Checkpoints.Cut cut = cuts.get(logId);
        if (cut == null) {
            cut = getCheckpoints(logId).readCut(watermark);
            cuts.put(logId, cut);
            if (!cut.isCovered()) {
                settings.reportNotice("the site's earlier log counts up to watermark " + watermark
                        + ", which is before the oldest checkpoint. Lines between the two are not sent again");
            }
        }
        if (!cut.laterStreamIds().contains(old.streamId) && old.sentOffset > old.getOffset()) {
            settings.reportNotice(generation.file.path() + ": the site's earlier log never acknowledged the bytes "
                    + old.getOffset() + " to " + old.sentOffset
                    + ". They are sent again, and count twice if it had reported them");
        }
        return Math.max(old.floor, cut.offsets().getOrDefault(old.streamId, old.siteOffset));
    }

    /** Call it in a transaction. */
    private Checkpoints getCheckpoints(String logId) {
        return checkpointsByLogId.computeIfAbsent(logId, unused -> new Checkpoints(table.getDirectory(), logId));
    }

    private static boolean isKnownAt(Generation generation, StreamPositions current) {
        return LegacyStates.hasPosition(generation, current)
                || generation.progress.entrySet().stream()
                        .anyMatch(entry -> entry.getValue().site.equals(current.site())
                                || current.keptLogs().containsKey(entry.getKey()));
    }

    private static Optional<Progress> findProgress(Generation generation, RemoteStream stream) {
        return generation.progress.values().stream()
                .filter(progress -> progress.streamId.equals(stream.id()))
                .findFirst();
    }

    /** The watcher can have removed an empty generation meanwhile. */
    private void putExisting(Generation generation) {
        if (generation.equals(table.getGeneration(generation.id))) {
            table.put(generation);
        }
    }

    private IOException createOldStateError() {
        return new IOException(table.getDirectory()
                + " is behind the site: it was restored or copied. Delete it, and follow with --from-end");
    }
}
