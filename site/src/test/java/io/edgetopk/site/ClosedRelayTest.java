package io.edgetopk.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.link.Link;
import io.edgetopk.transport.link.LinkClient;
import io.edgetopk.transport.link.LinkCounters;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class ClosedRelayTest extends SiteFixture {
    @Test
    void relayedLinksThatCloseLengthenNoTimeout() throws Exception {
        TestCoordinator follower = startCoordinator("c2", Optional.of(leader.getAddress()));
        try (var loops = new EventLoops("test-site", 1)) {
            var credentials = issueCredentials(new NodeIdentity(NodeRole.SITE, "s2"));
            Link link = new LinkClient(loops, credentials, NodeRole.COORDINATOR, new LinkCounters())
                    .connectThroughRelay(follower.getAddress(), new LinkInbox(new WakeupSignal()))
                    .get();
            var nowMs = new AtomicLong();
            List<Long> startTimesMs = new ArrayList<>();
            var relay = new RelayConnector(
                    address -> {
                        startTimesMs.add(nowMs.get());
                        return CompletableFuture.completedFuture(link);
                    },
                    new SplittableRandom(1));

            for (; nowMs.get() < 300_000; nowMs.addAndGet(100)) {
                relay.closeUnusedLink(OptionalLong.empty(), true, nowMs.get());
                relay.openLink(List.of(follower.getAddress()), nowMs.get());
                relay.handleLinkClosed(link.getId());
            }

            assertThat(startTimesMs).hasSizeGreaterThan(20);
        }
    }
}
