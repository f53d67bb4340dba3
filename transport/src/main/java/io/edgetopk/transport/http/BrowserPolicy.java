package io.edgetopk.transport.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Refuses what a page of another website can make a browser send to a server that has no tokens. */
final class BrowserPolicy {
    private final List<String> ownNames;

    /** Rebinding a name gives a page neither a token nor a certificate. */
    private final boolean checksHost;

    /** A browser's write has an Origin, which is checked. Senders on a network use any name, and drop a batch on 403. */
    private final boolean checksHostOfWrites;

    BrowserPolicy(HttpSettings settings) {
        ownNames = Stream.concat(Stream.of(settings.address().getHostString()), settings.hostNames().stream())
                .toList();
        checksHost = settings.tokens().isEmpty() && settings.https().isEmpty();
        checksHostOfWrites = checksHost && !settings.allowsInsecure();
    }

    /** Throws 403. */
    void checkRequest(HttpRequest request, AccessScope scope) {
        String host = request.headers().get(HttpHeaderNames.HOST, "");
        if (!request.method().equals(HttpMethod.GET) && isFromOtherOrigin(request.headers(), host)) {
            throw new HttpException(403, "forbidden", "cross-site browser requests are not allowed");
        }
        boolean isRead =
                request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
        boolean isOfSender = !isRead || request.uri().equals("/v1/status"); // A sender first reads the log id there.
        if ((isOfSender ? checksHostOfWrites : checksHost) && scope != AccessScope.PUBLIC && isRebindable(host)) {
            throw new HttpException(
                    403,
                    "forbidden",
                    "Host=" + host + " could be another website's name; use an IP address, the host that the server"
                            + " listens on or a name in its certificate, or start the server with a token");
        }
    }

    /** Browsers send Sec-Fetch-Site only over HTTPS and to loopback names, and Origin with every write. */
    private boolean isFromOtherOrigin(HttpHeaders headers, String host) {
        String site = headers.get("Sec-Fetch-Site");
        if (site != null) {
            return !site.equals("same-origin") && !site.equals("none");
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        return origin != null && (!origin.replaceFirst("^https?://", "").equalsIgnoreCase(host) || isRebindable(host));
    }

    /** Returns whether a stranger's DNS server may have resolved the name, which makes its pages same-origin. */
    private boolean isRebindable(String host) {
        int colonIndex = host.lastIndexOf(':');
        String name = (colonIndex < 0 ? host : host.substring(0, colonIndex)).toLowerCase(Locale.ROOT);
        return name.contains(".")
                && !name.startsWith("[")
                && !NetUtil.isValidIpV4Address(name)
                && !name.endsWith(".localhost")
                && ownNames.stream().noneMatch(name::equalsIgnoreCase);
    }
}
