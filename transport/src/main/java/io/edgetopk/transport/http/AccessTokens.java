package io.edgetopk.transport.http;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The bearer tokens of a server. With none, every request is allowed; with any, every non-public route needs one. */
public final class AccessTokens {
    public static final AccessTokens NONE = new AccessTokens(Map.of());

    private static final int MIN_LENGTH = 16;
    private static final String SCHEME = "Bearer ";

    private final List<Token> tokens = new ArrayList<>();

    @SuppressWarnings("ArrayRecordComponent") // Compared only with MessageDigest.isEqual.
    private record Token(AccessScope scope, byte[] secret) {}

    /** Accepts several tokens a scope, so that they can be rotated. */
    public AccessTokens(Map<AccessScope, List<String>> secrets) {
        secrets.forEach((scope, values) -> {
            for (String value : values) {
                if (value.length() < MIN_LENGTH || !Pattern.matches("[!-~]+", value)) {
                    throw new IllegalArgumentException("the " + scope + " token must be at least " + MIN_LENGTH
                            + " printable ASCII characters without spaces");
                }
                tokens.add(new Token(scope, value.getBytes(StandardCharsets.UTF_8)));
            }
        });
    }

    public boolean isEmpty() {
        return tokens.isEmpty();
    }

    /** Throws 401 for a missing or unknown token and 403 for a token of another scope. */
    void checkAccess(AccessScope required, @Nullable String authorization) {
        if (required == AccessScope.PUBLIC || tokens.isEmpty()) {
            return;
        }
        boolean isKnown = false;
        if (authorization != null && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            byte[] presented = authorization.substring(SCHEME.length()).strip().getBytes(StandardCharsets.UTF_8);
            for (Token token : tokens) {
                if (MessageDigest.isEqual(presented, token.secret())) {
                    if (token.scope().grantsScope(required)) {
                        return;
                    }
                    isKnown = true;
                }
            }
        }
        if (isKnown) {
            throw new HttpException(403, "forbidden", "the token does not have scope=" + required);
        }
        String cause = authorization == null ? "the request has no token" : "the token is not known";
        throw new HttpException(
                401,
                "unauthorized",
                cause + ": send 'Authorization: Bearer <token>' (--token-file) with a token of scope=" + required);
    }
}
