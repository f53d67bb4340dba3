package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.traffic.Catalogue;
import io.edgetopk.benchmarks.wan.traffic.CountChangeModel;
import io.edgetopk.benchmarks.wan.traffic.CountChanges;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteLog;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** A site's log on the traffic model, with one ranking. Its cuts form a chain, along which answers are checked. */
public final class ModelledLog implements SiteLog {
    /** The events of one step of the window. */
    private record Pane(long startMs, List<CountChanges> changes) {}

    private final CountChangeModel model;
    private final Catalogue catalogue;
    private final int site;
    private final DoubleSupplier clockSeconds;
    private final Deque<CountChanges> pastSteps = new ArrayDeque<>();
    private final Deque<Pane> panes = new ArrayDeque<>();
    private long[] counts = new long[0];
    private ModelledCut latest = new ModelledCut(Coverage.createAllTime(0), new CountChanges(), 0, 0);
    private @Nullable Registration registration;
    private long searchCount;
    private long truncatedSearchCount;

    /** Only the latest cut can be read. */
    final class ModelledCut implements Cut {
        final CountChanges changes;
        final double sealedAtSeconds;

        @Nullable
        ModelledCut next;

        private final Coverage coverage;
        private final long previousProgress;

        private ModelledCut(Coverage coverage, CountChanges changes, long previousProgress, double sealedAtSeconds) {
            this.coverage = coverage;
            this.changes = changes;
            this.previousProgress = previousProgress;
            this.sealedAtSeconds = sealedAtSeconds;
        }

        @Override
        public long getWatermark() {
            return coverage.watermark();
        }

        @Override
        public Coverage getCoverage() {
            return coverage;
        }

        @Override
        public long getCount(Key key) {
            checkLatest();
            int index = catalogue.findIndex(key);
            return index < 0 || index >= counts.length ? 0 : counts[index];
        }

        @Override
        public LargestKeys findLargest(long threshold, int limit, long maxKeyBytes) {
            checkLatest();
            IntArrayList matches = selectLargest(threshold, limit + 1);
            List<KeyCount> keys = new ArrayList<>();
            for (long byteCount = 0; keys.size() < Math.min(limit, matches.size()) && byteCount < maxKeyBytes; ) {
                keys.add(getKeyCount(matches.getInt(keys.size())));
                byteCount += keys.get(keys.size() - 1).key().getLength();
            }
            long maxOmittedCount = keys.size() < matches.size() ? counts[matches.getInt(keys.size())] : threshold;
            searchCount++;
            truncatedSearchCount += maxOmittedCount < catalogue.getMaxTailShare() * coverage.total() ? 1 : 0;
            return new LargestKeys(keys, maxOmittedCount, true);
        }

        @Override
        public Optional<List<KeyCount>> findGrown(long sinceProgress, long threshold, int limit) {
            checkLatest();
            List<KeyCount> grown = new ArrayList<>();
            changes.forEach((key, change) -> {
                if (counts[key] > threshold) {
                    grown.add(getKeyCount(key));
                }
            });
            return sinceProgress == previousProgress && grown.size() <= limit ? Optional.of(grown) : Optional.empty();
        }

        private void checkLatest() {
            if (next != null) {
                throw new IllegalStateException("read of the replaced cut at watermark=" + getWatermark());
            }
        }
    }

    public ModelledLog(CountChangeModel model, int site, DoubleSupplier clockSeconds) {
        this.model = model;
        this.catalogue = model.getCatalogue();
        this.site = site;
        this.clockSeconds = clockSeconds;
    }

    /** Adds the events up to {@code seconds}, which is before time 0, as one more pane of the first window. */
    void addPastStep(double seconds) {
        pastSteps.add(model.takeEvents(site, seconds));
    }

    ModelledCut getLatestCut() {
        return latest;
    }

    /** Gives {@code visitor} changes that sum to the counts at {@code cut}, multiplied by {@code sign}. */
    void visitCounts(ModelledCut cut, int sign, CountChanges.Visitor visitor) {
        for (int key = 0; key < counts.length; key++) {
            if (counts[key] != 0) {
                visitor.visit(key, sign * counts[key]);
            }
        }
        for (ModelledCut later = cut.next; later != null; later = later.next) {
            later.changes.forEach((key, change) -> visitor.visit(key, -sign * change));
        }
    }

    long getSearchCount() {
        return searchCount;
    }

    /** Returns how many searches went so low that a real log could have returned keys of the unmodelled tail. */
    long getTruncatedSearchCount() {
        return truncatedSearchCount;
    }

    /** Sites on several threads may share one model, which is not thread-safe. */
    @Override
    public Cut sealCut(int rankingId, long windowStartMs) {
        synchronized (model) {
            double nowSeconds = clockSeconds.getAsDouble();
            CountChanges events = model.takeEvents(site, nowSeconds);
            Coverage previous = latest.coverage;
            long watermark = previous.watermark() + events.getEventCount();
            long progress = previous.progress() + events.getWeight();
            for (CountChanges step : pastSteps) {
                watermark += step.getEventCount();
                progress += step.getWeight();
            }
            boolean hasWindow = windowStartMs != Coverage.NO_WINDOW;
            CountChanges changes = hasWindow ? moveWindow(events, windowStartMs) : events;
            counts = LongArrays.grow(counts, catalogue.getKeyCount());
            changes.forEach((key, change) -> counts[key] += change);
            Coverage coverage = new Coverage(
                    1,
                    watermark,
                    progress,
                    previous.total() + changes.getWeight(),
                    model.getSpec().objectSizeSigma > 0,
                    false,
                    windowStartMs,
                    hasWindow ? panes.getLast().startMs() + model.getSpec().stepSeconds * 1000L : windowStartMs,
                    List.of());
            latest.next = new ModelledCut(coverage, changes, previous.progress(), nowSeconds);
            latest = latest.next;
            return latest;
        }
    }

    /** Returns the net changes. All events since the previous cut count as those of the current pane. */
    private CountChanges moveWindow(CountChanges events, long windowStartMs) {
        CountChanges changes = new CountChanges();
        long paneStartMs = windowStartMs + model.getSpec().windowSeconds * 1000L;
        while (!pastSteps.isEmpty()) {
            long ageMs = 1000L * pastSteps.size() * model.getSpec().stepSeconds;
            addToPane(paneStartMs - ageMs, pastSteps.remove(), changes);
        }
        addToPane(paneStartMs, events, changes);
        while (panes.getFirst().startMs() < windowStartMs) {
            panes.remove().changes().forEach(expired -> changes.addAll(expired, -1));
        }
        return changes;
    }

    private void addToPane(long startMs, CountChanges events, CountChanges changes) {
        if (panes.isEmpty() || panes.getLast().startMs() != startMs) {
            if (!panes.isEmpty()) {
                panes.add(new Pane(
                        panes.getLast().startMs(),
                        List.of(CountChanges.sum(panes.removeLast().changes()))));
            }
            panes.add(new Pane(startMs, new ArrayList<>()));
        }
        panes.getLast().changes().add(events);
        changes.addAll(events, 1);
    }

    /** Returns the first {@code limit} keys above {@code threshold}, in ranking order. */
    private IntArrayList selectLargest(long threshold, int limit) {
        IntComparator order = (first, second) -> counts[first] != counts[second]
                ? Long.compare(counts[second], counts[first])
                : catalogue.getKey(first).compareTo(catalogue.getKey(second));
        IntHeapPriorityQueue largest = new IntHeapPriorityQueue(order.reversed());
        for (int key = 0; key < counts.length; key++) {
            if (counts[key] > threshold && (largest.size() < limit || order.compare(key, largest.firstInt()) < 0)) {
                largest.enqueue(key);
                if (largest.size() > limit) {
                    largest.dequeueInt();
                }
            }
        }
        int[] sorted = new int[largest.size()];
        while (!largest.isEmpty()) {
            sorted[largest.size() - 1] = largest.dequeueInt();
        }
        return IntArrayList.wrap(sorted);
    }

    private KeyCount getKeyCount(int key) {
        return new KeyCount(catalogue.getKey(key), counts[key]);
    }

    @Override
    public long getLogId() {
        return 0x9E3779B97F4A7C15L * (site + 1);
    }

    @Override
    public long getIncarnationId() {
        return ~getLogId();
    }

    @Override
    public long getWatermark() {
        return latest.getWatermark();
    }

    @Override
    public boolean containsHistory(long incarnationId, long watermark) {
        return incarnationId == getIncarnationId() && watermark <= getWatermark();
    }

    @Override
    public Optional<Registration> getRegistration() {
        return Optional.ofNullable(registration);
    }

    @Override
    public void saveRegistrationAndSync(Registration newRegistration) {
        registration = newRegistration;
    }
}
