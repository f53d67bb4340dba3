package io.edgetopk.transport.http;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Tokens that are created while a server runs, beside its {@link AccessTokens}. Its copy of them can lag. Thread-safe. */
public interface TokenStore {
    /** Every token of a store starts with this. */
    String PREFIX = "etk_";

    /** {@code rankings} is present if the token may see only those. */
    record Grant(AccessScope scope, Optional<Set<String>> rankings) {}

    /** {@code hash} is that of {@link AccessTokens#hashToken}. */
    Optional<Grant> findGrant(String hash);

    /** Completes once {@link #findGrant} knows every token that was created before this call, or fails with an {@link HttpException}. */
    CompletableFuture<?> awaitCurrent();
}
