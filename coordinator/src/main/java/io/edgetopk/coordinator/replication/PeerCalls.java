package io.edgetopk.coordinator.replication;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.client.api.Json;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Calls between replicas that the application defines. Requests and replies are JSON. Thread-safe. */
public final class PeerCalls {
    /** A call to one replica. The result fails with {@link UnavailableException}, and may complete on an I/O thread. */
    public interface Call<Q, R> {
        CompletableFuture<R> sendTo(String replicaId, Q request);
    }

    record Envelope(String name, JsonNode request) {}

    private final Map<String, Function<JsonNode, CompletableFuture<JsonNode>>> handlers = new ConcurrentHashMap<>();
    private final String selfId;
    private final PeerClient client;
    private final Supplier<Map<String, String>> addresses;

    PeerCalls(String selfId, PeerClient client, Supplier<Map<String, String>> addresses) {
        this.selfId = selfId;
        this.client = client;
        this.addresses = addresses;
    }

    /** Serves the call {@code name} with {@code handler}, which must not block, and returns its client side. */
    public <Q, R> Call<Q, R> registerCall(
            String name,
            Class<Q> requestType,
            Class<R> replyType,
            long timeoutMs,
            Function<Q, CompletableFuture<R>> handler) {
        handlers.put(
                name,
                json -> handler.apply(Json.MAPPER.convertValue(json, requestType))
                        .thenApply(Json.MAPPER::valueToTree));
        return (replicaId, request) -> {
            if (replicaId.equals(selfId)) {
                return handler.apply(request);
            }
            String address = addresses.get().get(replicaId);
            return address == null
                    ? Futures.failAsUnavailable("replica " + replicaId + " is not a known member")
                    : client.callPeer(
                                    address,
                                    PeerMethods.CALL,
                                    new Envelope(name, Json.MAPPER.valueToTree(request)),
                                    timeoutMs)
                            .thenApply(json -> Json.MAPPER.convertValue(json, replyType));
        };
    }

    CompletableFuture<JsonNode> handleCall(Envelope envelope) {
        var handler = handlers.get(envelope.name());
        return handler == null
                ? Futures.failAsUnavailable("replica " + selfId + " has no call " + envelope.name())
                : handler.apply(envelope.request());
    }
}
