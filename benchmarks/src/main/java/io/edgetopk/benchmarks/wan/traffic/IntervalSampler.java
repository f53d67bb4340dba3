package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.benchmarks.wan.traffic.ModelledKeys.ModelledObject;
import io.edgetopk.workload.stream.LiveChannels;
import io.edgetopk.workload.stream.NewContent;
import io.edgetopk.workload.stream.RecordFields;
import io.edgetopk.workload.stream.SiteSchedule;
import io.edgetopk.workload.stream.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Draws the events of an interval with the distribution of the workload's streams, as one Poisson count for each
 * modelled key and status. A result is valid until the next call.
 */
final class IntervalSampler {
    static final int STATUS_OK = 200;
    static final int STATUS_PARTIAL = 206;

    /** The sum of more uniform variates than this is drawn as a normal one. */
    private static final int MAX_SUMMED_VARIATES = 4;

    private final Workload workload;
    private final NewContent content;
    private final ModelledKeys keys;
    private final SplittableRandom random;
    private final PoissonSampler poisson;
    private final SiteSchedule[] schedules;
    private final double[][] siteWeights;
    private final SampledEvents[] objectEvents;
    private final SampledEvents[] clientEvents;

    /** The expected number of events of the interval that no modelled key has received yet. */
    private double tailMean;

    IntervalSampler(Workload workload, ModelledKeys keys, SplittableRandom random) {
        this.workload = workload;
        this.keys = keys;
        this.random = random;
        content = workload.getNewContent();
        poisson = new PoissonSampler(random);
        schedules = new SiteSchedule[workload.getSiteCount()];
        siteWeights = new double[schedules.length][];
        objectEvents = createBuffers();
        clientEvents = createBuffers();
    }

    /** Returns the events of {@code site} between two stream times, by status and object. */
    List<SampledEvents> sampleObjects(int site, long fromMs, long toMs) {
        Arrays.stream(objectEvents).forEach(SampledEvents::clear);
        if (schedules[site] == null) {
            schedules[site] = workload.createSchedule(site);
        }
        SiteSchedule schedule = schedules[site];
        long from = schedule.getPositionAt(fromMs);
        long to = schedule.getPositionAt(toMs);
        tailMean = (double) (to - from - addCrowd(schedule, from, to));
        double eventsPerMs = tailMean / (double) (toMs - fromMs);
        if (content.getObjectShare() > 0) {
            addObjects(site, fromMs, toMs, eventsPerMs * content.getObjectShare());
        }
        addLiveSegments(site, fromMs, toMs, eventsPerMs * content.getLiveShare());
        if (content.getReplayShare() > 0) {
            addReplayedSegments(fromMs, eventsPerMs * (double) (toMs - fromMs) * content.getReplayShare());
        }
        for (SampledEvents events : objectEvents) {
            events.addTail(poisson.draw(Math.max(0, tailMean) * events.share));
        }
        return Arrays.asList(objectEvents);
    }

    /** Returns the events of the last call of {@link #sampleObjects} by status and client, without their bytes. */
    List<SampledEvents> sampleClients() {
        for (int statusIndex = 0; statusIndex < clientEvents.length; statusIndex++) {
            SampledEvents events = clientEvents[statusIndex];
            events.clear();
            long eventCount = objectEvents[statusIndex].eventCount;
            double remainingShare = 1;
            for (int client = 0; client < keys.clientShares.length; client++) {
                long remainingCount = eventCount - events.eventCount;
                double probability = keys.clientShares[client] / remainingShare;
                long count = Math.min(remainingCount, poisson.draw((double) remainingCount * probability));
                remainingShare -= keys.clientShares[client];
                if (count > 0) {
                    events.addRow(keys.clientKeyIndexes[client], count, 0);
                }
            }
            events.addTail(eventCount - events.eventCount);
        }
        return Arrays.asList(clientEvents);
    }

    /** Adds exactly the crowd's events between two positions, and returns their number. */
    private long addCrowd(SiteSchedule schedule, long from, long to) {
        int crowdSize = workload.getCrowdSize();
        if (crowdSize == 0) {
            return 0;
        }
        long start = schedule.getCrowdPosition(from);
        long end = schedule.getCrowdPosition(to);
        long[] counts = new long[crowdSize];
        Arrays.fill(counts, end / crowdSize - start / crowdSize);
        for (long position = start - start % crowdSize; position < start; position++) {
            counts[schedule.getCrowdKeyIndex(position)]--;
        }
        for (long position = end - end % crowdSize; position < end; position++) {
            counts[schedule.getCrowdKeyIndex(position)]++;
        }
        for (int index = 0; index < crowdSize; index++) {
            long remainingCount = counts[index];
            for (int statusIndex = 0; statusIndex < objectEvents.length; statusIndex++) {
                SampledEvents events = objectEvents[statusIndex];
                long count = statusIndex == objectEvents.length - 1
                        ? remainingCount
                        : Math.min(remainingCount, poisson.draw((double) counts[index] * events.share));
                addRow(events, keys.crowdKeyIndexes[index], count, keys.table.getSize(keys.crowdKeyIndexes[index]));
                remainingCount -= count;
            }
        }
        return end - start;
    }

    private void addObjects(int site, long fromMs, long toMs, double eventsPerMs) {
        if (siteWeights[site] == null) {
            siteWeights[site] = workload.createWeights(site);
        }
        double[] weights = workload.applyDrift(siteWeights[site], Math.toIntExact((fromMs + toMs) / 2000));
        double totalWeight = 0;
        for (double weight : weights) {
            totalWeight += weight;
        }
        double scale = eventsPerMs / totalWeight;
        for (ModelledObject object : keys.findObjects(fromMs, toMs)) {
            long durationMs = Math.min(toMs, object.endMs()) - Math.max(fromMs, object.startMs());
            addKey(object.keyIndex(), object.size(), scale * weights[object.rank()] * (double) durationMs);
        }
    }

    private void addLiveSegments(int site, long fromMs, long toMs, double eventsPerMs) {
        LiveChannels channels = content.getChannels();
        for (int channel = 0; channel < channels.getChannelCount(); channel++) {
            for (long startMs = fromMs; startMs < toMs; ) {
                long segment = channels.getSegment(channel, startMs);
                long endMs = Math.min(toMs, channels.getSegmentEndMs(segment));
                addSegment(segment, eventsPerMs * channels.getShare(site, channel) * (double) (endMs - startMs));
                startMs = endMs;
            }
        }
    }

    private void addReplayedSegments(long timeMs, double mean) {
        long segmentCount = content.getChannels().getStartedSegmentCount(timeMs);
        tailMean -= mean;
        for (SampledEvents events : objectEvents) {
            for (long remaining = poisson.draw(mean * events.share); remaining > 0; remaining--) {
                int keyIndex = keys.getSegmentKeyIndex(random.nextLong(segmentCount));
                addRow(events, keyIndex, 1, keys.table.getSize(keyIndex));
            }
        }
    }

    private void addSegment(long segment, double mean) {
        int keyIndex = keys.getSegmentKeyIndex(segment);
        addKey(keyIndex, keys.table.getSize(keyIndex), mean);
    }

    private void addKey(int keyIndex, long size, double mean) {
        tailMean -= mean;
        for (SampledEvents events : objectEvents) {
            addRow(events, keyIndex, poisson.draw(mean * events.share), size);
        }
    }

    private void addRow(SampledEvents events, int keyIndex, long count, long size) {
        if (count > 0) {
            long byteCount = switch (events.status) {
                case STATUS_OK -> count * size;
                case STATUS_PARTIAL -> count + (long) (sumUniformVariates(count) * (double) size);
                default -> count * RecordFields.ERROR_BYTES;
            };
            events.addRow(keyIndex, count, byteCount);
        }
    }

    private double sumUniformVariates(long count) {
        if (count > MAX_SUMMED_VARIATES) {
            return Math.max(0, (double) count / 2 + Math.sqrt((double) count / 12) * random.nextGaussian());
        }
        double sum = 0;
        for (long remaining = count; remaining > 0; remaining--) {
            sum += random.nextDouble();
        }
        return sum;
    }

    private SampledEvents[] createBuffers() {
        if (!workload.getSettings().hasRecords()) {
            return new SampledEvents[] {new SampledEvents(STATUS_OK, 1)};
        }
        int[] statuses = RecordFields.getStatuses();
        return IntStream.range(0, statuses.length)
                .mapToObj(index -> new SampledEvents(statuses[index], RecordFields.getStatusShare(index)))
                .toArray(SampledEvents[]::new);
    }
}
