package io.edgetopk.transport.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/** A node's role and id, stored in its certificate as the subject {@code CN=id,OU=role}. */
public record NodeIdentity(NodeRole role, String id) {
    private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    public NodeIdentity {
        if (!ID.matcher(id).matches()) {
            throw new IllegalArgumentException("id='" + id
                    + "' must be 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit");
        }
    }

    /** Reads the identity from the subject. It does not verify the certificate. */
    public static NodeIdentity fromCertificate(X509Certificate certificate) throws CertificateException {
        String subject = certificate.getSubjectX500Principal().getName();
        for (NodeRole role : NodeRole.values()) {
            String suffix = ",OU=" + role;
            if (subject.startsWith("CN=") && subject.endsWith(suffix)) {
                String id = subject.substring("CN=".length(), subject.length() - suffix.length());
                if (ID.matcher(id).matches()) {
                    return new NodeIdentity(role, id);
                }
            }
        }
        throw new CertificateException("certificate subject='" + subject + "' is not CN=<id>,OU=<role>");
    }

    X500Principal toSubject() {
        return new X500Principal("CN=" + id + ",OU=" + role);
    }

    @Override
    public String toString() {
        return role + " " + id;
    }
}
