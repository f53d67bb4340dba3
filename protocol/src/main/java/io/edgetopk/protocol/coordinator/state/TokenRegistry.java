package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.NamedToken;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The named API tokens. No site saves them, so a rebuilt cluster has none. */
public final class TokenRegistry {
    public static final int MAX_TOKENS = 10_000;

    private final SortedMap<String, NamedToken> tokensByName = new TreeMap<>();

    /** Null after a change, until it is read. */
    private @Nullable Map<String, NamedToken> tokensByHash;

    TokenRegistry() {}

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
        if (tokensByName.remove(name) == null) {
            return "token " + name + " does not exist";
        }
        tokensByHash = null;
        return null;
    }

    void write(BitWriter writer) {
        writer.writeList(tokensByName.values(), token -> token.write(writer));
    }

    void read(BitReader reader) {
        reader.readList(() -> NamedToken.read(reader)).forEach(token -> tokensByName.put(token.name(), token));
    }
}
