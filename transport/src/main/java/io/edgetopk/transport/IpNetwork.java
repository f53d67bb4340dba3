package io.edgetopk.transport;

import java.math.BigInteger;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An IPv4 or IPv6 network, which has the addresses that differ from {@code start} only in the last {@code hostBitCount} bits. */
public record IpNetwork(boolean isIpv4, BigInteger start, int hostBitCount) {
    private static final Pattern SYNTAX =
            Pattern.compile("(?i)(\\d+(?:\\.\\d+){1,3}|[\\da-f]*:[\\da-f]*:[\\da-f:.]*)/(\\d{1,3})");

    /** Returns nothing unless {@code text} has the form ADDRESS/BITS, and throws if either part is then invalid. */
    public static Optional<IpNetwork> parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        String literal = matcher.group(1);
        int prefixLength = Integer.parseInt(matcher.group(2));
        String error = "where has the invalid network '" + text + "'; write it as 203.0.113.0/24 or 2001:db8::/32";
        try {
            // In brackets, no text is looked up as a host name. The JDK reduces the mapped form to 4 bytes.
            byte[] address = InetAddress.getByName("[" + (literal.contains(":") ? "" : "::ffff:") + literal + "]")
                    .getAddress();
            if (prefixLength > Byte.SIZE * address.length) {
                throw new IllegalArgumentException(error);
            }
            int hostBitCount = Byte.SIZE * address.length - prefixLength;
            BigInteger start =
                    new BigInteger(1, address).shiftRight(hostBitCount).shiftLeft(hostBitCount);
            return Optional.of(new IpNetwork(address.length == Integer.BYTES, start, hostBitCount));
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException(error, e);
        }
    }

    public static boolean isValid(String text) {
        try {
            return parse(text).isPresent();
        } catch (IllegalArgumentException e) {
            return false;
        }
    }
}
