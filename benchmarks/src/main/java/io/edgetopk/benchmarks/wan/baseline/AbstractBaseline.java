package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.Catalogue;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.simulator.network.WireCost;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The accounting and the ranking step that all baselines share. */
abstract class AbstractBaseline implements Baseline {
    /** A message type. */
    private static final int DOWN_HEADER_BYTES = 1;

    /** A message type and the increase of the watermark. */
    private static final int UP_HEADER_BYTES = 4;

    /** A share of a site's events, or a bound derived from one, to a precision of 0.1%. */
    static final int SHARE_BITS = 14;

    /** The leader sends a datagram to a site that has had none for this long. */
    private static final double HEARTBEAT_INTERVAL_SECONDS = 10;

    /** Of each site: the probes of the links to the followers, and the TCP keepalives. */
    private static final double IDLE_BYTES_PER_SECOND = 4.3;

    final Traffic traffic;
    final Catalogue catalogue;
    final int siteCount;
    final int keyCount;
    final int k;
    private CostTotals totals = CostTotals.ZERO;
    private double silentSeconds;

    AbstractBaseline(Traffic traffic) {
        this.traffic = traffic;
        this.catalogue = traffic.getCatalogue();
        this.siteCount = traffic.getSpec().siteCount;
        this.keyCount = catalogue.getKeyCount();
        this.k = traffic.getSpec().k;
    }

    @Override
    public final CostTotals getCostTotals() {
        return totals;
    }

    /** A message to any site counts as a heartbeat to all, which can only favor the baseline. */
    @Override
    public final void addUpkeep(double seconds) {
        silentSeconds += seconds;
        double wireBytes = IDLE_BYTES_PER_SECOND * seconds;
        if (silentSeconds >= HEARTBEAT_INTERVAL_SECONDS) {
            silentSeconds -= HEARTBEAT_INTERVAL_SECONDS;
            wireBytes += WireCost.getDatagramLinkBytes(0);
        }
        totals = totals.add(new CostTotals(0, Math.round(wireBytes * siteCount), 0, 0));
    }

    final void sendUp(long bodyBytes) {
        long length = UP_HEADER_BYTES + bodyBytes;
        totals = totals.add(new CostTotals(1, WireCost.getDatagramLinkBytes(length), length, 0));
    }

    final void sendUp(BitWriter body) {
        sendUp(body.getByteCount());
    }

    final void sendDown(BitWriter body) {
        long length = (long) DOWN_HEADER_BYTES + body.getByteCount();
        silentSeconds = 0;
        totals = totals.add(new CostTotals(1, WireCost.getDatagramLinkBytes(length), 0, length));
    }

    /** Returns an empty message for each site. */
    final BitWriter[] createMessages() {
        return Stream.generate(BitWriter::new).limit(siteCount).toArray(BitWriter[]::new);
    }

    /** Returns a message that holds a share or a threshold. */
    static BitWriter createShareMessage() {
        var message = new BitWriter();
        message.writeBits(0, SHARE_BITS);
        return message;
    }

    /** Returns the first k of {@code candidates} by {@code values} descending and then by key, without zeros. */
    final int[] rank(IntStream candidates, long[] values) {
        int[] keys = candidates.filter(key -> values[key] > 0).toArray();
        IntArrays.quickSort(
                keys,
                (a, b) -> values[a] != values[b]
                        ? Long.compare(values[b], values[a])
                        : catalogue.getKey(a).compareTo(catalogue.getKey(b)));
        return IntArrays.trim(keys, k);
    }

    /** Ranks the sums of all counts, for a coordinator that has received them all. */
    final int[] rankAllCounts() {
        var sums = new long[keyCount];
        for (int site = 0; site < siteCount; site++) {
            long[] counts = traffic.getCounts(site);
            for (int key = 0; key < keyCount; key++) {
                sums[key] += counts[key];
            }
        }
        return rank(IntStream.range(0, keyCount), sums);
    }

    final long sumWatermarks() {
        return IntStream.range(0, siteCount).mapToLong(traffic::getWatermark).sum();
    }
}
