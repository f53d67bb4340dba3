package io.edgetopk.coordinator.admin;

import io.edgetopk.protocol.coordinator.RankingCapacity;
import io.edgetopk.protocol.ranking.OmittedSettings;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.transport.http.HttpException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Refuses the rankings that do not fit the {@link RankingCapacity}, together with those that this replica is committing. Two replicas can
 * admit one too many at the same moment, and the newer ranking then has no reserve. Thread-safe.
 */
public final class RankingAdmission {
    private final Supplier<CompletableFuture<RankingCapacity>> readCapacity;

    /** By name, the admitted definitions that the applied state may lack. */
    private final Map<String, RankingDefinition> pendingDefinitions = new HashMap<>();

    public RankingAdmission(Supplier<CompletableFuture<RankingCapacity>> readCapacity) {
        this.readCapacity = readCapacity;
    }

    /** Fails with an {@link HttpException} if the ranking does not fit. Otherwise it counts until {@link #finishChange}. */
    CompletableFuture<Void> admitChange(String name, RankingDefinition requested, OmittedSettings omitted) {
        // Asynchronous, because the capacity arrives on the protocol's thread.
        return readCapacity.get().thenAcceptAsync(capacity -> admitChange(capacity, name, requested, omitted));
    }

    synchronized void finishChange(String name) {
        pendingDefinitions.remove(name);
    }

    private synchronized void admitChange(
            RankingCapacity capacity, String name, RankingDefinition requested, OmittedSettings omitted) {
        RankingDefinition existing = capacity.definitions().get(name);
        RankingDefinition definition = existing == null ? requested : omitted.resolveDefinition(requested, existing);
        if (existing != null && !existing.countsSameEvents(definition)) {
            return; // The state machine refuses it for that reason.
        }
        capacity.withDefinitions(pendingDefinitions)
                .findRefusal(name, definition)
                .ifPresent(refusal -> {
                    throw new HttpException(409, "refused", refusal);
                });
        pendingDefinitions.put(name, definition);
    }
}
