package io.edgetopk.simulator.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.protocol.Key;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.simulator.check.ClockHistory;
import io.edgetopk.simulator.check.Event;
import io.edgetopk.simulator.check.ExpectedLog;
import io.edgetopk.simulator.check.PromiseViolation;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.retained.FieldBuffer;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The only client of one site. It pipelines a few batches and resends each until it is acknowledged, so the position of
 * every batch is known in advance, and a lost or repeated batch shows in the next acknowledgement.
 */
final class SimulatedProducer {
    private static final int MAX_PENDING_BATCHES = 3;

    /** A batch with its producer sequence, and the site's time, which is not before that of any of its events. */
    record Request(String producerId, long sequence, ExpectedLog.Batch batch, long timeMs, boolean hasWrongTime) {}

    private final ExpectedLog expectedLog;
    private final List<Key> keys;
    private final List<Request> pending = new ArrayList<>();
    private int instanceNumber;
    private long lastSequence;

    SimulatedProducer(ExpectedLog expectedLog, List<Key> keys) {
        this.expectedLog = expectedLog;
        this.keys = keys;
    }

    /** Adds a batch of at least {@code minSize} events, unless the pipeline is full. */
    void addBatch(int minSize, Supplier<Event> eventSupplier, long timeMs, long timeErrorMs) {
        if (pending.size() < MAX_PENDING_BATCHES) {
            List<Event> events = Stream.generate(eventSupplier)
                    .limit(expectedLog.findUnusedSize(minSize))
                    .toList();
            ExpectedLog.Batch batch = expectedLog.addBatch(events, timeMs);
            boolean isTimeWrong = ClockHistory.isMistimed(timeErrorMs);
            if (isTimeWrong) {
                expectedLog.recordTimeError(batch, timeErrorMs);
            }
            pending.add(new Request("producer-" + instanceNumber, ++lastSequence, batch, timeMs, isTimeWrong));
        }
    }

    /** Abandons the pending batches and takes a new producer id, because the site's log was replaced. */
    void restart() {
        pending.clear();
        instanceNumber++;
        lastSequence = 0;
    }

    /**
     * Abandons the batches after {@code watermark}, which were deferred, refused or lost in a restart, if a wrong clock gave
     * them their time. A real site takes the time at each append, which the expected log cannot follow.
     */
    void abandonMistimedBatches(long watermark) {
        boolean hasMistimedBatch = pending.stream()
                .filter(request -> request.batch().getWatermark() > watermark)
                .anyMatch(Request::hasWrongTime);
        if (hasMistimedBatch) {
            expectedLog.discardBatchesAfter(watermark);
            restart();
        }
    }

    List<Request> getPendingRequests() {
        return List.copyOf(pending);
    }

    EventBatch encode(Request request, boolean hasWeightedRanking) {
        var events = new EventBatch();
        var body = new ByteArrayOutputStream();
        List<Event> records = request.batch().getEvents();
        int[] keyIds = records.stream().mapToInt(Event::keyId).toArray();
        Arrays.stream(keyIds).forEach(keyId -> body.writeBytes(keys.get(keyId).toByteArray()));
        events.reset(body.toByteArray());
        int offset = 0;
        for (int keyId : keyIds) {
            events.addKey(offset, keys.get(keyId).getLength());
            offset += keys.get(keyId).getLength();
        }
        if (hasWeightedRanking) {
            events.addProjection(
                    Event.WEIGHTED,
                    events.getKeys(),
                    records.stream().mapToLong(Event::weight).toArray());
        }
        events.setEventTimes(records.stream().mapToLong(Event::timeMs).toArray());
        events.setTimeMs(request.timeMs());
        events.setProducer(request.producerId(), request.sequence(), Arrays.hashCode(keyIds));
        return events;
    }

    /** Returns the fields from which {@link Event#WEIGHTED} takes each event's weight. */
    FieldBuffer encodeFields(Request request) {
        var record = new ParsedRecord(QueryPhases.FIELDS);
        var fields = new FieldBuffer(QueryPhases.FIELDS, record, 0);
        for (Event event : request.batch().getEvents()) {
            List<byte[]> values = List.of(
                    keys.get(event.keyId()).toByteArray(),
                    (event.weight() == EventBatch.FILTERED ? "404" : "200").getBytes(UTF_8),
                    Long.toString(Math.abs(event.weight())).getBytes(UTF_8));
            record.clear(/* isAsciiLine= */ false);
            for (int index = 0; index < values.size() - (event.weight() == EventBatch.SKIPPED ? 1 : 0); index++) {
                record.setField(index, values.get(index), 0, values.get(index).length);
            }
            fields.addRecord();
        }
        return fields;
    }

    /**
     * Checks the results of one commit, in the order of {@code requests}.
     *
     * @param delivered false if the responses are lost, so that the producer sends the same requests again
     */
    void handleResults(List<Request> requests, List<AppendResult> results, boolean delivered, long nowUs) {
        boolean afterRefusal = false;
        for (int i = 0; i < requests.size(); i++) {
            ExpectedLog.Batch batch = requests.get(i).batch();
            AppendResult result = results.get(i);
            if (result instanceof AppendResult.Saved saved
                    && saved.first() == batch.getFirst()
                    && saved.watermark() == batch.getWatermark()) {
                expectedLog.recordAcknowledgement(batch, nowUs);
                if (delivered && !afterRefusal) {
                    pending.remove(requests.get(i));
                }
            } else if (result instanceof AppendResult.Refused refused && isExpected(refused.reason(), afterRefusal)) {
                afterRefusal = true;
            } else {
                throw new PromiseViolation("P1: sequence=" + requests.get(i).sequence() + " has result=" + result
                        + ", expected positions " + batch.getFirst() + ".." + batch.getWatermark());
            }
        }
    }

    private static boolean isExpected(AppendResult.Reason reason, boolean afterRefusal) {
        return reason == AppendResult.Reason.DISK_FULL
                || reason == AppendResult.Reason.OVERLOADED
                || (reason == AppendResult.Reason.SEQUENCE_GAP && afterRefusal);
    }
}
