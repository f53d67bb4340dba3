package io.edgetopk.coordinator.admin;

import static io.edgetopk.coordinator.http.RequestBodies.createBadRequest;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.Tokens;
import io.edgetopk.coordinator.http.HttpFailures;
import io.edgetopk.coordinator.http.RequestBodies;
import io.edgetopk.coordinator.replication.RaftReplica;
import io.edgetopk.coordinator.state.ConsistentReader;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.NamedToken;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.AccessTokens;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import io.edgetopk.transport.http.TokenStore;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The named tokens: their commands, with the rules of {@link AdminApi}, and their lookup for the HTTP server. */
public final class TokenApi implements TokenStore {
    private static final int SECRET_BYTES = 32;

    private final RaftReplica replica;
    private final Supplier<Map<String, NamedToken>> tokensByHash;
    private final ConsistentReader reader;
    private final boolean requiresTokens;
    private final SecureRandom random = new SecureRandom();

    /** {@code requiresTokens} is false if this replica serves every request without one. */
    public TokenApi(
            RaftReplica replica,
            Supplier<Map<String, NamedToken>> tokensByHash,
            ConsistentReader reader,
            boolean requiresTokens) {
        this.replica = replica;
        this.tokensByHash = tokensByHash;
        this.reader = reader;
        this.requiresTokens = requiresTokens;
    }

    public void addRoutes(Router router) {
        router.acceptTokens(this)
                .addAsyncRoute("POST", "/v1/admin/tokens", AccessScope.ADMIN, this::createToken)
                .addAsyncRoute("GET", "/v1/admin/tokens", AccessScope.ADMIN, this::listTokens)
                .addAsyncRoute("DELETE", "/v1/admin/tokens/{name}", AccessScope.ADMIN, this::revokeToken);
    }

    @Override
    public Optional<Grant> findGrant(String hash) {
        return Optional.ofNullable(tokensByHash.get().get(hash))
                .map(token -> new Grant(
                        AccessScope.valueOf(token.scope().name()),
                        token.rankings().isEmpty() ? Optional.empty() : Optional.of(token.rankings())));
    }

    @Override
    public CompletableFuture<?> awaitCurrent() {
        return HttpFailures.mapNotCurrent(reader.readState());
    }

    private CompletableFuture<Response> createToken(Request request) {
        byte[] randomBytes = new byte[SECRET_BYTES];
        random.nextBytes(randomBytes);
        String secret = PREFIX + HexFormat.of().formatHex(randomBytes);
        NamedToken token =
                parseToken(RequestBodies.parseBody(request, Tokens.Spec.class), AccessTokens.hashToken(secret));
        if (!requiresTokens) {
            throw new HttpException(
                    409,
                    "refused",
                    "this coordinator serves every request without a token: start all with --admin-token-file first");
        }
        return AdminApi.runOperation(
                        replica,
                        request,
                        () -> replica.submitCommand(Commands.createToken(token)),
                        () -> "created token " + token.name())
                .thenApply(ignored -> Response.ofJson(200, Json.toBytes(new Tokens.Created(secret))));
    }

    private CompletableFuture<Response> listTokens(Request request) {
        return awaitCurrent()
                .thenApplyAsync(
                        ignored -> Response.ofJson(
                                200,
                                Json.toBytes(new Tokens.Listing(tokensByHash.get().values().stream()
                                        .sorted(Comparator.comparing(NamedToken::name))
                                        .map(TokenApi::summarizeToken)
                                        .toList()))),
                        request.getExecutor());
    }

    private CompletableFuture<Response> revokeToken(Request request) {
        String name = request.getPathParameter("name");
        try {
            NamedToken.checkName(name);
        } catch (IllegalArgumentException e) {
            throw createBadRequest(String.valueOf(e.getMessage()));
        }
        return AdminApi.runOperation(
                replica,
                request,
                () -> {
                    if (tokensByHash.get().values().stream()
                            .noneMatch(token -> token.name().equals(name))) {
                        throw new HttpException(404, "unknown_token", "token " + name + " does not exist");
                    }
                    return replica.submitCommand(Commands.revokeToken(name));
                },
                () -> "revoked token " + name);
    }

    private static NamedToken parseToken(Tokens.Spec spec, String hash) {
        String scopeName = Objects.requireNonNullElse(spec.scope(), "read");
        NamedToken.Scope scope = Stream.of(NamedToken.Scope.values())
                .filter(value -> value.name().equalsIgnoreCase(scopeName))
                .findAny()
                .orElseThrow(() -> createBadRequest("scope='" + scopeName + "' must be read, query or admin"));
        List<String> rankings = Objects.requireNonNullElse(spec.rankings(), List.of());
        if (spec.rankings() != null && (rankings.isEmpty() || rankings.stream().anyMatch(Objects::isNull))) {
            throw createBadRequest("rankings must be a list of at least one name; omit it for a token that sees all");
        }
        try {
            return new NamedToken(
                    Objects.requireNonNullElse(spec.name(), ""),
                    hash,
                    scope,
                    new TreeSet<>(rankings),
                    System.currentTimeMillis());
        } catch (IllegalArgumentException e) {
            throw createBadRequest(String.valueOf(e.getMessage()));
        }
    }

    private static Tokens.Summary summarizeToken(NamedToken token) {
        return new Tokens.Summary(
                token.name(),
                token.scope().name().toLowerCase(Locale.ROOT),
                token.rankings().isEmpty() ? null : List.copyOf(token.rankings()),
                Instant.ofEpochMilli(token.createdAtMs()));
    }
}
