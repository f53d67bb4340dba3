package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.find;
import static io.edgetopk.records.ByteArrays.parseDigits;

/** Classifies the text of a log's column by its shape. */
final class IpAddresses {
    private IpAddresses() {}

    /** Returns true for an IPv4 or IPv6 address without a port or brackets, which mark a virtual host. */
    static boolean isAddress(byte[] text, int start, int end) {
        int colonCount = 0;
        boolean hasLetter = false;
        for (int index = start; index < end; index++) {
            int value = text[index];
            if (value == ':') {
                colonCount++;
            } else if ((value | ' ') >= 'a' && (value | ' ') <= 'f') {
                hasLetter = true;
            } else if (value != '.' && (value < '0' || value > '9')) {
                return false;
            }
        }
        return colonCount >= 2 || (colonCount == 0 && !hasLetter && end > start);
    }

    /** Returns true for the loopback and RFC 1918 ranges of IPv4, which load balancers use. */
    static boolean isPrivate(byte[] text, int start, int end) {
        int dot = find(text, start, end, '.');
        long first = parseDigits(text, start, dot);
        long second = parseDigits(text, dot + 1, find(text, dot + 1, end, '.'));
        return first == 10
                || first == 127
                || (first == 172 && second >= 16 && second < 32)
                || (first == 192 && second == 168);
    }
}
