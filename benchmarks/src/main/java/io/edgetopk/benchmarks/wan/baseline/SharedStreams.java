package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.Projection;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * Codes all rankings together. A key is named once on each link, and its increment is sent once for all rankings with
 * the same key, filter and weight. The coordinator remembers the increments, so it knows what expires of a key that
 * has been in the stream for the whole window. The keys of the first tick count as having always been in it.
 */
final class SharedStreams {
    /** One key of one site in one stream. */
    private static final class Slot {
        final CountEstimate estimate;

        /** The increments of all ticks after this time are known, up to {@link #sentAtEpochMs}. */
        long knownSinceEpochMs;

        long sentAtEpochMs;
        long splitAtEpochMs;

        Slot(CountEstimate estimate) {
            this.estimate = estimate;
        }
    }

    /** The increments of one projection. */
    private static final class Stream {
        final Slot[][] slots;
        final long[] coveredAtEpochMs;

        Stream(RankingCounts ranking) {
            slots = new Slot[ranking.siteCount][ranking.keyCount];
            coveredAtEpochMs = new long[ranking.siteCount];
        }
    }

    private final KeyEncoding keys;
    private final Map<Projection, Stream> streams = new HashMap<>();
    private long previousEpochMs;
    private long nowEpochMs;

    SharedStreams(KeyEncoding keys) {
        this.keys = keys;
    }

    void startTick(long epochMs) {
        previousEpochMs = nowEpochMs;
        nowEpochMs = epochMs;
    }

    CountEncoding createEncoding(RankingCounts ranking) {
        return new RankingEncoding(ranking, streams.computeIfAbsent(ranking.projection, unused -> new Stream(ranking)));
    }

    private final class RankingEncoding implements CountEncoding {
        private final RankingCounts ranking;
        private final Stream stream;

        /** When the coordinator last knew each count of this ranking. */
        private final long[][] knownAtEpochMs;

        RankingEncoding(RankingCounts ranking, Stream stream) {
            this.ranking = ranking;
            this.stream = stream;
            knownAtEpochMs = new long[ranking.siteCount][ranking.keyCount];
        }

        @Override
        public BitWriter startReport(int site) {
            var message = new BitWriter();
            if (stream.coveredAtEpochMs[site] != nowEpochMs) {
                stream.coveredAtEpochMs[site] = nowEpochMs;
                CountEncoding.writeProgress(message, ranking, site);
            }
            return message;
        }

        @Override
        public void writeKey(BitWriter message, int site, int key) {
            keys.writeKey(message, site, key);
        }

        @Override
        public void writeCount(BitWriter message, int site, int key) {
            boolean wasKnown = previousEpochMs != 0 && knownAtEpochMs[site][key] == previousEpochMs;
            knownAtEpochMs[site][key] = nowEpochMs;
            Slot slot = writeIncrement(message, site, key);
            if (!wasKnown) {
                CountEstimate.writeMagnitude(message, ranking.counts[site][key]);
                return;
            }
            long increment = ranking.getIncrement(site, key);
            if (ranking.window.getPaneStartMs(nowEpochMs) > previousEpochMs && slot.splitAtEpochMs != nowEpochMs) {
                // A pane has ended within the tick. How the increment divides is binomial, and costs a typical
                // residual.
                slot.splitAtEpochMs = nowEpochMs;
                double variance = (double) increment * ranking.getEventWeight(key) / 6;
                if (increment > 0) {
                    CountEstimate.writeResidual(message, Math.round(0.8 * Math.sqrt(variance)), variance);
                }
            }
            if (ranking.getExpiredWeight(site) > 0
                    && slot.knownSinceEpochMs
                            > ranking.getPreviousCoverage(site).windowStartMs()) {
                long previousCount = ranking.getPreviousCount(site, key);
                double expected = (double) previousCount
                        * CountEncoding.getExpiredShare(ranking.getPreviousCoverage(site), ranking.getCoverage(site));
                long expired = previousCount + increment - ranking.counts[site][key];
                // One bit says that nothing has expired, as is usual for a key that is new.
                message.writeBoolean(expired > 0);
                if (expired > 0) {
                    CountEstimate.writeResidual(
                            message, expired - Math.round(expected), expected * ranking.getEventWeight(key));
                }
            }
        }

        private Slot writeIncrement(BitWriter message, int site, int key) {
            Slot slot = stream.slots[site][key];
            long increment = ranking.getIncrement(site, key);
            if (slot == null || slot.sentAtEpochMs < previousEpochMs) {
                double share = (double) increment / Math.max(1, (double) ranking.getAddedWeight(site));
                slot = new Slot(new CountEstimate(share, ranking.getEventWeight(key)));
                slot.knownSinceEpochMs = previousEpochMs;
                stream.slots[site][key] = slot;
                CountEstimate.writeMagnitude(message, increment);
            } else if (slot.sentAtEpochMs != nowEpochMs) {
                slot.estimate.writeChange(message, increment, ranking.getAddedWeight(site), 0, 0);
            }
            slot.sentAtEpochMs = nowEpochMs;
            return slot;
        }
    }
}
