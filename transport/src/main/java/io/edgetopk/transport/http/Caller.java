package io.edgetopk.transport.http;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The token of one request, and the route that it asks for. Its access can end while the request lasts. */
final class Caller {
    private static final String SCHEME = "Bearer ";

    private final AccessTokens tokens;
    private final AccessScope requiredScope;
    private final boolean hasHeader;

    /** Null if the route needs no token. */
    private final @Nullable String tokenHash;

    Caller(AccessTokens tokens, Router.Match route, @Nullable String authorization) {
        this.tokens = tokens;
        requiredScope = route.scope();
        hasHeader = authorization != null;
        String token = authorization != null && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                ? authorization.substring(SCHEME.length()).strip()
                : "";
        tokenHash = requiredScope == AccessScope.PUBLIC || tokens.isEmpty() ? null : AccessTokens.hashToken(token);
    }

    /** Throws 401 for a missing or unknown token, and 403 for one that may not use the route. */
    void checkAccess() {
        HttpException refusal = findRefusal();
        if (refusal != null) {
            throw refusal;
        }
    }

    boolean hasAccess() {
        return findRefusal() == null;
    }

    private @Nullable HttpException findRefusal() {
        if (tokenHash == null) {
            return null;
        }
        Set<AccessScope> scopes = tokens.findScopes(tokenHash);
        if (scopes.isEmpty()) {
            String cause = hasHeader ? "the token is not known" : "the request has no token";
            return new HttpException(
                    401,
                    "unauthorized",
                    cause + ": send 'Authorization: Bearer <token>' (--token-file) with a token of scope="
                            + requiredScope);
        }
        return scopes.stream().anyMatch(scope -> scope.grantsScope(requiredScope))
                ? null
                : new HttpException(403, "forbidden", "the token does not have scope=" + requiredScope);
    }
}
