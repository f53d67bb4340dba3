package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.Projection;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates the least that any protocol with one message a tick could send. It is no algorithm, and no proved bound.
 *
 * <p>It knows every key's rate, the true order and what expires, and needs no plan and no round. It names only the
 * first k + 1 keys of each ranking, once on each link. Each site reports such a key to a resolution of the gap to its
 * nearest neighbour over the number of sites, once for the rankings of one projection, at the entropy of its noise.
 */
final class Floor {
    private final Links links;
    private final List<LinkEncoding> encodings;
    private final double[] pendingBits;

    Floor(Links links) {
        this.links = links;
        encodings = links.createEncodings();
        pendingBits = new double[encodings.size()];
    }

    void runTick(List<RankingCounts> rankings) {
        Map<Projection, Int2DoubleMap> resolutions = new HashMap<>();
        Map<Projection, RankingCounts> sources = new HashMap<>();
        for (RankingCounts ranking : rankings) {
            sources.putIfAbsent(ranking.projection, ranking);
            addResolutions(
                    ranking, resolutions.computeIfAbsent(ranking.projection, unused -> new Int2DoubleOpenHashMap()));
            for (int key : ranking.getTrueRanking(ranking.k + 1)) {
                encodings.forEach(encoding -> encoding.addName(key));
            }
        }
        resolutions.forEach(
                (projection, byKey) -> addEntropy(sources.getOrDefault(projection, rankings.get(0)), byKey));
        links.startRanking();
        for (int site = 0; site < pendingBits.length; site++) {
            long byteCount = (long) (pendingBits[site] / Byte.SIZE);
            pendingBits[site] -= (double) (byteCount * Byte.SIZE);
            links.sendUp(site, byteCount);
        }
    }

    private static void addResolutions(RankingCounts ranking, Int2DoubleMap resolutions) {
        int[] order = ranking.getTrueRanking(ranking.k + 1);
        for (int rank = 1; rank < order.length; rank++) {
            double gap = (double) (ranking.totals[order[rank - 1]] - ranking.totals[order[rank]]);
            double resolution = Math.max(1, gap / ranking.siteCount);
            resolutions.mergeDouble(order[rank - 1], resolution, Math::min);
            resolutions.mergeDouble(order[rank], resolution, Math::min);
        }
    }

    private void addEntropy(RankingCounts ranking, Int2DoubleMap resolutions) {
        for (int site = 0; site < pendingBits.length; site++) {
            pendingBits[site] += computeEntropyBits((double) ranking.getAddedWeight(site), 1);
            for (Int2DoubleMap.Entry entry : resolutions.int2DoubleEntrySet()) {
                int key = entry.getIntKey();
                double variance = (double) ranking.getIncrement(site, key) * ranking.getEventWeight(key);
                pendingBits[site] += computeEntropyBits(variance, entry.getDoubleValue());
            }
        }
    }

    /** That of a normal variate that is rounded to {@code resolution}, continued to 0 for a variance of 0. */
    private static double computeEntropyBits(double variance, double resolution) {
        return Math.log1p(2 * Math.PI * Math.E * variance / (resolution * resolution)) / (2 * Math.log(2));
    }
}
