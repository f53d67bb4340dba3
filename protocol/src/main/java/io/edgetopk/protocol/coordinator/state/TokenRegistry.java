package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.NamedToken;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The named API tokens. The sites save only which ones are revoked, so a rebuilt cluster has none, and no site can create one. */
public final class TokenRegistry {
    public static final int MAX_TOKENS = 10_000;

    private final SortedMap<String, NamedToken> tokensByName = new TreeMap<>();

    /** Null after a change, until it is read. */
    private @Nullable Map<String, NamedToken> tokensByHash;

    private final RankingRegistry rankings;

    TokenRegistry(RankingRegistry rankings) {
        this.rankings = rankings;
    }

    /** Returns the tokens by their hashes, for any thread. It is the same map until a token changes. */
    public Map<String, NamedToken> getByHash() {
        if (tokensByHash == null) {
            Map<String, NamedToken> copy = new HashMap<>();
            tokensByName.values().forEach(token -> copy.put(token.hash(), token));
            tokensByHash = Collections.unmodifiableMap(copy);
        }
        return tokensByHash;
    }

    /** Returns why the command is refused, or null. */
    @Nullable
    String createToken(NamedToken token) {
        if (tokensByName.containsKey(token.name())) {
            return "token " + token.name() + " exists: revoke it first, or choose another name";
        } else if (tokensByName.size() >= MAX_TOKENS) {
            return "the cluster has reached its limit of " + MAX_TOKENS + " tokens";
        }
        tokensByName.put(token.name(), token);
        tokensByHash = null;
        return null;
    }

    /** Returns why the command is refused, or null. */
    @Nullable
    String revokeToken(String name) {
        NamedToken token = tokensByName.remove(name);
        if (token == null) {
            return "token " + name + " does not exist";
        } else if (rankings.catalog.revokedTokenIds().size() < MAX_TOKENS) {
            rankings.catalog = rankings.catalog.withRevokedTokens(List.of(computeId(token)));
        }
        tokensByHash = null;
        return null;
    }

    /** Repeats the revocations that a site has saved. */
    void adoptRevocations(RankingCatalog saved) {
        rankings.catalog = rankings.catalog.withRevokedTokens(saved.revokedTokenIds());
        if (tokensByName.values().removeIf(token -> saved.revokedTokenIds().contains(computeId(token)))) {
            tokensByHash = null;
        }
    }

    void write(BitWriter writer) {
        writer.writeList(tokensByName.values(), token -> token.write(writer));
    }

    void read(BitReader reader) {
        reader.readList(() -> NamedToken.read(reader)).forEach(token -> tokensByName.put(token.name(), token));
    }

    /** The hash is random, so any 64 bits that depend on all of it identify the token. */
    private static long computeId(NamedToken token) {
        return UUID.nameUUIDFromBytes(token.hash().getBytes(StandardCharsets.UTF_8))
                .getLeastSignificantBits();
    }
}
