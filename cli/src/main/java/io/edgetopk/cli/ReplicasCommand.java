package io.edgetopk.cli;

import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.CoordinatorStatus;
import io.edgetopk.transport.Addresses;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "replicas", description = "List, replace or recover coordinator replicas.")
final class ReplicasCommand {
    @Command(name = "list", description = "List the replicas, as the first coordinator that answers sees them.")
    void listReplicas(@Mixin CoordinatorOptions coordinators, @Mixin ListingOptions listing) throws IOException {
        CoordinatorStatus status = coordinators.createClient().get("/v1/status", CoordinatorStatus.class);
        var table = new TextTable("REPLICA", "ADDRESS", "ROLE", "TERM", "LOG_INDEX", "SITE_LINKS");
        for (CoordinatorStatus.Member member : status.replicas()) {
            table.addRow(
                    member.id(),
                    member.address(),
                    member.role(),
                    member.term(),
                    member.lastLogIndex(),
                    member.siteLinks());
        }
        listing.printListing(status, output -> {
            table.printTo(output);
            if (status.notReadyReason() != null) {
                output.println("Not ready: " + status.notReadyReason());
            }
        });
    }

    @Command(name = "set", description = "Change the membership while the cluster runs. Start new replicas first.")
    void setReplicas(
            @Mixin CoordinatorOptions coordinators,
            @Parameters(
                            arity = "1..*",
                            split = ",",
                            paramLabel = "ID=HOST:PORT",
                            description = "The Raft address of every replica of the new membership.")
                    List<String> replicas)
            throws IOException {
        var addresses = new TreeMap<String, String>();
        PeerList.parse(replicas).forEach((id, address) -> addresses.put(id, Addresses.format(address)));
        coordinators.postCommand("replicas", new Admin.ReplicasRequest(addresses));
    }

    @Command(name = "force-recovery", description = "Let a restarted replica vote although a peer is down.")
    void forceRecovery(@Mixin CoordinatorOptions coordinators, @Mixin Confirmation confirmation) throws IOException {
        if (coordinators.getUrls().size() != 1) {
            throw new IllegalArgumentException("--url must name exactly one replica: the one that waits");
        }
        confirmation.requireReply(
                "If this replica's disk was restored or replaced, published versions and watermarks can go back.",
                "force");
        coordinators.postCommand("force-recovery", null);
    }
}
