package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.protocol.Key;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/** The keys that appear during a run: segments of live channels, and keys with one event each. */
final class NewKeyModel {
    /** Each channel starts a segment at this interval, and its viewers fetch it within the next 6 s. */
    private static final double SEGMENT_SECONDS = 4;

    private static final double HOT_SECONDS = 6;
    private static final int ALL_REGIONS = -1;

    /** {@code eventsPerSegment} is the mean over all sites together. */
    private record Channel(String path, double eventsPerSegment, int region) {}

    private final TrafficSpec spec;
    private final Catalogue catalogue;
    private final SplittableRandom random;
    private final PoissonSampler poisson;
    private final List<Channel> channels = new ArrayList<>();
    private final IntArrayList segmentKeys = new IntArrayList();
    private final double[] regionRates;

    NewKeyModel(TrafficSpec spec, Catalogue catalogue, SplittableRandom random) {
        this.spec = spec;
        this.catalogue = catalogue;
        this.random = random;
        poisson = new PoissonSampler(random);
        regionRates = new double[spec.regionCount];
        for (int site = 0; site < spec.siteCount; site++) {
            regionRates[site % spec.regionCount] += catalogue.getSiteRate(site);
        }
        double[] audiences = new double[(int) (spec.segmentsPerSecond * SEGMENT_SECONDS)];
        Arrays.setAll(audiences, index -> Math.pow(spec.audienceSpread, random.nextDouble()));
        double eventsPerAudience = spec.videoShare
                * spec.meanEventsPerSecond
                * spec.siteCount
                * SEGMENT_SECONDS
                / Arrays.stream(audiences).sum();
        for (double audience : audiences) {
            boolean isRegional = random.nextDouble() < spec.regionalChannelShare;
            channels.add(new Channel(
                    "/live/" + HexFormat.of().toHexDigits(random.nextInt()) + "/video/1080p/segment-",
                    audience * eventsPerAudience,
                    isRegional ? random.nextInt(Math.min(spec.regionCount, spec.siteCount)) : ALL_REGIONS));
        }
    }

    /** Adds the events of {@code site} between two times. */
    void addEvents(int site, double fromSeconds, double toSeconds, CountChanges changes) {
        int firstSegment = (int) Math.max(0, (fromSeconds - HOT_SECONDS) * spec.segmentsPerSecond);
        for (int segment = firstSegment; segment < toSeconds * spec.segmentsPerSecond; segment++) {
            Channel channel = channels.get(segment % channels.size());
            double startSeconds = segment / spec.segmentsPerSecond;
            double hotSeconds = Math.min(toSeconds, startSeconds + HOT_SECONDS) - Math.max(fromSeconds, startSeconds);
            long count = poisson.draw(
                    Math.max(0, hotSeconds) / HOT_SECONDS * channel.eventsPerSegment() * getShare(channel, site));
            changes.add(getSegmentKey(segment), count, count);
        }
        double floodSeconds = Math.min(toSeconds, spec.singleUseSeconds) - Math.max(0, fromSeconds);
        for (long remaining = Math.round(floodSeconds * spec.singleUseKeysPerSecond); remaining > 0; remaining--) {
            changes.add(catalogue.addKey(Key.of("/search?q=" + HexFormat.of().toHexDigits(random.nextLong()))), 1, 1);
        }
    }

    private double getShare(Channel channel, int site) {
        if (channel.region() == ALL_REGIONS) {
            return catalogue.getSiteRate(site) / (spec.meanEventsPerSecond * spec.siteCount);
        }
        return channel.region() == site % spec.regionCount
                ? catalogue.getSiteRate(site) / regionRates[channel.region()]
                : 0;
    }

    private int getSegmentKey(int segment) {
        while (segmentKeys.size() <= segment) {
            int next = segmentKeys.size();
            segmentKeys.add(catalogue.addKey(
                    Key.of(channels.get(next % channels.size()).path() + (100_000 + next / channels.size()) + ".m4s")));
        }
        return segmentKeys.getInt(segment);
    }
}
