package io.edgetopk.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import io.edgetopk.site.SiteServerSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The node counts, options and ports of a local cluster, kept in its data directory as {@code layout.json}. Node indexes start
 * at 0. Coordinator i serves HTTP on {@code basePort + i}, site links on {@code basePort + 10 + i} and Raft on
 * {@code basePort + 20 + i}; site i serves HTTP on {@code basePort + 100 + i}. Two ports for each mirror follow the sites.
 *
 * @param initialized whether the coordinators have been told to form the cluster, which must happen only once
 */
record ClusterLayout(
        int formatVersion,
        int siteCount,
        int coordinatorCount,
        int mirrorCount,
        int k,
        int basePort,
        boolean initialized,
        boolean exactCounts,
        List<String> siteArguments,
        List<String> coordinatorArguments) {

    private static final String FILE_NAME = "layout.json";
    private static final int FORMAT_VERSION = 2;
    private static final int SITE_LINK_OFFSET = 10;
    private static final int RAFT_OFFSET = 20;
    private static final int SITE_OFFSET = 100;
    private static final int PORTS_PER_MIRROR = 2;
    private static final int MAX_SITE_COUNT = 5000;
    private static final int MAX_COORDINATOR_COUNT = 9;
    private static final int MAX_PORT = 65535;
    private static final ClusterLayout DEFAULT =
            new ClusterLayout(FORMAT_VERSION, 5, 3, 0, 100, 7000, false, false, List.of(), List.of());

    /** Format version 1 has no arguments. */
    ClusterLayout {
        siteArguments = requireNonNullElse(siteArguments, List.of());
        coordinatorArguments = requireNonNullElse(coordinatorArguments, List.of());
    }

    /**
     * Combines {@code settings} with the layout stored in their data directory, if there is one.
     *
     * @throws IllegalArgumentException if a setting is out of range or contradicts the stored cluster
     */
    static ClusterLayout resolve(ClusterSettings settings) throws IOException {
        Path file = settings.dataDirectory().resolve(FILE_NAME);
        boolean exists = Files.exists(file);
        ClusterLayout stored = readStored(file);
        if (stored.formatVersion < 1 || stored.formatVersion > FORMAT_VERSION) {
            throw new IOException(
                    file + " has format_version=" + stored.formatVersion + ", expected 1 to " + FORMAT_VERSION);
        }
        int siteCount = requireNonNullElse(settings.siteCount(), stored.siteCount);
        int coordinatorCount = requireNonNullElse(settings.coordinatorCount(), stored.coordinatorCount);
        int mirrorCount = requireNonNullElse(settings.mirrorCount(), stored.mirrorCount);
        int k = requireNonNullElse(settings.k(), stored.k);
        int basePort = requireNonNullElse(settings.basePort(), stored.basePort);
        checkRange("--sites", siteCount, 1, MAX_SITE_COUNT);
        checkRange("--coordinators", coordinatorCount, 1, MAX_COORDINATOR_COUNT);
        checkRange("--mirrors", mirrorCount, 0, SiteServerSettings.MAX_MIRROR_COUNT);
        checkRange("--k", k, 1, 10_000);
        if (exists && (siteCount < stored.siteCount || coordinatorCount != stored.coordinatorCount)) {
            throw new IllegalArgumentException(settings.dataDirectory() + " holds a cluster of --sites "
                    + stored.siteCount + " --coordinators " + stored.coordinatorCount
                    + ": it can be reopened with more sites, but not with fewer or with other coordinators");
        }
        if (mirrorCount < stored.mirrorCount) {
            throw new IllegalArgumentException(settings.dataDirectory() + " holds a cluster of --mirrors "
                    + stored.mirrorCount + ": it can be reopened with more mirrors, but not with fewer");
        }
        int portCount = SITE_OFFSET + siteCount * (1 + PORTS_PER_MIRROR * mirrorCount);
        if (basePort == 0) {
            basePort = Ports.reserveFreeRange(portCount);
        }
        checkRange("--base-port", basePort, 1, MAX_PORT + 1 - portCount);
        return new ClusterLayout(
                FORMAT_VERSION,
                siteCount,
                coordinatorCount,
                mirrorCount,
                k,
                basePort,
                stored.initialized,
                requireNonNullElse(settings.exactCounts(), stored.exactCounts),
                settings.siteArguments().isEmpty() ? stored.siteArguments : settings.siteArguments(),
                settings.coordinatorArguments().isEmpty()
                        ? stored.coordinatorArguments
                        : settings.coordinatorArguments());
    }

    /** New arguments are stored only once the nodes have accepted them. */
    ClusterLayout withStoredArguments(Path dataDirectory) throws IOException {
        ClusterLayout stored = readStored(dataDirectory.resolve(FILE_NAME));
        return new ClusterLayout(
                formatVersion,
                siteCount,
                coordinatorCount,
                mirrorCount,
                k,
                basePort,
                initialized,
                exactCounts,
                stored.siteArguments,
                stored.coordinatorArguments);
    }

    void saveTo(Path dataDirectory) throws IOException {
        JsonFiles.writeJsonAtomically(dataDirectory.resolve(FILE_NAME), this);
    }

    ClusterLayout toInitialized() {
        return new ClusterLayout(
                formatVersion,
                siteCount,
                coordinatorCount,
                mirrorCount,
                k,
                basePort,
                true,
                exactCounts,
                siteArguments,
                coordinatorArguments);
    }

    int getCoordinatorPort(int index) {
        return basePort + index;
    }

    int getSiteLinkPort(int index) {
        return basePort + SITE_LINK_OFFSET + index;
    }

    int getRaftPort(int index) {
        return basePort + RAFT_OFFSET + index;
    }

    int getSitePort(int index) {
        return basePort + SITE_OFFSET + index;
    }

    int getMirrorPort(int siteIndex, int mirrorIndex) {
        return getSitePort(siteCount) + PORTS_PER_MIRROR * (siteIndex * mirrorCount + mirrorIndex);
    }

    int getMirrorLinkPort(int siteIndex, int mirrorIndex) {
        return getMirrorPort(siteIndex, mirrorIndex) + 1;
    }

    List<Integer> getAllPorts() {
        IntStream coordinatorPorts = IntStream.range(0, coordinatorCount)
                .flatMap(index -> IntStream.of(getCoordinatorPort(index), getSiteLinkPort(index), getRaftPort(index)));
        return IntStream.concat(coordinatorPorts, IntStream.range(getSitePort(0), getMirrorPort(siteCount, 0)))
                .boxed()
                .toList();
    }

    private static ClusterLayout readStored(Path file) throws IOException {
        return Files.exists(file) ? JsonFiles.readJson(file, ClusterLayout.class) : DEFAULT;
    }

    private static void checkRange(String option, int value, int min, int max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(option + " " + value + " must be between " + min + " and " + max);
        }
    }
}
