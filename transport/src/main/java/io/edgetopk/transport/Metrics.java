package io.edgetopk.transport;

import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The metrics of one server. Values are read from callbacks at scrape time, on an I/O thread, so callbacks must be
 * thread-safe and must not block. Counter names are given without {@code _total}, which the exposition appends.
 */
public final class Metrics {
    private final List<Supplier<MetricSnapshot>> collectors = new CopyOnWriteArrayList<>();
    private final Map<String, Map<String, DoubleSupplier>> seriesByGauge = new ConcurrentHashMap<>();

    /** A thread-safe histogram with fixed buckets. */
    public interface Histogram {
        void recordValue(double value);
    }

    public void addCounter(String name, String help, DoubleSupplier value) {
        addCounterFamily(name, help, () -> Map.of(Labels.EMPTY, value.getAsDouble()));
    }

    /** Adds a counter with one label; {@code values} maps each label value to its count. */
    public void addCounter(String name, String help, String label, Supplier<Map<String, ? extends Number>> values) {
        addCounterFamily(name, help, () -> toLabeledValues(values.get(), key -> Labels.of(label, key)));
    }

    public void addGauge(String name, String help, DoubleSupplier value) {
        addGaugeFamily(name, help, () -> Map.of(Labels.EMPTY, value.getAsDouble()));
    }

    /** Adds a gauge with one label; {@code values} maps each label value to its value. */
    public void addGauge(String name, String help, String label, Supplier<Map<String, ? extends Number>> values) {
        addGaugeFamily(name, help, () -> toLabeledValues(values.get(), key -> Labels.of(label, key)));
    }

    /** Adds a counter with several labels; {@code values} maps the labels' values, in order, to each count. */
    public void addCounter(
            String name, String help, List<String> labels, Supplier<Map<List<String>, ? extends Number>> values) {
        addCounterFamily(name, help, () -> toLabeledValues(values.get(), key -> Labels.of(labels, key)));
    }

    /** Adds a gauge with several labels; {@code values} maps the labels' values, in order, to each value. */
    public void addGauge(
            String name, String help, List<String> labels, Supplier<Map<List<String>, ? extends Number>> values) {
        addGaugeFamily(name, help, () -> toLabeledValues(values.get(), key -> Labels.of(labels, key)));
    }

    /** Adds one series to a gauge, which other callers may extend with other label values. */
    public void addGaugeSeries(String name, String help, String label, String labelValue, DoubleSupplier value) {
        seriesByGauge
                .computeIfAbsent(name, key -> {
                    Map<String, DoubleSupplier> series = new ConcurrentHashMap<>();
                    addGauge(
                            name,
                            help,
                            label,
                            () -> series.entrySet().stream()
                                    .collect(Collectors.toMap(
                                            Map.Entry::getKey,
                                            entry -> entry.getValue().getAsDouble())));
                    return series;
                })
                .put(labelValue, value);
    }

    /** Adds a histogram with the given ascending, finite bucket bounds. */
    public Histogram addHistogram(String name, String help, double... upperBounds) {
        var histogram = io.prometheus.metrics.core.metrics.Histogram.builder()
                .name(name)
                .help(help)
                .classicOnly()
                .classicUpperBounds(upperBounds)
                .withoutExemplars()
                .build();
        collectors.add(histogram::collect);
        return histogram::observe;
    }

    /**
     * Returns all metrics in the Prometheus text format. A first pass measures the text, which can have tens of megabytes: a
     * growing buffer would peak at 3.5 times that.
     */
    public byte[] scrape() {
        var snapshots =
                new MetricSnapshots(collectors.stream().map(Supplier::get).toList());
        PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
        try {
            var counter = new DataOutputStream(OutputStream.nullOutputStream());
            writer.write(counter, snapshots);
            var text = new byte[counter.size()];
            writer.write(new ByteBufOutputStream(Unpooled.wrappedBuffer(text).clear()), snapshots);
            return text;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void addCounterFamily(String name, String help, Supplier<Map<Labels, Double>> values) {
        collectors.add(() -> {
            CounterSnapshot.Builder counter =
                    CounterSnapshot.builder().name(name).help(help);
            values.get()
                    .forEach((labels, value) -> counter.dataPoint(CounterDataPointSnapshot.builder()
                            .labels(labels)
                            .value(value)
                            .build()));
            return counter.build();
        });
    }

    private void addGaugeFamily(String name, String help, Supplier<Map<Labels, Double>> values) {
        collectors.add(() -> {
            GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
            values.get()
                    .forEach((labels, value) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                            .labels(labels)
                            .value(value)
                            .build()));
            return gauge.build();
        });
    }

    private static <K> Map<Labels, Double> toLabeledValues(
            Map<K, ? extends Number> values, Function<K, Labels> toLabels) {
        Map<Labels, Double> labeled = new HashMap<>();
        values.forEach((key, value) -> labeled.put(toLabels.apply(key), value.doubleValue()));
        return labeled;
    }
}
