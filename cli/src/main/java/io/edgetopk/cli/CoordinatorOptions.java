package io.edgetopk.cli;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.api.Admin;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of a command that calls the coordinators, and its connection to them. */
final class CoordinatorOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--url",
            required = true,
            split = ",",
            paramLabel = "COORDINATOR",
            description = "Base URL of a coordinator. List all replicas for failover.")
    private List<URI> urls;

    @Option(
            names = "--retry-timeout",
            paramLabel = "DURATION",
            description = "Give up if no coordinator is available within this time. Default: 15s; 5s for top.")
    private Duration retryTimeout;

    @Mixin
    private ConnectionOptions connection;

    CoordinatorOptions() {
        this(Duration.ofSeconds(15));
    }

    CoordinatorOptions(Duration defaultRetryTimeout) {
        retryTimeout = defaultRetryTimeout;
    }

    List<URI> getUrls() {
        return urls;
    }

    ClientOptions.Builder createBuilder() throws IOException {
        return connection.createBuilder().retryTimeout(retryTimeout);
    }

    PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    AdminClient createClient() throws IOException {
        return new AdminClient(urls, createBuilder().build());
    }

    /** Posts to {@code /v1/admin/<resource>} and prints the result. */
    void postCommand(String resource, @Nullable Object body) throws IOException {
        getOutput()
                .println(createClient()
                        .post("/v1/admin/" + resource, body, Admin.Result.class)
                        .message());
    }
}
