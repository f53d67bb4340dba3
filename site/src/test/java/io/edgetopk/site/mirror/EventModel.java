package io.edgetopk.site.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreFixture;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Producers that resend each batch until it is acknowledged, and the plain list of events that results. */
final class EventModel {
    static final String SAFETY = "safety violation";

    private static final int PRODUCER_COUNT = 3;
    private static final int KEY_COUNT = 150;
    private static final int MAX_CUT_KEYS = 10_000;

    private record Request(int producer, long sequence, List<String> keys) {}

    private record SealedCut(long watermark, Map<Key, Long> counts) {}

    private final RandomGenerator random;

    /** Makes the backlog of a mirror large enough to be saved as one segment. */
    private final boolean hasLongKeys;

    private final Request[] latestRequests = new Request[PRODUCER_COUNT];
    private final Map<Request, Long> firstPositions = new HashMap<>();
    private final Map<Long, Request> requestsByPosition = new TreeMap<>();
    private final List<SealedCut> uncheckedCuts = new ArrayList<>();

    EventModel(RandomGenerator random) {
        this.random = random;
        hasLongKeys = random.nextInt(4) == 0;
    }

    /** Appends a producer's unacknowledged batch, its next one, or a repeat of its acknowledged one. */
    void appendRandomBatch(SiteStore store) {
        int producer = random.nextInt(PRODUCER_COUNT);
        Request latest = latestRequests[producer];
        if (latest == null || (firstPositions.containsKey(latest) && random.nextInt(8) > 0)) {
            latestRequests[producer] = new Request(producer, latest == null ? 1 : latest.sequence() + 1, drawKeys());
        }
        appendRequest(store, latestRequests[producer]);
    }

    void appendLatestBatches(SiteStore store) {
        for (Request request : latestRequests) {
            if (request != null) {
                appendRequest(store, request);
            }
        }
    }

    void recordCut(Cut cut) {
        Map<Key, Long> counts = new HashMap<>();
        for (KeyCount entry : cut.findLargest(0, MAX_CUT_KEYS, Long.MAX_VALUE).keys()) {
            counts.put(entry.key(), entry.count());
        }
        uncheckedCuts.add(new SealedCut(cut.getWatermark(), counts));
    }

    /** Checks that {@code store} has exactly the acknowledged batches, and that every cut was a prefix of them. */
    void checkStore(SiteStore store) {
        List<String> events = new ArrayList<>();
        requestsByPosition.forEach((first, request) -> {
            assertThat(first).as(SAFETY + ": a gap or overlap between batches").isEqualTo(events.size() + 1);
            events.addAll(request.keys());
        });
        assertThat(store.getWatermark()).as(SAFETY + ": the watermark").isEqualTo(events.size());
        recordCut(store.sealCut());
        for (SealedCut cut : uncheckedCuts) {
            assertThat(cut.watermark()).as(SAFETY + ": a cut's watermark").isLessThanOrEqualTo(events.size());
            Map<Key, Long> expected = new HashMap<>();
            events.subList(0, (int) cut.watermark()).forEach(key -> expected.merge(Key.of(key), 1L, Long::sum));
            assertThat(cut.counts().equals(expected))
                    .as(SAFETY + ": the counts at watermark=%d", cut.watermark())
                    .isTrue();
        }
        uncheckedCuts.clear();
    }

    private void appendRequest(SiteStore store, Request request) {
        EventBatch batch = StoreFixture.createBatch(request.keys());
        batch.setProducer(
                "p" + request.producer(), request.sequence(), request.keys().hashCode());
        store.append(batch, result -> handleResult(request, result));
    }

    private void handleResult(Request request, AppendResult result) {
        if (result instanceof AppendResult.Saved saved) {
            assertThat(firstPositions.computeIfAbsent(request, unused -> saved.first()))
                    .as(SAFETY + ": the position of a repeated batch")
                    .isEqualTo(saved.first());
            assertThat(requestsByPosition
                            .computeIfAbsent(saved.first(), unused -> request)
                            .equals(request))
                    .as(SAFETY + ": two batches at position=%d", saved.first())
                    .isTrue();
        } else {
            assertThat(((AppendResult.Refused) result).reason())
                    .as(SAFETY + ": a refusal")
                    .isIn(AppendResult.Reason.DISK_FULL, AppendResult.Reason.OVERLOADED);
        }
    }

    /** A rare batch has new keys that exceed one message. */
    private List<String> drawKeys() {
        if (random.nextInt(1000) == 0) {
            return StoreFixture.createRandomKeys(random.nextLong(), 54, 8000);
        }
        if (hasLongKeys && random.nextBoolean()) {
            return StoreFixture.createRandomKeys(random.nextLong(), 1, 8000);
        }
        return IntStream.rangeClosed(0, random.nextInt(20))
                .mapToObj(index -> "key" + random.nextInt(1 + random.nextInt(KEY_COUNT)))
                .toList();
    }
}
