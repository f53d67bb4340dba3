package io.edgetopk.protocol.codec;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import java.util.ArrayList;
import java.util.List;

/**
 * Codes a list of locators as ascending runs, each with its gaps in a Rice code. A run of n takes about 33.6 - log2(n) bits
 * for each locator, so a sender sorts them wherever their order is free.
 */
public final class LocatorListCodec {
    private static final long MAX_VALUE = 0xFFFF_FFFFL;

    private LocatorListCodec() {}

    /** Writes {@code locators} without their number. */
    public static void writeLocators(BitWriter writer, List<Key> locators) {
        for (int start = 0, end; start < locators.size(); start = end) {
            end = start + 1;
            while (end < locators.size() && locators.get(end - 1).compareTo(locators.get(end)) <= 0) {
                end++;
            }
            writer.writeUnsigned(end - start - 1L);
            int width = getRemainderWidth(end - start);
            long previous = 0;
            for (Key locator : locators.subList(start, end)) {
                long gap = Integer.toUnsignedLong(locator.getLocatorValue()) - previous;
                for (long quotient = gap >> width; quotient > 0; quotient--) {
                    writer.writeBoolean(/* value= */ false);
                }
                writer.writeBoolean(/* value= */ true);
                writer.writeBits(gap, width);
                previous += gap;
            }
        }
    }

    public static List<Key> readLocators(BitReader reader, int locatorCount) {
        List<Key> locators = new ArrayList<>();
        while (locators.size() < locatorCount) {
            int runLength = 1 + reader.readInt("run length", 0, locatorCount - locators.size() - 1);
            int width = getRemainderWidth(runLength);
            long value = 0;
            for (int index = 0; index < runLength; index++) {
                while (!reader.readBoolean()) {
                    value = checkRange("locator", value + (1L << width), 0, MAX_VALUE);
                }
                value = checkRange("locator", value + reader.readBits(width), 0, MAX_VALUE);
                locators.add(Key.ofLocator((int) value));
            }
        }
        return locators;
    }

    /** Returns the logarithm of the mean gap, rounded down. */
    private static int getRemainderWidth(int runLength) {
        return Integer.numberOfLeadingZeros(runLength);
    }
}
