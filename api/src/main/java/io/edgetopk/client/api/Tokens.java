package io.edgetopk.client.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The request and response bodies of {@code /v1/admin/tokens}. */
public final class Tokens {
    private Tokens() {}

    /**
     * The body of {@code POST}.
     *
     * @param scope {@code read}, {@code query} or {@code admin}; null for {@code read}
     * @param rankings the only ones that the token may see; null for all
     */
    public record Spec(
            @Nullable String name,
            @Nullable String scope,
            @Nullable List<String> rankings) {}

    /** The response to {@code POST}. No replica keeps the token, so it cannot be read again. */
    public record Created(String token) {}

    /** The response to {@code GET}, in order of name. */
    public record Listing(List<Summary> tokens) {}

    /** {@code rankings} is null unless the token is limited to those. */
    public record Summary(
            String name, String scope, @Nullable List<String> rankings, Instant createdAt) {}
}
