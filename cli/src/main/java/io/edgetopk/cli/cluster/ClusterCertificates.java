package io.edgetopk.cli.cluster;

import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The TLS files of a local cluster: the authority in {@code root}, and one directory per node below it. */
record ClusterCertificates(Path root) {
    Path getNodeDirectory(String id) {
        return root.resolve(id);
    }

    void issueMissing(NodeRole role, List<String> ids) throws IOException {
        CertificateAuthority authority = CertificateAuthority.openOrCreate(root);
        for (String id : ids) {
            if (!Files.exists(getNodeDirectory(id).resolve(NodeCredentials.CERTIFICATE_FILE))) {
                authority.issueCertificate(new NodeIdentity(role, id), getNodeDirectory(id));
            }
        }
    }
}
