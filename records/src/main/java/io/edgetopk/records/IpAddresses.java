package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.find;
import static io.edgetopk.records.ByteArrays.parseDigits;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.regex.Pattern;

/** Classifies the text of a log's column by its shape. */
final class IpAddresses {
    /** {@code ::1}, {@code fc00::/7} and {@code fe80::/10}. */
    private static final Pattern PRIVATE_IPV6_START = Pattern.compile("[0:]+:1$|f[cd]\\w\\w:|fe[89ab]\\w:");

    private IpAddresses() {}

    /** Returns true for an IPv4 or IPv6 address without a port or brackets, which mark a virtual host. */
    static boolean isAddress(byte[] text, int start, int end) {
        int colonCount = 0;
        boolean hasLetter = false;
        for (int index = start; index < end; index++) {
            int value = text[index];
            if (value == '%' && colonCount >= 2) { // An interface follows.
                return true;
            } else if (value == ':') {
                colonCount++;
            } else if ((value | ' ') >= 'a' && (value | ' ') <= 'f') {
                hasLetter = true;
            } else if (value != '.' && (value < '0' || value > '9')) {
                return false;
            }
        }
        return colonCount >= 2 || (colonCount == 0 && !hasLetter && end > start);
    }

    /** Returns the end of the address in {@code 192.0.2.1:80} or {@code [::1]:80}, and {@code end} for other text. */
    static int findAddressEnd(byte[] text, int start, int end) {
        if (ByteArrays.isAt(text, start, end, '[')) {
            return find(text, start, end, ']');
        }
        int colon = find(text, start, end, ':');
        return parseDigits(text, colon + 1, end) >= 0 && isAddress(text, start, colon) ? colon : end;
    }

    /** Returns true for the loopback, private and link-local ranges, which load balancers use. */
    static boolean isPrivate(byte[] text, int start, int end) {
        if (find(text, start, end, ':') < end) {
            return isPrivateIpv6(text, start, end);
        }
        int dot = find(text, start, end, '.');
        long first = parseDigits(text, start, dot);
        long second = parseDigits(text, dot + 1, find(text, dot + 1, end, '.'));
        return first == 10
                || first == 127
                || (first == 172 && second >= 16 && second < 32)
                || (first == 169 && second == 254)
                || (first == 192 && second == 168);
    }

    private static boolean isPrivateIpv6(byte[] text, int start, int end) {
        String address = new String(text, start, end - start, StandardCharsets.ISO_8859_1).toLowerCase(Locale.ROOT);
        int lastPartStart = ByteArrays.findLast(text, start, end, ':') + 1;
        return PRIVATE_IPV6_START.matcher(address).lookingAt()
                || (address.startsWith("::ffff:") && isPrivate(text, lastPartStart, end));
    }
}
