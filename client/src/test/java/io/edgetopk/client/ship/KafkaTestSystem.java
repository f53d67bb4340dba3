package io.edgetopk.client.ship;

import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.FakeSite;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.SenderReport;
import io.edgetopk.client.ship.KafkaTestLog.State;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.TimeUnit;

/** A site, a {@link KafkaTestCluster} and shippers, which one thread runs step by step on a simulated clock. */
final class KafkaTestSystem implements AutoCloseable {
    record ShipperProcess(KafkaShipper shipper, KafkaTestConsumer consumer) {}

    final FakeSite site = new FakeSite();
    final SiteClient client = new SiteClient(
            site.getUrl(), ClientOptions.builder().retryTimeout(Duration.ZERO).build());
    final KafkaTestCluster kafka;
    final List<String> notices = new ArrayList<>();
    final List<ShipperProcess> processes = new ArrayList<>();
    String formatQuery = "format=keys";
    boolean startsAtEnd;
    boolean allowsMismatches;
    private int keyCount;

    KafkaTestSystem(long seed, int partitionCount) {
        kafka = new KafkaTestCluster(seed, partitionCount);
    }

    ShipperProcess startShipper() throws IOException {
        var settings = new ShipSettings(
                LogFormat.fromQuery(formatQuery),
                Path.of(""),
                Duration.ZERO,
                startsAtEnd,
                allowsMismatches,
                notices::add);
        var shipper = new KafkaShipper(
                client,
                kafka,
                settings,
                new ShipStatistics(notices::add),
                new KafkaRequests(new InlineExecutor()),
                () -> TimeUnit.MILLISECONDS.toNanos(kafka.timeMs));
        var process = new ShipperProcess(shipper, kafka.members.get(kafka.members.size() - 1));
        processes.add(process);
        return process;
    }

    void killShipper(ShipperProcess process) {
        processes.remove(process);
        process.consumer().leaveGroup();
    }

    void stopShippers() {
        processes.forEach(process -> process.shipper().close());
        processes.clear();
    }

    /** Lets every shipper send {@code roundCount} rounds and reports. It starts one if none runs. */
    void runRounds(int roundCount) throws IOException {
        if (processes.isEmpty()) {
            startShipper();
        }
        for (int round = 0; round < roundCount; round++) {
            kafka.timeMs += Shipper.REPORT_INTERVAL.toMillis();
            for (ShipperProcess process : processes) {
                process.shipper().shipRecords();
            }
        }
    }

    /** Appends {@code recordCount} records with one new key each, and returns those keys. */
    List<String> produceKeys(int partition, int recordCount, State state) {
        List<String> keys = createKeys(recordCount);
        keys.forEach(key -> kafka.logs.get(partition).append(key, state, kafka.timeMs));
        return keys;
    }

    List<String> createKeys(int count) {
        List<String> keys = new ArrayList<>();
        while (keys.size() < count) {
            keys.add("/key-%035d".formatted(keyCount++));
        }
        return keys;
    }

    /** Returns the last report of each partition. */
    Map<Integer, SenderReport> getReports() {
        Map<Integer, SenderReport> reports = new TreeMap<>();
        site.getSenderReports().forEach(report -> reports.put(parsePartition(report), report));
        return reports;
    }

    static int parsePartition(SenderReport report) {
        return Integer.parseInt(report.name().replaceAll("[^0-9]", ""));
    }

    @Override
    public void close() {
        site.close();
    }

    /** Gives the site's requests a reproducible order, and lets a shipper be killed before and after each. */
    private final class InlineExecutor extends AbstractExecutorService {
        @Override
        public void execute(Runnable task) {
            kafka.requestListener.run();
            task.run();
            kafka.requestListener.run();
        }

        @Override
        public void shutdown() {}

        @Override
        public List<Runnable> shutdownNow() {
            return List.of();
        }

        @Override
        public boolean isShutdown() {
            return false;
        }

        @Override
        public boolean isTerminated() {
            return false;
        }

        @Override
        public boolean awaitTermination(long timeout, TimeUnit unit) {
            return false;
        }
    }
}
