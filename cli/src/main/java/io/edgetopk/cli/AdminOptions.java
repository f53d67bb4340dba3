package io.edgetopk.cli;

import io.edgetopk.client.AdminClient;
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

/** The options of a command that administers the coordinators, and its connection to them. */
final class AdminOptions {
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
            defaultValue = "15s",
            paramLabel = "DURATION",
            description = "Give up if no coordinator is available within this time. Default: ${DEFAULT-VALUE}.")
    private Duration retryTimeout;

    @Mixin
    private ConnectionOptions connection;

    int getUrlCount() {
        return urls.size();
    }

    PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    AdminClient createClient() throws IOException {
        return new AdminClient(
                urls, connection.createBuilder().retryTimeout(retryTimeout).build());
    }

    /** Posts to {@code /v1/admin/<resource>} and prints the result. */
    void postCommand(String resource, @Nullable Object body) throws IOException {
        getOutput()
                .println(createClient()
                        .post("/v1/admin/" + resource, body, Admin.Result.class)
                        .message());
    }
}
