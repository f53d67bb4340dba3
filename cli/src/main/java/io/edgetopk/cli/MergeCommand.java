package io.edgetopk.cli;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.SiteStatus;
import io.edgetopk.site.MergeApi;
import io.edgetopk.site.mirror.ReplicaDirectory;
import io.edgetopk.site.storage.ForkStep;
import io.edgetopk.site.storage.ForkedDirectory;
import io.edgetopk.site.storage.RetiredDirectory;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.FileDisk;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "merge",
        description = {
            "Add the counts of a stopped site to a running site, and retire it.",
            "They count once, however often the command is interrupted or repeated. DIRECTORY must be the retired"
                    + " site's final one, and cannot be started afterwards. Keep it as the backup of these counts.",
            "If DIRECTORY is that of a replaced process of the receiving site, add the batches that only it has saved."
        })
final class MergeCommand implements Callable<Integer> {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    @Spec
    private CommandSpec spec;

    @Option(names = "--url", required = true, paramLabel = "SITE", description = "Base URL of the receiving site.")
    private URI url;

    @Mixin
    private ConnectionOptions connection;

    @Parameters(
            paramLabel = "DIRECTORY",
            description = "The data directory of the retired site or the replaced process.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
        if (!Files.isDirectory(directory)) {
            throw new IOException(directory + " is not a directory");
        }
        ClientOptions options =
                connection.createBuilder().retryTimeout(RETRY_TIMEOUT).build();
        SiteStatus status = new SiteClient(url, options).getStatus();
        var client = new AdminClient(List.of(url), options);
        try (Disk disk = FileDisk.openExisting(directory)) {
            ReplicaDirectory.completeInstallation(disk);
            if (ForkedDirectory.hasLog(disk, HexFormat.fromHexDigitsToLong(status.logId()))) {
                mergeFork(disk, client, status.site());
            } else {
                mergeRetired(disk, client, status.site());
            }
        }
        return 0;
    }

    private void mergeFork(Disk disk, AdminClient client, String siteId) throws IOException {
        ForkStep.Totals totals = ForkedDirectory.mergeInto(
                disk,
                step -> MergeSender.postStep(
                        client, siteId, MergeApi.FORK_PATH, MergeApi.encodeStep(step), ForkStep.Result.class));
        PrintWriter output = spec.commandLine().getOut();
        output.println("Site " + siteId + " has added " + totals.addedCount() + " events that " + directory
                + " saved after the fork, and had " + totals.presentCount() + " of them already.");
        totals.refusedCounts()
                .forEach((cause, count) -> output.println(count + " events are not merged, because " + cause + "."));
        if (totals.hasLateEvents()) {
            output.println(
                    "Some are in an hour or a day that either process had closed, so its final answer lacks them.");
        }
        if (!totals.refusedCounts().isEmpty()) {
            throw new IOException("site " + siteId + " may lack events of " + directory + ": keep the directory");
        }
    }

    private void mergeRetired(Disk disk, AdminClient client, String siteId) throws IOException {
        try (RetiredDirectory retired = RetiredDirectory.open(disk)) {
            var receiver = new MergeSender(client, siteId);
            boolean isNew = retired.mergeInto(siteId, receiver, new SecureRandom());
            spec.commandLine()
                    .getOut()
                    .println("Site " + siteId + (isNew ? " now counts" : " already counts") + " the "
                            + retired.getWatermark() + " events of " + directory + ".");
            for (String name : retired.listRankingsForOtherLabels(receiver.getLabels())) {
                spec.commandLine()
                        .getOut()
                        .println("Ranking " + name + " is not merged, because site " + siteId
                                + " lacks its labels. It keeps the events that the retired site had reported.");
            }
        }
    }
}
