package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.ModelledCut;
import io.edgetopk.benchmarks.wan.traffic.Projection;
import io.edgetopk.protocol.codec.Distributions;
import io.edgetopk.protocol.codec.RangeCoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Sends a key's increment once for all rankings with the same key, filter and weight. The coordinator remembers the
 * increments, so it knows what expires of a key that has been in the stream for the whole window. The keys of the first
 * tick count as having always been in it.
 */
final class IncrementStreams {
    /** One key in one stream. */
    private static final class Slot {
        /** The increments of all ticks after this time are known, up to {@link #sentAtEpochMs}. */
        long knownSinceEpochMs;

        long sentAtEpochMs;
        long splitAtEpochMs;
    }

    /** The increments of one projection at one site, as the changes of counts that never expire. */
    private static final class Stream {
        final CountStream counts;
        final Slot[] slots;

        Stream(RankingCounts ranking, int site, LinkEncoding link) {
            counts = new CountStream(ranking.keys);
            slots = new Slot[ranking.keyCount];
            link.addReporter(() -> {
                ModelledCut cut = ranking.getCut(site);
                return counts.createReport(cut.getCumulativeCoverage(), cut::getCumulativeCount);
            });
        }
    }

    private final Links links;
    private final List<LinkEncoding> encodings;
    private final Map<Projection, List<Stream>> streams = new HashMap<>();

    /** By site: what this tick says about panes. */
    private final RangeCoder.Encoder[] paneCoders;

    private long previousEpochMs;
    private long nowEpochMs;

    IncrementStreams(Links links) {
        this.links = links;
        encodings = links.createEncodings();
        paneCoders = new RangeCoder.Encoder[encodings.size()];
    }

    Baseline createBaseline(RankingCounts ranking) {
        return new ZeroSlack(ranking, links, encodings, new RankingEncoding(ranking));
    }

    void startTick(long epochMs) {
        previousEpochMs = nowEpochMs;
        nowEpochMs = epochMs;
        Arrays.setAll(paneCoders, site -> new RangeCoder.Encoder());
    }

    void finishTick() {
        for (int site = 0; site < paneCoders.length; site++) {
            links.extendReport(site, Math.round(paneCoders[site].getBitCount()));
        }
    }

    private final class RankingEncoding implements CountEncoding {
        private final RankingCounts ranking;
        private final List<Stream> siteStreams;

        /** When the coordinator last knew each count of this ranking. */
        private final long[][] knownAtEpochMs;

        RankingEncoding(RankingCounts ranking) {
            this.ranking = ranking;
            siteStreams = streams.computeIfAbsent(
                    ranking.projection,
                    unused -> IntStream.range(0, ranking.siteCount)
                            .mapToObj(site -> new Stream(ranking, site, encodings.get(site)))
                            .toList());
            knownAtEpochMs = new long[ranking.siteCount][ranking.keyCount];
        }

        @Override
        public void sendCount(int site, int key) {
            boolean wasKnown = previousEpochMs != 0 && knownAtEpochMs[site][key] == previousEpochMs;
            knownAtEpochMs[site][key] = nowEpochMs;
            Slot slot = sendIncrement(siteStreams.get(site), key);
            RangeCoder coder = paneCoders[site];
            if (!wasKnown) {
                coder.codeUnsigned(ranking.getCut(site).getCumulativeCount(key) - ranking.counts[site][key], 0);
                return;
            }
            long increment = ranking.getIncrement(site, key);
            if (ranking.window.getPaneStartMs(nowEpochMs) > previousEpochMs
                    && slot.splitAtEpochMs != nowEpochMs
                    && increment > 0) {
                // A pane has ended within the tick. The increment divides binomially, which costs a typical residual.
                slot.splitAtEpochMs = nowEpochMs;
                double deviation = Math.sqrt((double) increment * ranking.getEventWeight(key) / 6);
                Distributions.codeNormal(coder, Math.round(0.8 * deviation), deviation);
            }
            if (ranking.getExpiredWeight(site) > 0
                    && slot.knownSinceEpochMs
                            > ranking.getPreviousCoverage(site).windowStartMs()) {
                long previousCount = ranking.getPreviousCount(site, key);
                double expected = (double) previousCount
                        * ranking.getExpiredWeight(site)
                        / Math.max(1, ranking.getPreviousCoverage(site).total());
                long expired = previousCount + increment - ranking.counts[site][key];
                // One bit says that nothing has expired, as is usual for a key that is new.
                if (coder.codeBits(expired > 0 ? 1 : 0, 1) == 1) {
                    Distributions.codeNormal(
                            coder, expired - Math.round(expected), Math.sqrt(expected * ranking.getEventWeight(key)));
                }
            }
        }

        private Slot sendIncrement(Stream stream, int key) {
            Slot slot = stream.slots[key];
            if (slot == null || slot.sentAtEpochMs < previousEpochMs) {
                slot = new Slot();
                slot.knownSinceEpochMs = previousEpochMs;
                stream.slots[key] = slot;
            }
            slot.sentAtEpochMs = nowEpochMs;
            stream.counts.addKey(key);
            return slot;
        }
    }
}
