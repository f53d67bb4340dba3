package io.edgetopk.workload.stream;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Random access to the events of one site. A position is the number of events before an event, so the events up to
 * watermark {@code w} are those at positions {@code [0, w)}. Not thread-safe.
 *
 * <p>The flash crowd arrives in bursts that hold each of its keys once. Only a burst that a watermark splits can make
 * their counts differ, so they stay within a few counts of each other whichever watermarks the sites report.
 */
public final class SiteStream {
    /** Stands for the key of an event that no other event shares. */
    public static final int SINGLE_USE = -1;

    private static final int MS_PER_SECOND = 1000;

    private final Workload workload;
    private final SiteSchedule schedule;
    private final RandomSequence keySamples;
    private final RandomSequence contentSamples;
    private final int siteIndex;
    private final double[] weights;
    private AliasTable table;
    private int tableDriftStepCount;

    SiteStream(Workload workload, int siteIndex, RandomSequence random) {
        this.workload = workload;
        schedule = workload.createSchedule(siteIndex);
        keySamples = random.derive("draw");
        contentSamples = random.derive("new content");
        this.siteIndex = siteIndex;
        weights = workload.createWeights(siteIndex);
        table = new AliasTable(weights);
    }

    /** Returns the number of events that are due within {@code timeMs} of the start of the stream. */
    public long getPositionAt(long timeMs) {
        return schedule.getPositionAt(timeMs);
    }

    /** Returns the stream time, rounded down, at which {@code position} events are due. */
    public long getTimeMsAt(long position) {
        int second = schedule.findSecond(position);
        long start = schedule.getStartPosition(second);
        long eventCount = schedule.getStartPosition(second + 1) - start;
        return (long) second * MS_PER_SECOND + (position - start) * MS_PER_SECOND / eventCount;
    }

    /** Returns the keys of {@code count} events from {@code position}. */
    public List<String> readKeys(long position, int count) {
        int[] keyIds = new int[count];
        readKeyIds(position, keyIds, count);
        List<String> keys = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            keys.add(getKey(keyIds[index], position + index));
        }
        return keys;
    }

    /** Returns the key of the event at {@code position}, whose ID is {@code keyId}. */
    public String getKey(int keyId, long position) {
        byte[] buffer = new byte[workload.getKeyFormat().getMaxWriteLength()];
        return new String(buffer, 0, writeLine(keyId, position, buffer, 0) - 1, StandardCharsets.UTF_8);
    }

    /** Writes that key and a line feed, as {@link KeyFormat#writeLine} does. */
    public int writeLine(int keyId, long position, byte[] buffer, int offset) {
        return keyId == SINGLE_USE
                ? workload.getKeyFormat()
                        .writeSingleUseLine(position * workload.getSiteCount() + siteIndex, buffer, offset)
                : workload.getKeyFormat().writeLine(keyId, buffer, offset);
    }

    /** Returns the exclusive upper bound of the key IDs of the first {@code eventCount} events. */
    public int getKeyIdLimit(long eventCount) {
        return workload.getNewContent().getKeyIdLimit(schedule.findSecond(eventCount));
    }

    /** Writes the key IDs of {@code count} events from {@code position} to the start of {@code keyIds}. */
    public void readKeyIds(long position, int[] keyIds, int count) {
        int from = 0;
        while (from < count) {
            int second = schedule.findSecond(position + from);
            int to = (int) Math.min(count, schedule.getStartPosition(second + 1) - position);
            updateTable(second);
            writeOrdinaryKeys(position, keyIds, from, to);
            if (!workload.getNewContent().isEmpty()) {
                overwriteNewContent(second, position, keyIds, from, to);
            }
            overwriteCrowdKeys(second, position, keyIds, from, to);
            from = to;
        }
    }

    private void updateTable(int second) {
        int stepCount = workload.getDriftStepCount(second);
        if (stepCount != tableDriftStepCount) {
            table = new AliasTable(workload.applyDrift(weights, second));
            tableDriftStepCount = stepCount;
        }
    }

    /** Sets {@code keyIds[i]} for each {@code i} in {@code [from, to)} to the draw at {@code basePosition + i}. */
    private void writeOrdinaryKeys(long basePosition, int[] keyIds, int from, int to) {
        int groupSize = workload.getGroupSize();
        if (groupSize == 1) { // Avoids two divisions for each event.
            for (int index = from; index < to; index++) {
                keyIds[index] = sampleRank(basePosition + index);
            }
            return;
        }
        for (int index = from; index < to; index++) {
            long position = basePosition + index;
            keyIds[index] = sampleRank(position / groupSize) * groupSize + (int) (position % groupSize);
        }
    }

    private int sampleRank(long sampleIndex) {
        long bits = keySamples.getLong(sampleIndex);
        return workload.getBuckets().getRank(table.sampleIndex(bits), bits >>> AliasTable.RANDOM_BITS);
    }

    private void overwriteNewContent(int second, long basePosition, int[] keyIds, int from, int to) {
        long start = schedule.getStartPosition(second);
        double msPerEvent = (double) MS_PER_SECOND / (schedule.getStartPosition(second + 1) - start);
        for (int index = from; index < to; index++) {
            long position = basePosition + index;
            long timeMs = (long) second * MS_PER_SECOND + (long) ((position - start) * msPerEvent);
            keyIds[index] = workload.getNewContent()
                    .selectKey(siteIndex, keyIds[index], timeMs, contentSamples.getLong(position));
        }
    }

    /** Writes the parts of the bursts of {@code second}, which are evenly spaced, that fall in {@code [from, to)}. */
    private void overwriteCrowdKeys(int second, long basePosition, int[] keyIds, int from, int to) {
        long crowdStart = schedule.getCrowdStartPosition(second);
        long crowdEventCount = schedule.getCrowdStartPosition(second + 1) - crowdStart;
        if (crowdEventCount == 0) {
            return;
        }
        int crowdSize = workload.getCrowdSize();
        int firstCrowdKeyId = workload.getSettings().keyCount();
        long burstCount = schedule.getBurstCount(second);
        long secondStart = schedule.getStartPosition(second);
        long burstSpacing = schedule.getBurstSpacing(second);
        long firstBurst = (basePosition + from - secondStart) / burstSpacing;
        long lastBurst = Math.min(burstCount - 1, (basePosition + to - 1 - secondStart) / burstSpacing);
        for (long burst = firstBurst; burst <= lastBurst; burst++) {
            long burstIndex = secondStart + burst * burstSpacing - basePosition;
            long burstEnd = Math.min(to, burstIndex + Math.min(crowdSize, crowdEventCount - burst * crowdSize));
            for (long index = Math.max(from, burstIndex); index < burstEnd; index++) {
                long crowdPosition = crowdStart + burst * crowdSize + index - burstIndex;
                keyIds[(int) index] = firstCrowdKeyId + schedule.getCrowdKeyIndex(crowdPosition);
            }
        }
    }
}
