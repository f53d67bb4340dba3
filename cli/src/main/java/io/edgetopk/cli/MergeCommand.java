package io.edgetopk.cli;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.SiteClient;
import io.edgetopk.site.SenderFiles;
import io.edgetopk.site.mirror.ReplicaDirectory;
import io.edgetopk.site.storage.RetiredDirectory;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.FileDisk;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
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
                    + " site's final one, and cannot be started afterwards. Keep it as the backup of these counts."
        })
final class MergeCommand implements Callable<Integer> {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    @Spec
    private CommandSpec spec;

    @Option(names = "--url", required = true, paramLabel = "SITE", description = "Base URL of the receiving site.")
    private URI url;

    @Mixin
    private ConnectionOptions connection;

    @Parameters(paramLabel = "DIRECTORY", description = "The data directory of the retired site.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
        if (!Files.isDirectory(directory)) {
            throw new IOException(directory + " is not a directory");
        }
        ClientOptions options =
                connection.createBuilder().retryTimeout(RETRY_TIMEOUT).build();
        String siteId = new SiteClient(url, options).getStatus().site();
        try (Disk disk = FileDisk.openExisting(directory);
                RetiredDirectory retired = openRetired(disk)) {
            retired.addSenders(new SenderFiles(directory).readSenders());
            var receiver = new MergeSender(new AdminClient(List.of(url), options), siteId);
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
        return 0;
    }

    private static RetiredDirectory openRetired(Disk disk) throws IOException {
        ReplicaDirectory.completeInstallation(disk);
        return RetiredDirectory.open(disk, ReplicaDirectory.findSiteId(disk).orElse(""));
    }
}
