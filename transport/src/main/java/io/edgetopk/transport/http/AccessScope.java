package io.edgetopk.transport.http;

import java.util.Locale;

/** The permission that a route requires. A token with {@link #ADMIN} has every scope. */
public enum AccessScope {
    PUBLIC,
    /** Satisfied by a token of any scope. */
    ANY,
    INGEST,
    READ,
    ADMIN;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
