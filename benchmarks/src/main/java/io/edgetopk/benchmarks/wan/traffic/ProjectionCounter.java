package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.protocol.Key;
import io.edgetopk.workload.stream.RecordFields;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates the events of one projection at one site.
 *
 * <p>An event of the tail becomes a single-use key if its weight could pass the site's border, which happens while a
 * ranking's total is small. Otherwise it only adds to the total.
 */
final class ProjectionCounter {
    private static final long[] SIZES = RecordFields.getObjectSizes();
    private static final double[] SIZE_SUMS = computePowerSums(1);
    private static final double[] SQUARED_SIZE_SUMS = computePowerSums(2);

    final Projection projection;
    final long firstSingleUseId;

    /** The ids of the single-use keys that a query has returned. Nobody can know the name of another. */
    final Map<Key, Long> revealedIds = new ConcurrentHashMap<>();

    final LocatorTable revealedLocators = new LocatorTable();

    private final SplittableRandom random;
    private final PoissonSampler poisson;
    private long[][] chunks = new long[0][];

    /** Whether no snapshot refers to each chunk. */
    private boolean[] isWritable = new boolean[0];

    private int[] singleUseWeights = new int[0];
    private int singleUseCount;
    private int maxSingleUseWeight;
    private long weight;
    private long eventCount;
    private @Nullable CountSnapshot snapshot;

    ProjectionCounter(Projection projection, KeyTable table, SplittableRandom random) {
        this.projection = projection;
        this.random = random;
        poisson = new PoissonSampler(random);
        firstSingleUseId = table.reserveSingleUseIds(projection.keyField() == Projection.KeyField.CLIENT);
    }

    long getWeight() {
        return weight;
    }

    /** @param minVisibleWeight gives, for the number of the tail's events, the weight from which one gets a key */
    void addEvents(List<SampledEvents> eventsByStatus, LongToDoubleFunction minVisibleWeight) {
        snapshot = null;
        List<SampledEvents> accepted = eventsByStatus.stream()
                .filter(events -> projection.acceptsStatus(events.status))
                .toList();
        long addedCount =
                accepted.stream().mapToLong(events -> events.eventCount).sum();
        eventCount += addedCount;
        if (projection.keyField() == Projection.KeyField.REQUEST_ID) {
            addEqualTail(addedCount, 1, 0);
            return;
        }
        accepted.forEach(this::addRows);
        long tailCount = accepted.stream().mapToLong(events -> events.tailCount).sum();
        double minWeight = minVisibleWeight.applyAsDouble(tailCount);
        for (SampledEvents events : accepted) {
            if (!projection.isWeighted()) {
                addEqualTail(events.tailCount, 1, minWeight);
            } else if (events.status == IntervalSampler.STATUS_OK) {
                addSizedTail(events.tailCount, 1, minWeight);
            } else if (events.status == IntervalSampler.STATUS_PARTIAL) {
                addSizedTail(events.tailCount, 0.5, minWeight);
            } else {
                addEqualTail(events.tailCount, RecordFields.ERROR_BYTES, minWeight);
            }
        }
    }

    CountSnapshot takeSnapshot() {
        if (snapshot == null) {
            Arrays.fill(isWritable, false);
            snapshot = new CountSnapshot(
                    chunks.clone(), singleUseWeights, singleUseCount, maxSingleUseWeight, weight, eventCount);
        }
        return snapshot;
    }

    private void addRows(SampledEvents events) {
        long[] weights = projection.isWeighted() ? events.bytes : events.counts;
        long sum = 0;
        for (int row = 0; row < events.rowCount; row++) {
            int chunkIndex = events.keyIndexes[row] / CountSnapshot.CHUNK_SIZE;
            if (chunkIndex >= chunks.length || !isWritable[chunkIndex]) {
                copyChunk(chunkIndex);
            }
            chunks[chunkIndex][events.keyIndexes[row] % CountSnapshot.CHUNK_SIZE] += weights[row];
            sum += weights[row];
        }
        weight += sum;
    }

    private void copyChunk(int chunkIndex) {
        int chunkCount = chunks.length;
        if (chunkIndex >= chunkCount) {
            chunks = Arrays.copyOf(chunks, chunkIndex + 1);
            Arrays.fill(chunks, chunkCount, chunks.length, CountSnapshot.ZERO_CHUNK);
            isWritable = Arrays.copyOf(isWritable, chunks.length);
        }
        chunks[chunkIndex] = chunks[chunkIndex].clone();
        isWritable[chunkIndex] = true;
    }

    private void addEqualTail(long count, int eventWeight, double minWeight) {
        if (eventWeight < minWeight) {
            weight += count * eventWeight;
            return;
        }
        for (long remaining = count; remaining > 0; remaining--) {
            addSingleUseKey(eventWeight);
        }
    }

    /** Adds {@code count} events, each with {@code sizeFraction} of the size of a random object. */
    private void addSizedTail(long count, double sizeFraction, double minWeight) {
        int position = Arrays.binarySearch(SIZES, (long) (minWeight / sizeFraction));
        int smallSizeCount = position >= 0 ? position : -position - 1;
        double eventsPerSize = (double) count / SIZES.length;
        for (long remaining = poisson.draw(eventsPerSize * (SIZES.length - smallSizeCount));
                remaining > 0;
                remaining--) {
            addSingleUseKey(
                    (int) Math.ceil(sizeFraction * (double) SIZES[random.nextInt(smallSizeCount, SIZES.length)]));
        }
        double noise = Math.sqrt(eventsPerSize * SQUARED_SIZE_SUMS[smallSizeCount]) * random.nextGaussian();
        weight += (long) (sizeFraction * Math.max(0, eventsPerSize * SIZE_SUMS[smallSizeCount] + noise));
    }

    private void addSingleUseKey(int keyWeight) {
        singleUseWeights = IntArrays.grow(singleUseWeights, singleUseCount + 1);
        singleUseWeights[singleUseCount++] = keyWeight;
        maxSingleUseWeight = Math.max(maxSingleUseWeight, keyWeight);
        weight += keyWeight;
    }

    /** Returns, for each n, the sum over the n smallest sizes. */
    private static double[] computePowerSums(int exponent) {
        double[] sums = new double[SIZES.length + 1];
        for (int index = 0; index < SIZES.length; index++) {
            sums[index + 1] = sums[index] + Math.pow((double) SIZES[index], exponent);
        }
        return sums;
    }
}
