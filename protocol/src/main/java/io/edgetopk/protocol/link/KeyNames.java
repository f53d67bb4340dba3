package io.edgetopk.protocol.link;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.KeyListCodec;
import io.edgetopk.protocol.codec.LocatorListCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One end's memory of the keys that a session has carried, for all rankings and both directions. A key's bytes cross
 * the link once, and after that its number does. A number is exact: one that the receiver lacks ends the session.
 *
 * <p>Only the frames of one direction and one {@link Lane} are in order, so each of those four has its own table.
 * Locators are not remembered: a number would save little, and would displace a name.
 */
public final class KeyNames {
    /** A table gains one window in this time. A frame that is longer in transit can refer to a dropped key, which ends the session. */
    private static final long PERIOD_MS = 10_000;

    /** Longer keys are not remembered, which bounds a session's memory. */
    private static final int MAX_KEY_LENGTH = 256;

    /** For estimates: what a number and a locator take. */
    private static final int NUMBER_BYTES = 2;

    private static final double LOCATOR_BYTES = 3.5;

    /** A frame with so many bytes of new names has as much weight in {@link #compressionRatio} as all earlier ones. */
    private static final int RATIO_SMOOTHING_BYTES = 1024;

    /** The typical width of the difference between two numbers. */
    private static final int NUMBER_ORDER = 7;

    /** The bits of a table's index. The peer's index of the same table differs in the first. */
    private static final int RECEIVED = 2;

    private static final int BULK = 1;
    private static final int TABLE_BITS = 2;
    private static final int TABLE_MASK = (1 << TABLE_BITS) - 1;
    private static final long NO_REFERENCE = -1;

    private static final class DeferredKeys {
        final Header header;
        final int keyCount;

        @Nullable
        List<Key> keys;

        DeferredKeys(Header header) {
            this.header = header;
            keyCount = header.references().size();
        }
    }

    /**
     * The locators of a frame, and the numbers of its names. {@code reader} is at its new names.
     *
     * @param locatorIndexes the positions of {@code locators} among all keys
     * @param foreignKeys those in other tables than the frame's own, by reference
     */
    private record Header(
            BitReader reader,
            List<Key> locators,
            BitSet locatorIndexes,
            LongArrayList references,
            Map<Long, Key> foreignKeys) {}

    private final Queue<DeferredKeys> deferredKeys = new ArrayDeque<>();
    private long deferredKeyCount;

    private final List<NameTable> tables =
            Stream.generate(NameTable::new).limit(1 << TABLE_BITS).toList();

    /** The number and table of each key that is in a window. */
    private final Object2LongOpenHashMap<Key> references = new Object2LongOpenHashMap<>();

    private final UnaryOperator<Key> interner;
    private final int[] addedCounts = new int[BULK + 1];
    private long periodEndMs = Long.MIN_VALUE;

    /** What this end's new names take relative to their length. It starts at that of hexadecimal digits. */
    private double compressionRatio = 0.5;

    /** {@code interner} returns the instance to keep of each received key. */
    public KeyNames(UnaryOperator<Key> interner) {
        this.interner = interner;
        references.defaultReturnValue(NO_REFERENCE);
    }

    /** Returns about how many bytes {@code keys} would take in a routine frame. See {@link #encodeKeys}. */
    public int estimateByteCount(List<Key> keys, boolean hasAllBulkArrived) {
        return (int) keys.stream()
                .distinct()
                .mapToDouble(key -> key.isLocator()
                        ? LOCATOR_BYTES
                        : NUMBER_BYTES
                                + (findReference(key, hasAllBulkArrived) == NO_REFERENCE
                                        ? compressionRatio * key.getLength()
                                        : 0))
                .sum();
    }

    /**
     * Encodes the keys of the next frame of {@code lane}. No key takes no bytes.
     *
     * @param hasAllBulkArrived false if a routine frame could overtake a bulk frame, so that it must not refer to one
     */
    public byte[] encodeKeys(List<Key> keys, Lane lane, boolean hasAllBulkArrived, long nowMs) {
        if (keys.isEmpty()) {
            return new byte[0];
        } else if (nowMs >= periodEndMs) {
            periodEndMs = nowMs + PERIOD_MS;
            Arrays.fill(addedCounts, 0);
        }
        int tableIndex = lane == Lane.BULK ? BULK : 0;
        List<Key> context = tables.get(tableIndex).getLatestKeys();
        List<Key> newKeys = new ArrayList<>();
        long[] previousNumbers = new long[tables.size()];
        BitWriter writer = new BitWriter();
        List<Key> names = keys.stream().filter(key -> !key.isLocator()).toList();
        writer.writeUnsigned(names.size());
        writer.writeUnsigned((long) keys.size() - names.size());
        if (!names.isEmpty() && names.size() < keys.size()) {
            keys.forEach(key -> writer.writeBoolean(key.isLocator()));
        }
        LocatorListCodec.writeLocators(
                writer, keys.stream().filter(Key::isLocator).toList());
        int rememberedCount = 0;
        for (Key key : names) {
            long reference = findReference(key, lane == Lane.BULK || hasAllBulkArrived);
            writer.writeBoolean(reference != NO_REFERENCE);
            if (reference != NO_REFERENCE) {
                int index = (int) reference & TABLE_MASK;
                writer.writeBits(index, TABLE_BITS);
                writer.writeSigned((reference >> TABLE_BITS) - previousNumbers[index], NUMBER_ORDER);
                previousNumbers[index] = reference >> TABLE_BITS;
            } else {
                newKeys.add(key);
                if (addedCounts[tableIndex] < NameTable.WINDOW_SIZE) {
                    addedCounts[tableIndex]++;
                    rememberedCount++;
                    rememberKey(tableIndex, key);
                }
            }
        }
        if (!newKeys.isEmpty()) {
            writer.writeUnsigned(newKeys.size() - rememberedCount);
            byte[] code = KeyListCodec.encodeKeys(newKeys, context, tables.get(tableIndex).model);
            writer.writeTrailingBytes(code);
            long length = newKeys.stream().mapToLong(Key::getLength).sum();
            compressionRatio = (RATIO_SMOOTHING_BYTES * compressionRatio + code.length)
                    / (double) (RATIO_SMOOTHING_BYTES + length);
        }
        return writer.toByteArray();
    }

    /**
     * Returns what decodes the keys of the next bulk frame when they are needed. It must run before that frame is
     * acknowledged, because routine frames may then refer to its keys.
     */
    public Supplier<List<Key>> deferBulkKeys(byte[] bytes) {
        DeferredKeys deferred = new DeferredKeys(readHeader(bytes, Lane.BULK));
        deferredKeys.add(deferred);
        deferredKeyCount += deferred.keyCount;
        return () -> {
            while (deferred.keys == null) {
                DeferredKeys oldest = deferredKeys.remove();
                deferredKeyCount -= oldest.keyCount;
                oldest.keys = readKeys(oldest.header, Lane.BULK);
            }
            return deferred.keys;
        };
    }

    /** Decodes the keys of the next frame that has arrived in {@code lane}. */
    public List<Key> decodeKeys(byte[] bytes, Lane lane) {
        return readKeys(readHeader(bytes, lane), lane);
    }

    /** Looks up the keys of other tables at once, because those advance while a bulk frame waits. */
    private Header readHeader(byte[] bytes, Lane lane) {
        BitReader reader = new BitReader(bytes);
        Map<Long, Key> foreignKeys = new HashMap<>();
        long[] previousNumbers = new long[tables.size()];
        LongArrayList received = new LongArrayList();
        int nameCount = bytes.length == 0 ? 0 : reader.readInt("name count", 0, Byte.SIZE * bytes.length);
        int locatorCount = bytes.length == 0 ? 0 : reader.readInt("locator count", 0, bytes.length);
        BitSet locatorIndexes = new BitSet();
        for (int index = 0; locatorCount > 0 && index < nameCount + locatorCount; index++) {
            locatorIndexes.set(index, nameCount == 0 || reader.readBoolean());
        }
        checkRange("locator count", locatorIndexes.cardinality(), locatorCount, locatorCount);
        List<Key> locators = LocatorListCodec.readLocators(reader, locatorCount);
        for (int remaining = nameCount; remaining > 0; remaining--) {
            if (reader.readBoolean()) {
                int index = (int) reader.readBits(TABLE_BITS) ^ RECEIVED;
                previousNumbers[index] += reader.readSigned(NUMBER_ORDER);
                received.add(
                        checkRange("key number", previousNumbers[index], 0, Long.MAX_VALUE >> TABLE_BITS) << TABLE_BITS
                                | index);
                if (index != getReceivedTableIndex(lane)) {
                    foreignKeys.put(
                            received.getLong(received.size() - 1),
                            tables.get(index).getKey(previousNumbers[index]));
                }
            } else {
                received.add(NO_REFERENCE);
            }
        }
        return new Header(reader, locators, locatorIndexes, received, foreignKeys);
    }

    private static int getReceivedTableIndex(Lane lane) {
        return RECEIVED | (lane == Lane.BULK ? BULK : 0);
    }

    private List<Key> readKeys(Header header, Lane lane) {
        BitReader reader = header.reader();
        LongArrayList received = header.references();
        int newCount = (int) received.longStream()
                .filter(reference -> reference == NO_REFERENCE)
                .count();
        int tableIndex = getReceivedTableIndex(lane);
        int rememberedCount = newCount == 0 ? 0 : newCount - reader.readInt("unremembered key count", 0, newCount);
        Iterator<Key> newKeys = (newCount == 0
                        ? List.<Key>of()
                        : KeyListCodec.decodeKeys(
                                reader.readTrailingBytes(),
                                newCount,
                                tables.get(tableIndex).getLatestKeys(),
                                tables.get(tableIndex).model))
                .iterator();
        List<Key> keys = new ArrayList<>();
        for (long reference : received) {
            Key key = reference == NO_REFERENCE
                    ? interner.apply(newKeys.next())
                    : Objects.requireNonNullElseGet(
                            header.foreignKeys().get(reference),
                            () -> tables.get(tableIndex).getKey(reference >> TABLE_BITS));
            if (reference == NO_REFERENCE && rememberedCount-- > 0) {
                rememberKey(tableIndex, key);
            }
            keys.add(key);
        }
        return insertLocators(keys, header);
    }

    private static List<Key> insertLocators(List<Key> names, Header header) {
        Iterator<Key> remainingNames = names.iterator();
        Iterator<Key> remainingLocators = header.locators().iterator();
        List<Key> keys = new ArrayList<>(names.size() + header.locators().size());
        while (remainingNames.hasNext() || remainingLocators.hasNext()) {
            keys.add((header.locatorIndexes().get(keys.size()) ? remainingLocators : remainingNames).next());
        }
        return keys;
    }

    private long findReference(Key key, boolean mayFollowBulk) {
        long reference = references.getLong(key);
        long tableIndex = reference & TABLE_MASK;
        // The peer's table is ahead by the deferred keys, so it may have dropped the oldest ones of this one.
        boolean mayBeDropped = tableIndex == (RECEIVED | BULK)
                && (reference >> TABLE_BITS)
                        < tables.get(RECEIVED | BULK).getKeyCount() + deferredKeyCount - NameTable.WINDOW_SIZE;
        return (tableIndex == BULK && !mayFollowBulk) || mayBeDropped ? NO_REFERENCE : reference;
    }

    private void rememberKey(int tableIndex, Key key) {
        if (key.getLength() <= MAX_KEY_LENGTH) {
            NameTable table = tables.get(tableIndex);
            long reference = table.getKeyCount() << TABLE_BITS | tableIndex;
            Key leaving = table.addKey(key);
            references.put(key, reference);
            if (leaving != null) {
                references.remove(leaving, reference - ((long) NameTable.WINDOW_SIZE << TABLE_BITS));
            }
        }
    }
}
