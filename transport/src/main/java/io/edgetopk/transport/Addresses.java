package io.edgetopk.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Conversions between socket addresses and {@code HOST:PORT} text. */
public final class Addresses {
    private static final Pattern HOST_AND_PORT = Pattern.compile("(?:\\[([^]]+)]|([^:/\\[\\s]+)):([0-9]{1,5})");
    private static final int MAX_PORT = 65_535;

    private Addresses() {}

    /** Parses {@code HOST:PORT} or {@code [IPV6]:PORT} without resolving the host. */
    public static InetSocketAddress parse(String text) {
        Matcher matcher = HOST_AND_PORT.matcher(text.strip());
        if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > MAX_PORT) {
            throw new IllegalArgumentException(
                    "address='" + text + "' must be HOST:PORT or [IPV6]:PORT, with a port of at most " + MAX_PORT);
        }
        String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(matcher.group(3)));
    }

    /** Like {@link #parse}, for a replica's Raft address. gRPC takes that as part of a URI. */
    public static InetSocketAddress parseRaftAddress(String text) {
        InetSocketAddress address = parse(text);
        try {
            var unused = new URI(null, null, address.getHostString(), address.getPort(), null, null, null);
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(
                    "address='" + text
                            + "' must have an IP address, or a host name of letters, digits, dots and hyphens",
                    e);
        }
        return address;
    }

    public static String format(InetSocketAddress address) {
        return NetUtil.toSocketAddressString(address.getHostString(), address.getPort());
    }

    /** Resolves the host of {@code address}, which may block on DNS. */
    public static InetSocketAddress resolve(InetSocketAddress address) throws UnknownHostException {
        return address.isUnresolved()
                ? new InetSocketAddress(InetAddress.getByName(address.getHostString()), address.getPort())
                : address;
    }
}
