package io.edgetopk.cli;

import io.edgetopk.site.mirror.MirrorId;
import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "certs",
        description = {
            "Create the certificate authority and issue node certificates.",
            "Each node gets DIR/ID, to be copied to it as its --tls-dir. Keep DIR/ca.key off the nodes.",
            "A NODE is ID, or ID=HOST[+HOST...] with the names or addresses by which HTTPS clients reach it."
        },
        footer = "%nExample: edgetopk certs --dir pki --coordinator c1=10.0.0.1,c2=10.0.0.2,c3=10.0.0.3 --site s1,s2")
final class CertsCommand implements Callable<Integer> {
    private static final int MAX_VALIDITY_DAYS = 3650;

    @Spec
    private CommandSpec spec;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Holds the authority, or will.")
    private Path directory;

    @Option(names = "--coordinator", split = ",", paramLabel = "NODE", description = "Coordinator replicas.")
    private List<String> coordinators = new ArrayList<>();

    @Option(names = "--site", split = ",", paramLabel = "NODE", description = "Sites.")
    private List<String> sites = new ArrayList<>();

    @Option(names = "--mirror", split = ",", paramLabel = "NODE", description = "Mirrors, each with the id SITE.NAME.")
    private List<String> mirrors = new ArrayList<>();

    @Option(names = "--days", paramLabel = "N", description = "Validity of a certificate. Default: ${DEFAULT-VALUE}.")
    private long validityDays = CertificateAuthority.DEFAULT_NODE_VALIDITY.toDays();

    @Option(
            names = "--renew",
            description = "Replace existing certificates and keys. A NODE without hosts keeps its old ones.")
    private boolean renews;

    private record Node(NodeIdentity identity, List<String> hosts) {}

    @Override
    public Integer call() throws IOException {
        if (validityDays < 1 || validityDays > MAX_VALIDITY_DAYS) {
            throw createUsageError("--days=" + validityDays + " must be in 1.." + MAX_VALIDITY_DAYS);
        }
        Map<String, Node> nodes = new LinkedHashMap<>();
        coordinators.forEach(text -> addNode(nodes, NodeRole.COORDINATOR, text));
        sites.forEach(text -> addNode(nodes, NodeRole.SITE, text));
        mirrors.forEach(text -> addNode(nodes, NodeRole.MIRROR, text));
        if (nodes.isEmpty()) {
            throw createUsageError("name at least one node with --coordinator, --site or --mirror");
        }

        PrintWriter out = spec.commandLine().getOut();
        if (!renews && !Files.exists(directory.resolve(NodeCredentials.AUTHORITY_FILE))) {
            out.println("Creating a new certificate authority in " + directory);
        }
        CertificateAuthority authority =
                renews ? CertificateAuthority.open(directory) : CertificateAuthority.openOrCreate(directory);
        for (Node node : nodes.values()) {
            Path tlsDirectory = directory.resolve(node.identity().id());
            if (!renews && Files.exists(tlsDirectory.resolve(NodeCredentials.CERTIFICATE_FILE))) {
                NodeCredentials.load(tlsDirectory, node.identity());
                out.println("Kept " + tlsDirectory + " of " + node.identity() + "; --renew replaces it");
            } else {
                List<String> hosts =
                        node.hosts().isEmpty() ? CertificateAuthority.readHosts(tlsDirectory) : node.hosts();
                authority.issueCertificate(node.identity(), hosts, Duration.ofDays(validityDays), tlsDirectory);
                out.println("Issued " + tlsDirectory + " for " + node.identity());
            }
        }
        out.flush();
        return 0;
    }

    private void addNode(Map<String, Node> nodes, NodeRole role, String text) {
        String[] parts = text.strip().split("=", 2);
        List<String> hosts = parts.length == 1 ? List.of() : Arrays.asList(parts[1].split("\\+", -1));
        try {
            if (role == NodeRole.MIRROR) {
                MirrorId.parseSiteId(parts[0]);
            }
            hosts.forEach(CertificateAuthority::checkHost);
            if (nodes.put(parts[0], new Node(new NodeIdentity(role, parts[0]), hosts)) != null) {
                throw createUsageError("id='" + parts[0] + "' is given more than once");
            }
        } catch (IllegalArgumentException e) {
            throw createUsageError("--" + role + " " + text + ": " + e.getMessage());
        }
    }

    private ParameterException createUsageError(String message) {
        return new ParameterException(spec.commandLine(), message);
    }
}
