package io.edgetopk.transport.http;

import java.util.Locale;

/** The permission that a route requires. A token with {@link #ADMIN} has every scope. */
public enum AccessScope {
    PUBLIC,
    /** Satisfied by a token of any scope. */
    ANY,
    INGEST,
    READ,
    /** Queries show every retained field. A token with this scope also has {@link #READ}. */
    QUERY,
    ADMIN;

    /** Returns true if a token with this scope may use a route that requires {@code required}. */
    boolean grantsScope(AccessScope required) {
        return required == ANY || this == required || this == ADMIN || (this == QUERY && required == READ);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
