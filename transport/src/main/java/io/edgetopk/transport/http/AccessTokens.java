package io.edgetopk.transport.http;

import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.Reloadable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The bearer tokens that a server is configured with. With none, every request is allowed; with any, every non-public route needs one.
 * It keeps only their hashes, so the time of a lookup reveals nothing about a token.
 */
public final class AccessTokens {
    public static final AccessTokens NONE = new AccessTokens(Map.of());

    private static final int MIN_LENGTH = 16;

    /** No set is ever empty, so a reload cannot leave a server without tokens. */
    private final Map<AccessScope, Reloadable<Set<String>>> hashesByScope = new EnumMap<>(AccessScope.class);

    /** Accepts several tokens a scope, so that they can be rotated. */
    public AccessTokens(Map<AccessScope, List<String>> secrets) {
        secrets.forEach((scope, values) -> {
            if (!values.isEmpty()) {
                hashesByScope.put(scope, Reloadable.ofConstant(hashTokens(scope, values)));
            }
        });
    }

    /** Returns these tokens, with those of {@code scope} from {@code file}. {@code reader} returns at least one, or throws. */
    public AccessTokens withFile(AccessScope scope, Path file, Reloadable.Loader<List<String>> reader)
            throws IOException {
        var result = new AccessTokens(Map.of());
        result.hashesByScope.putAll(hashesByScope);
        result.hashesByScope.put(scope, new Reloadable<>(List.of(file), () -> hashTokens(scope, reader.load())));
        return result;
    }

    /** Returns the SHA-256 of {@code token}, in hexadecimal. */
    public static String hashToken(String token) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JVM has SHA-256", e);
        }
    }

    public boolean isEmpty() {
        return hashesByScope.isEmpty();
    }

    /** Returns a grant for each scope of the token with {@code hash}, and none if it is unknown. */
    List<TokenStore.Grant> findGrants(String hash) {
        List<TokenStore.Grant> grants = new ArrayList<>();
        hashesByScope.forEach((scope, hashes) -> {
            if (hashes.get().contains(hash)) {
                grants.add(new TokenStore.Grant(scope, Optional.empty()));
            }
        });
        return grants;
    }

    Stream<Reloadable<?>> listSources() {
        return hashesByScope.values().stream().map(source -> source);
    }

    void registerMetrics(Metrics metrics) {
        hashesByScope.forEach((scope, hashes) -> hashes.registerMetrics(metrics, scope + "_tokens"));
    }

    private static Set<String> hashTokens(AccessScope scope, List<String> tokens) {
        if (tokens.stream().anyMatch(token -> token.length() < MIN_LENGTH || !Pattern.matches("[!-~]+", token))) {
            throw new IllegalArgumentException("the " + scope + " token must be at least " + MIN_LENGTH
                    + " printable ASCII characters without spaces");
        }
        return tokens.stream().map(AccessTokens::hashToken).collect(Collectors.toUnmodifiableSet());
    }
}
