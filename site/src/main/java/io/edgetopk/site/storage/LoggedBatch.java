package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.site.storage.count.WindowDamage;
import io.edgetopk.site.storage.dedup.Sender;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.Sections;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the {@link LogRecords} of one request state, read back without applying them. */
final class LoggedBatch {
    /** {@code bounds} has the start and the end of each range. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Ranges(Sender sender, long[] bounds) {}

    record Producer(Sender sender, long fingerprint, long timeMs) {}

    /** Those of sources, of the batch's origin if it is from a fork, or of a gap refusal, which is a batch without records. */
    final List<Ranges> ranges = new ArrayList<>();

    /** By ranking number. */
    final Map<Integer, EventCounts> eventCounts = new HashMap<>();

    /** By ranking number, pane and key id. */
    final Map<Integer, Map<Long, Int2LongMap>> weights = new HashMap<>();

    int recordCount;

    @Nullable
    Producer producer;

    /** Reads frames. Reusable. */
    static final class Parser {
        private final RankingEventsReader events = new RankingEventsReader();
        private final int[] ids = new int[LogRecords.MAX_ID_COUNT];
        private int idCount;

        /** Returns nothing if no earlier frame can be decoded: this one changes the key ids, or has a format before version 3. */
        Optional<List<LoggedBatch>> parseFrame(ByteReader input, boolean readsWeights) {
            List<LoggedBatch> batches = new ArrayList<>();
            var next = new LoggedBatch();
            while (input.hasRemaining()) {
                switch (input.readVarintAsInt()) {
                    case LogRecords.KEYS -> {
                        input.readVarint();
                        Sections.readSection(input);
                    }
                    case LogRecords.SOURCE_RANGES -> {
                        var ranges = new Ranges(Sender.fromBytes(input.readByteArray()), input.readVarintArray());
                        next.ranges.add(ranges);
                        if (ranges.sender().isGapRefusals()) {
                            batches.add(next);
                            next = new LoggedBatch();
                        }
                    }
                    case LogRecords.WATERMARK_INCREMENT -> {
                        next.recordCount = input.readVarintAsInt();
                        batches.add(next);
                        next = new LoggedBatch();
                    }
                    case LogRecords.KEY_IDS -> {
                        idCount = input.readVarintAsInt();
                        input.readPackedInts(ids, idCount, input.readVarintAsInt());
                    }
                    case LogRecords.RANKING_EVENTS -> readEvents(input, batches.get(batches.size() - 1), readsWeights);
                    case LogRecords.PRODUCER_BATCH -> {
                        Sender sender = Sender.fromBytes(input.readByteArray());
                        long fingerprint = input.readLong();
                        if (input.readVarint() == 0) {
                            batches.add(new LoggedBatch());
                        }
                        batches.get(batches.size() - 1).producer =
                                new Producer(sender, fingerprint, input.readVarint());
                    }
                    case LogRecords.BATCH_TIMES -> BatchTimes.readFrom(input);
                    case LogRecords.RANKING_STOP -> input.readVarint();
                    case LogRecords.PANE_CLOSE -> {
                        input.readVarint();
                        input.readVarint();
                    }
                    case LogRecords.WINDOW_DAMAGE -> {
                        input.readVarint();
                        WindowDamage.readFrom(input);
                    }
                    case LogRecords.INCARNATION,
                            LogRecords.FORMAT_VERSION,
                            LogRecords.REGISTRATION,
                            LogRecords.WINDOW_START,
                            LogRecords.MERGE_STEP ->
                        input.skip(input.getRemainingBytes()); // No batch shares their frame.
                    default -> {
                        return Optional.empty();
                    }
                }
            }
            return Optional.of(batches);
        }

        private void readEvents(ByteReader input, LoggedBatch batch, boolean readsWeights) {
            int[] numbers = new int[input.readVarintAsInt()];
            Arrays.setAll(numbers, unused -> input.readVarintAsInt());
            var counts = new EventCounts(input.readVarint(), input.readVarint(), input.readVarint());
            events.readEvents(input, ids, idCount);
            events.readTargets(input, numbers.length);
            for (int index = 0; readsWeights && index < numbers.length; index++) {
                batch.eventCounts.merge(numbers[index], counts, EventCounts::add);
                Map<Long, Int2LongMap> weightsByPane =
                        batch.weights.computeIfAbsent(numbers[index], unused -> new TreeMap<>());
                events.sumWeights(
                        index, pane -> weightsByPane.computeIfAbsent(pane, unused -> new Int2LongOpenHashMap()));
            }
        }
    }
}
