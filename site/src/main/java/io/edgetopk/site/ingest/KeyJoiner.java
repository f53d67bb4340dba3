package io.edgetopk.site.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.protocol.ranking.KeyFields;
import io.edgetopk.records.KeyValidator;
import io.edgetopk.records.ParsedRecord;
import io.netty.util.NetUtil;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** Forms the key of the current record, for rankings, queries and backfills. Not thread-safe. */
public final class KeyJoiner {
    public static final int NO_KEY = -1;

    private static final int IPV4_OFFSET_BITS = 96;
    private static final int MAX_NETWORK_LENGTH = "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff/128".length();

    private final ParsedRecord record;
    private final int[] indexes;
    private final byte[] separator;
    private final KeyFields.Network[] networks;
    private final AddressReader address = new AddressReader();
    private final byte[] networkBytes;

    /** The record itself or, with networks, a copy of its key fields in which those are replaced. */
    private final ParsedRecord parts;

    private final int[] partIndexes;

    /** {@code record} must have been created with all of the key's fields. */
    public KeyJoiner(KeyFields key, ParsedRecord record) {
        this.record = record;
        indexes = key.names().stream().mapToInt(record::findIndex).toArray();
        separator = key.separator().getBytes(UTF_8);
        networks = key.networks().toArray(KeyFields.Network[]::new);
        networkBytes = new byte[MAX_NETWORK_LENGTH * networks.length];
        partIndexes = networks.length == 0
                ? indexes
                : IntStream.range(0, indexes.length).toArray();
        parts = networks.length == 0
                ? record
                : new ParsedRecord(
                        IntStream.of(partIndexes).mapToObj(Integer::toString).toList());
    }

    /** Returns the length of the key, or {@link #NO_KEY} if a field is missing or not an address, or no key can have that length. */
    public int prepareKey() {
        int length = networks.length == 0 || tryReplaceAddresses()
                ? parts.getJoinedLength(partIndexes, separator.length)
                : NO_KEY;
        return length > 0 && length <= KeyValidator.MAX_KEY_LENGTH ? length : NO_KEY;
    }

    /** Writes the prepared key, which has {@code length} bytes. Returns false if it is not a valid key. */
    public boolean tryCopyKey(byte[] target, int offset, int length) {
        parts.copyJoined(partIndexes, separator, target, offset);
        return record.validateKey(target, offset, offset + length) == null;
    }

    private boolean tryReplaceAddresses() {
        for (int part = 0; part < indexes.length; part++) {
            if (!record.has(indexes[part])) {
                return false;
            }
            parts.setField(
                    part, record.getBytes(indexes[part]), record.getStart(indexes[part]), record.getEnd(indexes[part]));
        }
        int end = 0;
        for (KeyFields.Network network : networks) {
            int index = indexes[network.index()];
            if (!address.tryRead(record.getBytes(index), record.getStart(index), record.getEnd(index))) {
                return false;
            }
            int start = end;
            end = address.isIpv4() ? writeIpv4(start, network.ipv4Bits()) : writeIpv6(start, network.ipv6Bits());
            parts.setField(network.index(), networkBytes, start, end);
        }
        return true;
    }

    private int writeIpv4(int start, int bitCount) {
        address.keepPrefix(IPV4_OFFSET_BITS + bitCount);
        int end = start;
        for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            end = writeDecimal(end, (int) (address.getLow() >>> shift) & 0xFF);
            networkBytes[end++] = (byte) (shift == 0 ? '/' : '.');
        }
        return writeDecimal(end, bitCount);
    }

    /** The text is the canonical one of RFC 5952. */
    private int writeIpv6(int start, int bitCount) {
        address.keepPrefix(bitCount);
        byte[] bits = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(address.getHigh())
                .putLong(address.getLow())
                .array();
        byte[] text = NetUtil.bytesToIpAddress(bits).getBytes(US_ASCII);
        System.arraycopy(text, 0, networkBytes, start, text.length);
        networkBytes[start + text.length] = '/';
        return writeDecimal(start + text.length + 1, bitCount);
    }

    /** {@code value} is below 1,000. */
    private int writeDecimal(int start, int value) {
        int end = start;
        if (value >= 100) {
            networkBytes[end++] = (byte) ('0' + value / 100);
        }
        if (value >= 10) {
            networkBytes[end++] = (byte) ('0' + value / 10 % 10);
        }
        networkBytes[end++] = (byte) ('0' + value % 10);
        return end;
    }
}
