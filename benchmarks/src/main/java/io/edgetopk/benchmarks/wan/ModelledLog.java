package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.traffic.Catalogue;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteLog;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** A site's log on the traffic model. It retains its recent cuts, so that answers can be checked against them. */
public final class ModelledLog implements SiteLog {
    private static final int RETAINED_CUT_COUNT = 6;

    private final Traffic traffic;
    private final Catalogue catalogue;
    private final int site;
    private final DoubleSupplier clockSeconds;
    private final ArrayDeque<ModelledCut> retainedCuts = new ArrayDeque<>();

    /** The keys that the last search matched, in order. They leave the next search nearly sorted. */
    private final IntArrayList matches = new IntArrayList();

    private final BitSet matchSet = new BitSet();

    private @Nullable Registration registration;
    private boolean disconnected;
    private long searchCount;
    private long truncatedSearchCount;

    final class ModelledCut implements Cut {
        final long watermark = traffic.getWatermark(site);
        final double sealedAtSeconds = clockSeconds.getAsDouble();
        final long[] counts;
        private boolean reportable = !disconnected;

        private ModelledCut(long[] buffer) {
            counts = buffer;
            System.arraycopy(traffic.getCounts(site), 0, counts, 0, counts.length);
        }

        @Override
        public long getWatermark() {
            return watermark;
        }

        @Override
        public long getCount(Key key) {
            checkLatest();
            int index = catalogue.findIndex(key);
            return index < 0 ? 0 : counts[index];
        }

        @Override
        public List<KeyCount> findLargest(long threshold, int limit) {
            checkLatest();
            matches.removeIf(key -> counts[key] <= threshold);
            matchSet.clear();
            matches.forEach(matchSet::set);
            for (int key = 0; key < counts.length; key++) {
                if (counts[key] > threshold && !matchSet.get(key)) {
                    matches.add(key);
                }
            }
            matches.sort((a, b) -> Long.compare(counts[b], counts[a]));
            var largest = new ArrayList<KeyCount>(Math.min(matches.size(), limit));
            for (int i = 0; i < Math.min(matches.size(), limit); i++) {
                largest.add(new KeyCount(catalogue.getKey(matches.getInt(i)), counts[matches.getInt(i)]));
            }
            long lowestCount = matches.size() >= limit && limit > 0 ? counts[matches.getInt(limit - 1)] : threshold;
            searchCount++;
            if (lowestCount < catalogue.getMaxTailShare() * watermark) {
                truncatedSearchCount++;
            }
            return largest;
        }

        private void checkLatest() {
            if (this != retainedCuts.peekLast()) {
                throw new IllegalStateException("read of the replaced cut at watermark=" + watermark);
            }
        }
    }

    public ModelledLog(Traffic traffic, int site, DoubleSupplier clockSeconds) {
        this.traffic = traffic;
        this.catalogue = traffic.getCatalogue();
        this.site = site;
        this.clockSeconds = clockSeconds;
    }

    /** Cuts that live only while the site is disconnected cannot appear in an answer, so they are not retained. */
    void setDisconnected(boolean disconnected) {
        this.disconnected = disconnected;
        retainedCuts.getLast().reportable = true;
    }

    /** Returns the latest retained cut at {@code watermark}. */
    Optional<ModelledCut> findCut(long watermark) {
        for (var cuts = retainedCuts.descendingIterator(); cuts.hasNext(); ) {
            ModelledCut cut = cuts.next();
            if (cut.watermark == watermark) {
                return Optional.of(cut);
            }
        }
        return Optional.empty();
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
        synchronized (traffic) {
            return advanceAndSeal();
        }
    }

    private Cut advanceAndSeal() {
        traffic.advance(site, clockSeconds.getAsDouble());
        long[] buffer;
        if (!retainedCuts.isEmpty() && !retainedCuts.getLast().reportable) {
            buffer = retainedCuts.removeLast().counts;
        } else if (retainedCuts.size() == RETAINED_CUT_COUNT) {
            buffer = retainedCuts.removeFirst().counts;
        } else {
            buffer = new long[catalogue.getKeyCount()];
        }
        retainedCuts.add(new ModelledCut(buffer));
        return retainedCuts.getLast();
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
        return traffic.getWatermark(site);
    }

    @Override
    public boolean containsHistory(long incarnationId, long watermark) {
        return incarnationId == getIncarnationId() && watermark <= traffic.getWatermark(site);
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
