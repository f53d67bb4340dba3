package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.protocol.Key;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The modelled keys, and the mean rate of each at each site.
 *
 * <p>Keys are identified by index: first the Zipf keys with the largest share in any region, then the extra keys, then new content. All
 * other keys form the tail, which only advances the watermark.
 */
public final class Catalogue {
    private static final int CANDIDATES_PER_MODELLED_KEY = 50;
    private static final int NEAR_BOUNDARY_KEY_COUNT = 200;
    private static final int JUST_BELOW_KEY_COUNT = 5_000;

    private final TrafficSpec spec;
    private final List<Key> keys = new ArrayList<>();
    private final Object2IntOpenHashMap<Key> indexes = new Object2IntOpenHashMap<>();
    private final double[] siteRates;
    private final float[][] keyRates;
    private final double[] tailRates;
    private final double maxTailShare;

    Catalogue(TrafficSpec spec, SplittableRandom random) {
        this.spec = spec;
        indexes.defaultReturnValue(-1);
        while (keys.size() < spec.modelledKeyCount + getExtraKeyCount(spec)) {
            addKey(KeyNames.draw(random, spec.keyLength));
        }
        siteRates = drawSiteRates(random);

        double[][] regionShares = drawRegionShares(random);
        double[] scores = Arrays.stream(regionShares)
                .mapToDouble(shares -> Arrays.stream(shares).max().orElseThrow())
                .toArray();
        int[] selection = IntStream.range(0, scores.length).toArray();
        IntArrays.stableSort(selection, (a, b) -> Double.compare(scores[b], scores[a]));
        boolean hasTail = spec.modelledKeyCount < spec.catalogueSize;
        maxTailShare = hasTail ? scores[selection[spec.modelledKeyCount]] : 0;

        keyRates = new float[spec.siteCount][keys.size()];
        tailRates = new double[spec.siteCount];
        for (int site = 0; site < spec.siteCount; site++) {
            double modelledShare = 0;
            for (int i = 0; i < spec.modelledKeyCount; i++) {
                double share = regionShares[selection[i]][site % spec.regionCount] * drawFactor(random, spec.siteSigma);
                keyRates[site][i] = (float) (share * siteRates[site] * (1 - spec.videoShare));
                modelledShare += share;
            }
            tailRates[site] = hasTail ? Math.max(0, 1 - modelledShare) * siteRates[site] * (1 - spec.videoShare) : 0;
        }
        drawExtraKeyRates(random);
    }

    public int getKeyCount() {
        return keys.size();
    }

    public Key getKey(int index) {
        return keys.get(index);
    }

    /** Returns the index of {@code key}, or -1 if it is not modelled. */
    public int findIndex(Key key) {
        return indexes.getInt(key);
    }

    /** Returns the share of a region's events that the most popular key of the tail has. */
    public double getMaxTailShare() {
        return maxTailShare;
    }

    /** Returns the index of {@code key}, which has no rate here. */
    int addKey(Key key) {
        indexes.put(key, keys.size());
        keys.add(key);
        return keys.size() - 1;
    }

    double getSiteRate(int site) {
        return siteRates[site];
    }

    float[] getKeyRates(int site) {
        return keyRates[site];
    }

    double getTailRate(int site) {
        return tailRates[site];
    }

    /** Returns the sum of the Zipf weights, by which each weight is divided to give a share. */
    public static double sumZipfWeights(TrafficSpec spec) {
        double sum = 0;
        for (int rank = spec.catalogueSize; rank >= 1; rank--) {
            sum += Math.pow(rank, -spec.zipfExponent);
        }
        return sum;
    }

    static double drawFactor(SplittableRandom random, double sigma) {
        return Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
    }

    private static int getExtraKeyCount(TrafficSpec spec) {
        return switch (spec.extraKeys) {
            case NONE -> 0;
            case FLASH_CROWD -> FlashCrowd.KEY_COUNT;
            case SINGLE_SITE, EVENLY_SPREAD -> NEAR_BOUNDARY_KEY_COUNT;
            case JUST_BELOW_RANK_K -> JUST_BELOW_KEY_COUNT;
            case LIVE_SEGMENTS -> (int) spec.extraKeysDurationSeconds;
        };
    }

    private double[] drawSiteRates(SplittableRandom random) {
        var rates = new double[spec.siteCount];
        Arrays.setAll(rates, site -> drawFactor(random, spec.siteSizeSigma));
        double scale = spec.meanEventsPerSecond / Arrays.stream(rates).average().orElseThrow();
        return Arrays.stream(rates).map(rate -> rate * scale).toArray();
    }

    /** Returns the share of each candidate key in each region. */
    private double[][] drawRegionShares(SplittableRandom random) {
        double weightSum = sumZipfWeights(spec);
        int candidateCount = Math.min(spec.catalogueSize, CANDIDATES_PER_MODELLED_KEY * spec.modelledKeyCount);
        var shares = new double[candidateCount][spec.regionCount];
        for (int i = 0; i < candidateCount; i++) {
            double share = Math.pow(i + 1, -spec.zipfExponent) / weightSum;
            Arrays.setAll(shares[i], region -> share * drawFactor(random, spec.regionSigma));
        }
        return shares;
    }

    private void drawExtraKeyRates(SplittableRandom random) {
        double boundaryRate = findBoundaryRate();
        for (int key = spec.modelledKeyCount; key < keys.size(); key++) {
            double totalRate = boundaryRate
                    * (spec.extraKeys == TrafficSpec.ExtraKeys.JUST_BELOW_RANK_K
                            ? random.nextDouble(0.7, 0.98)
                            : drawFactor(random, 0.5));
            double[] weights = switch (spec.extraKeys) {
                case SINGLE_SITE, JUST_BELOW_RANK_K -> createUnitVector(random.nextInt(spec.siteCount));
                case EVENLY_SPREAD -> siteRates;
                default -> drawRegionalWeights(random);
            };
            double weightSum = Arrays.stream(weights).sum();
            for (int site = 0; site < spec.siteCount; site++) {
                keyRates[site][key] = (float) (totalRate * weights[site] / weightSum);
            }
        }
    }

    /** Returns the total rate of the Zipf key at rank k. */
    private double findBoundaryRate() {
        var totals = new double[spec.modelledKeyCount];
        for (float[] rates : keyRates) {
            Arrays.setAll(totals, key -> totals[key] + rates[key]);
        }
        Arrays.sort(totals);
        return totals[Math.max(0, totals.length - spec.k)];
    }

    private double[] createUnitVector(int site) {
        var weights = new double[spec.siteCount];
        weights[site] = 1;
        return weights;
    }

    private double[] drawRegionalWeights(SplittableRandom random) {
        var regionFactors = new double[spec.regionCount];
        Arrays.setAll(regionFactors, region -> drawFactor(random, spec.regionSigma));
        var weights = new double[spec.siteCount];
        Arrays.setAll(
                weights,
                site -> siteRates[site] * regionFactors[site % spec.regionCount] * drawFactor(random, spec.siteSigma));
        return weights;
    }
}
