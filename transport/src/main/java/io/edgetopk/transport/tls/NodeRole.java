package io.edgetopk.transport.tls;

import java.util.Locale;

/** The role that a certificate grants. */
public enum NodeRole {
    SITE,
    COORDINATOR,
    MIRROR;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
