package io.edgetopk.benchmarks.wan.traffic;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The counts of all sites, advanced on demand by Poisson increments instead of event by event.
 *
 * <p>The seed fixes the keys, the rates and their drift. The Poisson noise also depends on the times of the calls.
 */
public final class Traffic {
    private static final double LOAD_TIME_CONSTANT_SECONDS = 60;

    /** Events are saved in batches at this interval, which also lets sites share the integrals of popularity. */
    private static final double BATCH_INTERVAL_SECONDS = 0.005;

    private final TrafficSpec spec;
    private final Catalogue catalogue;
    private final Popularity popularity;
    private final @Nullable FlashCrowd crowd;
    private final Site[] sites;
    private final float[] means;
    private final int[] scratchIndexes;

    private final class Site {
        final SplittableRandom random;
        final PoissonSampler poisson;
        final MeanRevertingWalk load;
        final long[] counts = new long[catalogue.getKeyCount()];
        double[] integrals = new double[catalogue.getKeyCount()];
        double seconds = -spec.initialAgeSeconds;
        final double startSeconds;
        long watermark;

        Site(SplittableRandom random) {
            this.random = random;
            this.poisson = new PoissonSampler(random);
            this.load = new MeanRevertingWalk(spec.loadSigma, LOAD_TIME_CONSTANT_SECONDS, random);
            this.startSeconds = seconds + spec.startSpreadSeconds * random.nextDouble();
        }
    }

    public Traffic(TrafficSpec spec, long seed) {
        var random = new SplittableRandom(seed);
        this.spec = spec;
        catalogue = new Catalogue(spec, random.split());
        popularity = new Popularity(spec, catalogue.getKeyCount(), random.split());
        crowd = spec.extraKeys == TrafficSpec.ExtraKeys.FLASH_CROWD
                ? new FlashCrowd(spec, catalogue, random.split())
                : null;
        means = new float[catalogue.getKeyCount()];
        scratchIndexes = new int[catalogue.getKeyCount()];
        sites = new Site[spec.siteCount];
        Arrays.setAll(sites, site -> new Site(random.split()));
    }

    public TrafficSpec getSpec() {
        return spec;
    }

    public Catalogue getCatalogue() {
        return catalogue;
    }

    /** Returns the counts of {@code site} by key index. The next {@link #advance} of that site changes the array. */
    public long[] getCounts(int site) {
        return sites[site].counts;
    }

    public long getWatermark(int site) {
        return sites[site].watermark;
    }

    /** Adds the events of {@code siteIndex} up to {@code timeSeconds}, which must not decrease from call to call. */
    public void advance(int siteIndex, double timeSeconds) {
        Site site = sites[siteIndex];
        double seconds = Math.floor(timeSeconds / BATCH_INTERVAL_SECONDS) * BATCH_INTERVAL_SECONDS;
        double elapsedSeconds = seconds - site.seconds;
        if (elapsedSeconds <= 0) {
            return;
        }
        if (crowd != null) {
            long[] crowdCounts = crowd.getCounts(siteIndex, seconds, () -> projectBoundaryTotal(seconds));
            for (int i = 0; i < crowdCounts.length; i++) {
                site.watermark += crowdCounts[i] - site.counts[spec.modelledKeyCount + i];
                site.counts[spec.modelledKeyCount + i] = crowdCounts[i];
            }
        }
        double load = elapsedSeconds > LOAD_TIME_CONSTANT_SECONDS ? 1 : site.load.advance(elapsedSeconds, site.random);
        load *= Math.min(1, Math.max(0, seconds - site.startSeconds) / elapsedSeconds);
        double[] integrals = popularity.integrateTo(seconds);
        double[] previousIntegrals = site.integrals;
        float[] rates = catalogue.getKeyRates(siteIndex);
        for (int key = 0; key < means.length; key++) {
            means[key] = (float) (rates[key] * load * (integrals[key] - previousIntegrals[key]));
        }
        site.watermark += site.poisson.addDraws(means, site.counts, scratchIndexes)
                + site.poisson.draw(catalogue.getTailRate(siteIndex) * load * elapsedSeconds);
        site.integrals = integrals;
        site.seconds = seconds;
    }

    /** Estimates the midpoint between the totals of the Zipf keys at ranks k - 2 and k - 1. */
    private double projectBoundaryTotal(double seconds) {
        var totals = new double[spec.modelledKeyCount];
        for (Site site : sites) {
            double growth = (spec.initialAgeSeconds + seconds) / Math.max(1, spec.initialAgeSeconds + site.seconds);
            for (int key = 0; key < totals.length; key++) {
                totals[key] += site.counts[key] * growth;
            }
        }
        Arrays.sort(totals);
        return (totals[totals.length - spec.k + 1] + totals[totals.length - spec.k + 2]) / 2;
    }
}
