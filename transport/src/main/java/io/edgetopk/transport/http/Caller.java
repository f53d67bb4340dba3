package io.edgetopk.transport.http;

import io.edgetopk.transport.http.TokenStore.Grant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The token of one request, and the route that it asks for. Its access can begin or end while the request lasts. */
final class Caller {
    private static final String SCHEME = "Bearer ";

    private final AccessTokens tokens;
    private final Router.Match route;
    private final boolean hasHeader;

    /** Null if the route needs no token. */
    private final @Nullable String tokenHash;

    /** Null unless the token can be one of the store. */
    private final @Nullable TokenStore store;

    Caller(AccessTokens tokens, @Nullable TokenStore store, Router.Match route, @Nullable String authorization) {
        this.tokens = tokens;
        this.route = route;
        hasHeader = authorization != null;
        String token = authorization != null && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                ? authorization.substring(SCHEME.length()).strip()
                : "";
        tokenHash = route.scope() == AccessScope.PUBLIC || tokens.isEmpty() ? null : AccessTokens.hashToken(token);
        this.store = token.startsWith(TokenStore.PREFIX) ? store : null;
    }

    /**
     * Returns the route to serve, or throws as {@link #checkAccess} does. A token that the store may not know yet is refused only once the
     * store is current. No body is kept meanwhile, so a request that needs one gets 503, and succeeds when it is repeated.
     */
    Router.Match admitRequest() {
        TokenStore laggingStore = store;
        if (laggingStore == null || !listGrants().isEmpty()) {
            checkAccess();
            return route;
        }
        return route.replaceHandler(request -> laggingStore
                .awaitCurrent()
                .thenComposeAsync(
                        ignored -> {
                            checkAccess();
                            if (route.readsBody()) {
                                throw new HttpException(
                                        503,
                                        "not_current",
                                        "this server has only now learned of the token: repeat the request");
                            }
                            return route.handler().handleRequest(request);
                        },
                        request.getExecutor()));
    }

    /** Throws 401 for a missing or unknown token, and 403 for one that may not use the route. */
    void checkAccess() {
        var unused = requireGrant();
    }

    boolean hasAccess() {
        return listGrants().stream().anyMatch(this::allowsRoute);
    }

    /** Returns the only rankings that the token may see, if it has such a limit. It throws as {@link #checkAccess} does. */
    Optional<Set<String>> getRankingLimit() {
        return requireGrant().rankings();
    }

    private Grant requireGrant() {
        List<Grant> grants = listGrants();
        for (Grant grant : grants) {
            if (allowsRoute(grant)) {
                return grant;
            }
        }
        if (grants.isEmpty()) {
            String cause = hasHeader ? "the token is not known" : "the request has no token";
            throw new HttpException(
                    401,
                    "unauthorized",
                    cause + ": send 'Authorization: Bearer <token>' (--token-file) with a token of scope="
                            + route.scope());
        }
        throw new HttpException(
                403,
                "forbidden",
                grants.get(0)
                        .rankings()
                        .map(rankings -> "the token may read only the rankings " + rankings)
                        .orElse("the token does not have scope=" + route.scope()));
    }

    private boolean allowsRoute(Grant grant) {
        return grant.scope().grantsScope(route.scope())
                && grant.rankings().map(route::admitsLimit).orElse(true);
    }

    private List<Grant> listGrants() {
        if (tokenHash == null) {
            return List.of(new Grant(AccessScope.ADMIN, Optional.empty()));
        }
        List<Grant> grants = tokens.findGrants(tokenHash);
        return grants.isEmpty() && store != null
                ? store.findGrant(tokenHash).map(List::of).orElse(List.of())
                : grants;
    }
}
