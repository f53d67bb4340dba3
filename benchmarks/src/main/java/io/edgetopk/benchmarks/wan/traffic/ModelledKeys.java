package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.workload.stream.LiveChannels;
import io.edgetopk.workload.stream.NewContent;
import io.edgetopk.workload.stream.RecordFields;
import io.edgetopk.workload.stream.Workload;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The keys of a workload that have counts of their own: every segment, the flash crowd, the most active clients, and
 * the objects that can come near a site's border by requests or by bytes. All others are the tail.
 */
final class ModelledKeys {
    /** Two sites of each region are enough to find the regional favourites. */
    private static final int SURVEYED_SITE_COUNT = 24;

    /** The next client has a sixteenth of the share of the 100th. */
    private static final int SKEWED_CLIENT_COUNT = 1023;

    private static final long LIFETIME_MS = NewContent.OBJECT_LIFETIME_SECONDS * 1000L;

    /** An object, which has the popularity of {@code rank} from {@code startMs} to {@code endMs} of stream time. */
    record ModelledObject(int keyIndex, int rank, long size, long startMs, long endMs) {}

    final KeyTable table;
    final int[] crowdKeyIndexes;
    final int[] clientKeyIndexes;
    final double[] clientShares;

    private final Workload workload;
    private final NewContent content;
    private final RecordFields fields;
    private final double meanSize =
            Arrays.stream(RecordFields.getObjectSizes()).average().orElseThrow();
    private final double[] peakWeights;
    private final double minImportance;
    private final int[] ranksByReplacementTime;

    /** In order of both {@code startMs} and {@code endMs}. */
    private final List<ModelledObject> objects = new ArrayList<>();

    private final KeyTable.Allocator objectAllocator;
    private final KeyTable.Allocator segmentAllocator;
    private final IntArrayList segmentKeyIndexes = new IntArrayList();
    private int generationCount;

    ModelledKeys(Workload workload, TrafficSpec spec) {
        this.workload = workload;
        content = workload.getNewContent();
        fields = workload.getRecordFields(0);
        table = new KeyTable(workload.getKeyFormat());
        objectAllocator = table.new Allocator();
        segmentAllocator = table.new Allocator();
        peakWeights = new double[content.getObjectShare() > 0 ? workload.getHeadCount() : 0];
        for (int site = 0; site < Math.min(SURVEYED_SITE_COUNT, spec.siteCount); site++) {
            double[] weights = workload.createWeights(site);
            Arrays.setAll(peakWeights, rank -> Math.max(peakWeights[rank], weights[rank]));
        }
        minImportance = IntStream.range(0, peakWeights.length)
                .mapToDouble(rank -> computeImportance(rank, rank))
                .sorted()
                .skip(Math.max(0, peakWeights.length - spec.modelledObjectCount))
                .findFirst()
                .orElse(0);
        ranksByReplacementTime = IntStream.range(0, peakWeights.length)
                .boxed()
                .sorted(Comparator.comparingInt(
                        rank -> content.replacesObjects() ? -content.getInitialAgeSeconds(rank) : 0))
                .mapToInt(Integer::intValue)
                .toArray();
        addGeneration();
        KeyTable.Allocator crowdAllocator = table.new Allocator();
        crowdKeyIndexes = IntStream.range(spec.keyCount, spec.keyCount + workload.getCrowdSize())
                .map(keyId -> addObject(crowdAllocator, keyId))
                .toArray();
        int clientCount = spec.flatClientCount > 0 ? spec.flatClientCount : SKEWED_CLIENT_COUNT;
        clientKeyIndexes = IntStream.rangeClosed(1, spec.hasRecords ? clientCount : 0)
                .mapToObj(RecordFields::formatClient)
                .mapToInt(table.new Allocator()::addKey)
                .toArray();
        clientShares = IntStream.rangeClosed(1, clientKeyIndexes.length)
                .mapToDouble(
                        client -> spec.flatClientCount > 0 ? 1.0 / clientCount : RecordFields.getClientShare(client))
                .toArray();
    }

    /** Returns the objects that are requested at some time from {@code fromMs} to {@code toMs}. */
    synchronized List<ModelledObject> findObjects(long fromMs, long toMs) {
        if (!content.replacesObjects()) {
            return objects;
        }
        while ((generationCount - 1) * LIFETIME_MS < toMs) {
            addGeneration();
        }
        return new ArrayList<>(objects.subList(countEndedObjects(fromMs), countEndedObjects(toMs + LIFETIME_MS - 1)));
    }

    synchronized int getSegmentKeyIndex(long segment) {
        while (segmentKeyIndexes.size() <= segment) {
            segmentKeyIndexes.add(addObject(segmentAllocator, content.getSegmentKeyId(segmentKeyIndexes.size())));
        }
        return segmentKeyIndexes.getInt((int) segment);
    }

    /** Adds every key that occurs until the stream time {@code timeMs} to the table. */
    void reserveKeys(long timeMs) {
        findObjects(timeMs, timeMs);
        long segmentCount = content.getChannels().getStartedSegmentCount(timeMs + LiveChannels.SEGMENT_MS);
        if (segmentCount > 0) {
            getSegmentKeyIndex(segmentCount - 1);
        }
    }

    private int addObject(KeyTable.Allocator allocator, int keyId) {
        return allocator.addKey(workload.getKeyFormat().getKey(keyId), fields.getObjectSize(keyId));
    }

    private int countEndedObjects(long timeMs) {
        int low = 0;
        for (int high = objects.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (objects.get(middle).endMs() <= timeMs) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void addGeneration() {
        int generation = generationCount++;
        for (int rank : ranksByReplacementTime) {
            int keyId = content.getObjectKeyId(rank, generation);
            if (computeImportance(rank, keyId) >= minImportance) {
                long startMs = generation * LIFETIME_MS - 1000L * content.getInitialAgeSeconds(rank);
                objects.add(new ModelledObject(
                        addObject(objectAllocator, keyId),
                        rank,
                        fields.getObjectSize(keyId),
                        startMs,
                        content.replacesObjects() ? startMs + LIFETIME_MS : Long.MAX_VALUE));
            }
        }
    }

    private double computeImportance(int rank, int keyId) {
        return peakWeights[rank]
                * (workload.getSettings().hasRecords()
                        ? Math.max(1, (double) fields.getObjectSize(keyId) / meanSize)
                        : 1);
    }
}
