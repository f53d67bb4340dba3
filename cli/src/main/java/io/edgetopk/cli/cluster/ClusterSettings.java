package io.edgetopk.cli.cluster;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a caller asks of a {@link LocalCluster}. A null value or an empty list keeps that of the cluster in {@code dataDirectory}, or
 * is the default for a new cluster.
 *
 * @param mirrorCount the mirrors of each site
 * @param basePort the lowest port, or 0 for any free range
 * @param siteArguments further arguments of every {@code site} command
 * @param coordinatorArguments further arguments of every {@code coordinator} command
 */
public record ClusterSettings(
        Path dataDirectory,
        @Nullable Integer siteCount,
        @Nullable Integer coordinatorCount,
        @Nullable Integer mirrorCount,
        @Nullable Integer k,
        @Nullable Integer basePort,
        @Nullable Boolean exactCounts,
        List<String> siteArguments,
        List<String> coordinatorArguments) {

    public ClusterSettings {
        dataDirectory = dataDirectory.toAbsolutePath().normalize();
        siteArguments = List.copyOf(siteArguments);
        coordinatorArguments = List.copyOf(coordinatorArguments);
    }

    public static Builder builder(Path dataDirectory) {
        return new Builder(dataDirectory);
    }

    public static final class Builder {
        private final Path dataDirectory;
        private @Nullable Integer siteCount;
        private @Nullable Integer coordinatorCount;
        private @Nullable Integer mirrorCount;
        private @Nullable Integer k;
        private @Nullable Integer basePort;
        private @Nullable Boolean exactCounts;
        private List<String> siteArguments = List.of();
        private List<String> coordinatorArguments = List.of();

        private Builder(Path dataDirectory) {
            this.dataDirectory = dataDirectory;
        }

        public Builder siteCount(@Nullable Integer siteCount) {
            this.siteCount = siteCount;
            return this;
        }

        public Builder coordinatorCount(@Nullable Integer coordinatorCount) {
            this.coordinatorCount = coordinatorCount;
            return this;
        }

        public Builder mirrorCount(@Nullable Integer mirrorCount) {
            this.mirrorCount = mirrorCount;
            return this;
        }

        public Builder k(@Nullable Integer k) {
            this.k = k;
            return this;
        }

        public Builder basePort(@Nullable Integer basePort) {
            this.basePort = basePort;
            return this;
        }

        public Builder exactCounts(@Nullable Boolean exactCounts) {
            this.exactCounts = exactCounts;
            return this;
        }

        public Builder siteArguments(List<String> siteArguments) {
            this.siteArguments = siteArguments;
            return this;
        }

        public Builder coordinatorArguments(List<String> coordinatorArguments) {
            this.coordinatorArguments = coordinatorArguments;
            return this;
        }

        public ClusterSettings build() {
            return new ClusterSettings(
                    dataDirectory,
                    siteCount,
                    coordinatorCount,
                    mirrorCount,
                    k,
                    basePort,
                    exactCounts,
                    siteArguments,
                    coordinatorArguments);
        }
    }
}
