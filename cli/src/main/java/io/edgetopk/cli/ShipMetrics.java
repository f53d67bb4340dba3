package io.edgetopk.cli;

import io.edgetopk.client.ship.Shipper;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.AccessTokens;
import io.edgetopk.transport.http.HttpLimits;
import io.edgetopk.transport.http.HttpServer;
import io.edgetopk.transport.http.HttpSettings;
import io.edgetopk.transport.http.Router;
import java.io.IOException;
import java.util.Optional;

/** Serves the metrics of {@code ship}. They are totals without any text of the logs, so they need no token. */
final class ShipMetrics {
    private ShipMetrics() {}

    /** Listens on {@code address} until the process exits. */
    static void startServer(String address, Shipper shipper, ShipReporter reporter) throws IOException {
        var metrics = new Metrics();
        metrics.addCounter(
                "edgetopk_ship_counted_lines",
                "Lines that the site has saved.",
                () -> shipper.getStatistics().countedCount());
        metrics.addCounter(
                "edgetopk_ship_rejected_lines",
                "Invalid lines, which are not counted.",
                () -> shipper.getStatistics().getRejectedCount());
        metrics.addCounter(
                "edgetopk_ship_retries", "Failed requests to the site that were repeated.", reporter::getRetryCount);
        metrics.addGauge(
                "edgetopk_ship_backlog_bytes",
                "Bytes of the followed files that are not shipped yet.",
                shipper::getBacklogSize);
        var settings = new HttpSettings(
                Addresses.parse(address), Optional.empty(), AccessTokens.NONE, true, HttpLimits.DEFAULT);
        HttpServer.start(
                new EventLoops("metrics", 1),
                settings,
                new Router().addMonitoringRoutes(metrics, Optional::empty),
                metrics);
    }
}
