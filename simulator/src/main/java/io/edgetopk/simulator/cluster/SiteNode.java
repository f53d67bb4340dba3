package io.edgetopk.simulator.cluster;

import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.protocol.site.SiteSettings;
import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.network.Host;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A site machine, which runs the production {@link SiteProtocol} over any {@link SiteLog}. */
public final class SiteNode extends Node {
    private final Cluster cluster;
    private @Nullable SiteDriver driver;

    SiteNode(Cluster cluster, Host host, Clock clock) {
        super(cluster.getScheduler(), host, clock);
        this.cluster = cluster;
    }

    public void start(SiteLog log) {
        var settings =
                new SiteSettings(getId(), Math.toIntExact(getHost().getProfile().bytesPerSecond()));
        var protocol = new SiteProtocol(settings, log, getClock().getMonotonicMs());
        driver = new SiteDriver(cluster, getHost(), startProcess(), protocol);
        driver.start();
    }

    /** Returns why the latest process refuses events, if it does. */
    public Optional<String> getIngestRefusal() {
        return Objects.requireNonNull(driver).getProtocol().getIngestRefusal();
    }
}
