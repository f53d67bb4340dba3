package io.edgetopk.benchmarks.coordinator;

import java.util.List;
import picocli.CommandLine.Option;

/** The options that make a {@link FleetPlan}. */
final class FleetOptions {
    @Option(names = "--sites", defaultValue = "400", description = "Sites of 200,000 events/s on average.")
    private int siteCount;

    @Option(names = "--processes", defaultValue = "1", description = "Processes among which the sites are divided.")
    private int processCount;

    @Option(names = "--threads", defaultValue = "8", description = "Threads of each of those processes.")
    private int threadCount;

    @Option(names = "--flash-crowd", description = "300 keys climb to rank 100 in 30 s, and stay there.")
    private boolean hasFlashCrowd;

    @Option(names = "--flash-start", defaultValue = "0", description = "The second at which the flash crowd starts.")
    private int flashStartSeconds;

    @Option(
            names = "--modelled-objects",
            defaultValue = "5000",
            description = "Objects with counts of their own. Each is sampled at each site in each tick.")
    private int modelledObjectCount;

    @Option(names = "--cdn", description = "Six rankings of CDN records, at 60,000 events/s a site.")
    private boolean hasCdnRankings;

    @Option(
            names = "--cdn-rankings",
            split = ",",
            defaultValue = "hot,hour,heavy,clients,errors",
            description = "The rankings that --cdn adds to the default one.")
    private List<String> cdnRankingNames = List.of();

    @Option(
            names = "--copies",
            defaultValue = "0",
            description = "Further rankings, which repeat the others in turn, each under another filter.")
    private int copyCount;

    @Option(names = "--seed", defaultValue = "1", description = "Seed of the traffic.")
    private long seed;

    FleetPlan createPlan() {
        return new FleetPlan(
                siteCount,
                processCount,
                threadCount,
                hasCdnRankings ? cdnRankingNames : null,
                copyCount,
                hasFlashCrowd ? flashStartSeconds : null,
                modelledObjectCount,
                seed,
                System.currentTimeMillis());
    }
}
