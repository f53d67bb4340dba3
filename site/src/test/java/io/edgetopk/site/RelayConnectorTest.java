package io.edgetopk.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.transport.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RelayConnectorTest {
    private static final List<InetSocketAddress> REPLICAS = List.of(Addresses.parse("a:1"), Addresses.parse("b:1"));

    private final List<String> attemptedHosts = new ArrayList<>();
    private final RelayConnector relay = new RelayConnector(
            address -> {
                attemptedHosts.add(address.getHostString());
                return CompletableFuture.failedFuture(new IOException("refused"));
            },
            new SplittableRandom(1));
    private long nowMs;

    @Test
    void attemptsBackOffUntilALeaderIsFound() {
        searchFor(3000);
        assertThat(attemptedHosts).containsExactly("a", "b", "a");
        searchFor(297_000);
        assertThat(attemptedHosts).hasSizeBetween(20, 50);

        relay.closeUnusedLink(OptionalLong.of(1), false, nowMs);
        nowMs += 1000;
        attemptedHosts.clear();
        searchFor(3000);
        assertThat(attemptedHosts).hasSize(3);
    }

    @Test
    void timeoutGrowsUntilALargeCatalogCanArrive() {
        List<Long> startTimesMs = new ArrayList<>();
        var slowRelay = new RelayConnector(
                address -> {
                    startTimesMs.add(nowMs);
                    return new CompletableFuture<>();
                },
                new SplittableRandom(1));
        for (; nowMs < 300_000; nowMs += 100) {
            slowRelay.closeUnusedLink(OptionalLong.empty(), true, nowMs);
            slowRelay.openLink(REPLICAS, nowMs);
        }

        assertThat(startTimesMs).startsWith(0L, 3000L, 6000L, 9000L);
        int lastIndex = startTimesMs.size() - 1;
        assertThat(startTimesMs.get(lastIndex) - startTimesMs.get(lastIndex - 1))
                .isGreaterThan(60_000);
    }

    @Test
    void closedConnectorMakesNoAttempt() {
        relay.close();
        searchFor(3000);
        assertThat(attemptedHosts).isEmpty();
    }

    private void searchFor(long durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += 100) {
            relay.closeUnusedLink(OptionalLong.empty(), true, nowMs);
            relay.openLink(REPLICAS, nowMs);
        }
    }
}
