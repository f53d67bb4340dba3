package io.edgetopk.site.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.util.NetUtil;
import java.nio.ByteBuffer;

/** Parses IP addresses as 128 bits, in which IPv4 has its mapped form {@code ::ffff:192.0.2.1}. Reusable, and not thread-safe. */
final class AddressReader {
    /** The low half of the mapped form of 0.0.0.0. */
    static final long IPV4_BASE = 0xFFFFL << Integer.SIZE;

    /** An address in brackets with a short zone. No longer text is copied. */
    private static final int MAX_LENGTH = 64;

    private long high;
    private long low;

    long getHigh() {
        return high;
    }

    long getLow() {
        return low;
    }

    boolean isIpv4() {
        return high == 0 && (low >>> Integer.SIZE) == (IPV4_BASE >>> Integer.SIZE);
    }

    /** Returns false unless {@code bytes[start..end)} is an address. */
    boolean tryRead(byte[] bytes, int start, int end) {
        return end - start <= MAX_LENGTH && (tryReadIpv4(bytes, start, end) || tryReadIpv6(bytes, start, end));
    }

    /** {@code address} has 4 or 16 bytes. */
    void setAddress(byte[] address) {
        var buffer = ByteBuffer.wrap(address);
        high = address.length == Integer.BYTES ? 0 : buffer.getLong();
        low = address.length == Integer.BYTES ? IPV4_BASE | Integer.toUnsignedLong(buffer.getInt()) : buffer.getLong();
    }

    /** Clears all but the leading {@code bitCount} of the 128 bits. */
    void keepPrefix(int bitCount) {
        high &= createMask(bitCount);
        low &= createMask(bitCount - Long.SIZE);
    }

    private static long createMask(int leadingBitCount) {
        return leadingBitCount <= 0 ? 0 : -1L << Math.max(0, Long.SIZE - leadingBitCount);
    }

    /** Most addresses are IPv4, which needs no string. */
    private boolean tryReadIpv4(byte[] bytes, int start, int end) {
        long address = 0;
        int index = start;
        for (int part = 0; part < Integer.BYTES; part++) {
            if (part > 0 && (index == end || bytes[index++] != '.')) {
                return false;
            }
            int partStart = index;
            int value = 0;
            for (; index < end && index - partStart < 3 && bytes[index] >= '0' && bytes[index] <= '9'; index++) {
                value = 10 * value + bytes[index] - '0';
            }
            if (index == partStart || value > 255) {
                return false;
            }
            address = address << Byte.SIZE | value;
        }
        high = 0;
        low = IPV4_BASE | address;
        return index == end;
    }

    private boolean tryReadIpv6(byte[] bytes, int start, int end) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(new String(bytes, start, end - start, ISO_8859_1));
        if (address != null) {
            setAddress(address);
        }
        return address != null;
    }
}
