package io.edgetopk.site.storage;

import io.edgetopk.protocol.site.Registration;
import io.edgetopk.site.storage.disk.CorruptDataException;
import java.io.IOException;
import java.util.Arrays;

/**
 * The records in a log frame, and their effect on the state. Ingest, recovery and mirrors all apply records here.
 *
 * <p>A key's bytes are logged once, in a {@code KEYS} record. Events refer to keys by id, in 1 to 4 bytes.
 */
final class LogRecords {
    private static final int KEYS = 1;
    private static final int EVENTS = 2;
    private static final int PRODUCER_BATCH = 3;
    private static final int SOURCE_RANGES = 4;
    private static final int INCARNATION = 5;
    private static final int REGISTRATION = 6;
    /** Alone in its frame, because the snapshot that follows starts at the frame's end. */
    private static final int SPILL = 7;

    private static final int ID_CHUNK_LENGTH = 1024;

    private final StoreState state;
    private final int[] ids = new int[ID_CHUNK_LENGTH];

    LogRecords(StoreState state) {
        this.state = state;
    }

    /** Defines the next ids as the keys of {@code keys}. */
    static void writeKeys(ByteWriter output, KeyArena.Cursor keys) {
        if (keys.getRemainingCount() > 0) {
            output.writeVarint(KEYS);
            output.writeVarint(keys.getRemainingCount());
            while (keys.getRemainingCount() > 0) {
                keys.writeNextKey(output);
            }
        }
    }

    /** Returns an upper bound on the capacity that {@link #writeKeys} needs. A key's length takes at most 2 bytes. */
    static long getMaxKeysBytes(int keyCount, long keyBytes) {
        return 3 * ByteWriter.MAX_VARINT_BYTES + 2L * keyCount + keyBytes;
    }

    /** Writes events whose key ids are all below {@code keyCount}. */
    static void writeEvents(ByteWriter output, int[] keyIds, int eventCount, int keyCount) {
        int width = (Integer.SIZE - Integer.numberOfLeadingZeros(keyCount | 1) + Byte.SIZE - 1) / Byte.SIZE;
        output.writeVarint(EVENTS);
        output.writeVarint(eventCount);
        output.writeVarint(width);
        output.writePackedInts(keyIds, eventCount, width);
    }

    /** Marks the last {@code eventCount} events as the producer's next batch. */
    static void writeProducerBatch(ByteWriter output, Sender producer, long fingerprint, int eventCount) {
        output.writeVarint(PRODUCER_BATCH);
        output.writeByteArray(producer.toBytes());
        output.writeLong(fingerprint);
        output.writeVarint(eventCount);
    }

    static void writeSourceRanges(ByteWriter output, Sender source, long[] ranges) {
        output.writeVarint(SOURCE_RANGES);
        output.writeByteArray(source.toBytes());
        output.writeVarintArray(ranges);
    }

    static void writeIncarnation(ByteWriter output, History.Incarnation incarnation) {
        output.writeVarint(INCARNATION);
        incarnation.writeTo(output);
    }

    static void writeRegistration(ByteWriter output, Registration registration) {
        output.writeVarint(REGISTRATION);
        History.writeRegistration(output, registration);
    }

    static void writeSpill(ByteWriter output, int[] retainedIds) {
        output.writeVarint(SPILL);
        output.writeVarintArray(Arrays.stream(retainedIds).asLongStream().toArray());
    }

    /** Returns true if the unread part of a frame is a spill. */
    static boolean isSpill(ByteReader records) {
        return records.hasRemaining() && records.getBytes()[records.skip(0)] == SPILL;
    }

    void applyRecords(ByteReader records) throws IOException {
        while (records.hasRemaining()) {
            int type = records.readVarintAsInt();
            switch (type) {
                case KEYS -> state.getCounts().getTable().readKeys(records, records.readVarintAsInt());
                case EVENTS -> applyEvents(records);
                case PRODUCER_BATCH -> applyProducerBatch(records);
                case SOURCE_RANGES -> applySourceRanges(records);
                case INCARNATION -> state.getHistory().addIncarnation(History.Incarnation.readFrom(records));
                case REGISTRATION -> state.getHistory().readRegistration(records);
                case SPILL ->
                    state.getCounts()
                            .spill(Arrays.stream(records.readVarintArray())
                                    .mapToInt(Math::toIntExact)
                                    .toArray());
                default -> throw new CorruptDataException("the log has a record of unknown type=" + type);
            }
        }
    }

    private void applyEvents(ByteReader input) {
        int eventCount = input.readVarintAsInt();
        int width = input.readVarintAsInt();
        CountArray counts = state.getCounts().getTable().getCounts();
        for (int done = 0; done < eventCount; done += ids.length) {
            int count = Math.min(ids.length, eventCount - done);
            input.readPackedInts(ids, count, width);
            counts.incrementUnsealed(ids, count);
        }
        state.advanceWatermark(eventCount);
    }

    private void applyProducerBatch(ByteReader input) throws IOException {
        Sender producer = Sender.fromBytes(input.readByteArray());
        long fingerprint = input.readLong();
        long first = state.getWatermark() - input.readVarint() + 1;
        SenderTable senders = state.getSenders();
        senders.putState(
                producer, ProducerState.addBatch(senders.getState(producer), fingerprint, first, state.getWatermark()));
    }

    private void applySourceRanges(ByteReader input) throws IOException {
        Sender source = Sender.fromBytes(input.readByteArray());
        SenderTable senders = state.getSenders();
        senders.putState(source, OffsetRanges.addRanges(senders.getState(source), input.readVarintArray()));
    }
}
