package io.edgetopk.site.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.table.KeyColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The saved events as a list, and the rankings over them: what a store must agree with. */
final class StoreModel {
    /** The field {@code key} by the weight {@code bytes}. */
    static final RecordProjection BYTES = new RecordProjection(List.of("key"), "", List.of(), "bytes");

    /** The field {@code client}, which some records lack. */
    static final RecordProjection CLIENT = new RecordProjection(List.of("client"), "", List.of(), null);

    /** A record. Its {@code bytes} can be {@link EventBatch#FILTERED} or {@link EventBatch#SKIPPED}. */
    record Event(String key, String client, long bytes, long timeMs) {
        String getKey(RecordProjection projection) {
            return projection.equals(CLIENT) ? client : key;
        }

        long getWeight(RecordProjection projection) {
            if (projection.equals(BYTES)) {
                return bytes;
            }
            return getKey(projection) == null ? EventBatch.SKIPPED : 1;
        }
    }

    /** A batch that counts once by its producer sequence, once by its source offsets, or every time. */
    record Request(List<Event> events, String producerId, long sequence, String source, long firstOffset) {
        EventBatch toBatch(long timeMs) {
            var batch = new EventBatch();
            var clients = new KeyColumn();
            var bytes = new ByteWriter();
            events.forEach(event -> bytes.writeBytes(
                    (event.key() + event.client()).getBytes(UTF_8), 0, (event.key() + event.client()).length()));
            batch.reset(bytes.getBytes());
            clients.reset(bytes.getBytes());
            for (int i = 0, offset = 0; i < events.size(); i++) {
                Event event = events.get(i);
                batch.addKey(offset, event.key().length());
                if (event.client() == null) {
                    clients.addAbsent();
                } else {
                    clients.addKey(offset + event.key().length(), event.client().length());
                }
                offset += (event.key() + event.client()).length();
                if (source != null) {
                    batch.setLastEventSource(source, 10 * (firstOffset + i), 10 * (firstOffset + i + 1));
                }
            }
            batch.addProjection(
                    BYTES,
                    batch.getKeys(),
                    events.stream().mapToLong(Event::bytes).toArray());
            batch.addProjection(CLIENT, clients, null);
            batch.setEventTimes(events.stream().mapToLong(Event::timeMs).toArray());
            batch.setTimeMs(timeMs);
            if (producerId != null) {
                batch.setProducer(producerId, sequence, events.hashCode());
            }
            return batch;
        }
    }

    /** A saved event with its time, and for each window the start that it had then. */
    private record SavedEvent(Event event, long timeMs, Map<Integer, Long> startsById) {}

    private final List<SavedEvent> events = new ArrayList<>();
    private final Map<String, Request> lastRequests = new HashMap<>();
    private final Map<String, AppendResult.Saved> lastResults = new HashMap<>();
    private final Set<String> countedOffsets = new HashSet<>();

    StoreModel copy() {
        var copy = new StoreModel();
        copy.events.addAll(events);
        copy.lastRequests.putAll(lastRequests);
        copy.lastResults.putAll(lastResults);
        copy.countedOffsets.addAll(countedOffsets);
        return copy;
    }

    long getWatermark() {
        return events.size();
    }

    Request getLastRequest(String producerId) {
        return lastRequests.get(producerId);
    }

    AppendResult.Saved save(Request request, long siteTimeMs, Map<Integer, Long> startsById) {
        if (request.equals(lastRequests.get(request.producerId()))) {
            AppendResult.Saved original = lastResults.get(request.producerId());
            return new AppendResult.Saved(original.first(), original.watermark(), true, 0, original.timeMs());
        }
        long timeMs = startsById.values().stream().reduce(siteTimeMs, Math::max);
        Map<Integer, Long> starts = Map.copyOf(startsById);
        int before = events.size();
        for (int i = 0; i < request.events().size(); i++) {
            Event event = request.events().get(i);
            if (request.source() == null || countedOffsets.add(request.source() + "@" + (request.firstOffset() + i))) {
                boolean hasTime = event.timeMs() != EventBatch.NO_TIME;
                events.add(new SavedEvent(event, hasTime ? Math.min(event.timeMs(), timeMs) : timeMs, starts));
            }
        }
        int repeatedCount = request.events().size() - (events.size() - before);
        var saved = new AppendResult.Saved(before + 1L, events.size(), false, repeatedCount, timeMs);
        if (request.producerId() != null) {
            lastRequests.put(request.producerId(), request);
            lastResults.put(request.producerId(), saved);
        }
        return saved;
    }

    /** Returns the counts that {@code cut} must have, after checking its totals. */
    Map<Key, Long> countKeys(RankingCatalog.Entry ranking, Cut cut) {
        RecordProjection projection = ranking.definition().projection();
        Coverage coverage = cut.getCoverage();
        Map<Key, Long> counts = new HashMap<>();
        EventCounts eventCounts = EventCounts.ZERO;
        long progress = 0;
        for (SavedEvent saved : events.subList((int) coverage.first() - 1, (int) coverage.watermark())) {
            long weight = saved.event().getWeight(projection);
            if (weight < 0) {
                eventCounts = eventCounts.add(new EventCounts(0, weight == EventBatch.SKIPPED ? 1 : 0, 0));
            } else if (saved.timeMs() < saved.startsById().getOrDefault(ranking.id(), 0L)) {
                eventCounts = eventCounts.add(new EventCounts(0, 0, 1));
            } else {
                eventCounts = eventCounts.add(new EventCounts(1, 0, 0));
                progress += weight;
                if (weight > 0 && saved.timeMs() >= coverage.windowStartMs()) {
                    counts.merge(Key.of(saved.event().getKey(projection)), weight, Long::sum);
                    assertThat(!coverage.hasWindow() || saved.timeMs() < coverage.windowEndMs())
                            .isTrue();
                }
            }
        }
        assertThat(cut.getEventCounts()).isEqualTo(eventCounts);
        assertThat(coverage.progress()).isEqualTo(progress);
        assertThat(coverage.total())
                .isEqualTo(counts.values().stream().mapToLong(Long::longValue).sum());
        return counts;
    }

    /** Checks that {@code cut}, which has {@code counts}, answers a query completely. */
    static void checkLargest(Cut cut, Map<Key, Long> counts, long threshold, int limit, long maxKeyBytes) {
        List<KeyCount> expected = counts.entrySet().stream()
                .filter(entry -> entry.getValue() > threshold)
                .map(entry -> new KeyCount(entry.getKey(), entry.getValue()))
                .sorted(KeyCount.RANKING_ORDER)
                .toList();
        Cut.LargestKeys largest = cut.findLargest(threshold, limit, maxKeyBytes);
        List<KeyCount> keys = largest.keys();
        long[] lengths =
                keys.stream().mapToLong(entry -> entry.key().getLength()).toArray();
        assertThat(keys).hasSizeLessThanOrEqualTo(Math.min(limit, expected.size()));
        assertThat(Arrays.stream(lengths, 0, Math.max(0, lengths.length - 1)).sum())
                .isLessThan(maxKeyBytes);
        if (keys.size() < Math.min(limit, expected.size())) {
            assertThat(Arrays.stream(lengths).sum()).isGreaterThanOrEqualTo(maxKeyBytes);
        }
        assertThat(keys.stream().map(KeyCount::count).toList())
                .isEqualTo(expected.stream()
                        .limit(keys.size())
                        .map(KeyCount::count)
                        .toList());
        assertThat(keys)
                .doesNotHaveDuplicates()
                .allMatch(entry ->
                        counts.get(entry.key()) == entry.count() && entry.count() >= largest.maxOmittedCount());
        assertThat(largest.maxOmittedCount())
                .isGreaterThanOrEqualTo(
                        keys.size() < expected.size()
                                ? expected.get(keys.size()).count()
                                : threshold);
        if (largest.tiesInKeyOrder()) {
            assertThat(keys).isEqualTo(expected.subList(0, keys.size()));
        }
    }
}
