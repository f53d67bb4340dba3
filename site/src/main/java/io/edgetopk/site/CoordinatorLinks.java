package io.edgetopk.site;

import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.transport.link.LinkClient;
import io.edgetopk.transport.link.PersistentLink;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;

/** A site's links to every coordinator replica, and its relay. Their events wait until a driver takes them. */
final class CoordinatorLinks {
    private final WakeupSignal wakeup;
    private final LinkInbox inbox;
    private final List<PersistentLink> directLinks;
    private final RelayConnector relay;

    /** Starts to connect. */
    CoordinatorLinks(LinkClient client, List<InetSocketAddress> addresses, WakeupSignal wakeup) {
        this.wakeup = wakeup;
        inbox = new LinkInbox(wakeup);
        directLinks = addresses.stream()
                .map(address -> client.connectPersistently(address, inbox))
                .toList();
        relay = new RelayConnector(address -> client.connectThroughRelay(address, inbox), new SecureRandom());
    }

    SiteProtocolDriver createDriver(SiteProtocol protocol, SiteLog log) {
        return new SiteProtocolDriver(protocol, log, new CutReaders(log, wakeup), inbox, relay, directLinks);
    }

    /** Puts {@code service} between the links and the driver. */
    void serveBackups(BackupService service) {
        inbox.setInterceptor(service);
    }

    /** Ends all links permanently. Writer thread only. */
    void close() {
        directLinks.forEach(PersistentLink::close);
        relay.close();
    }
}
