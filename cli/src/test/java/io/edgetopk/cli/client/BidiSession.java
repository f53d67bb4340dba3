package io.edgetopk.cli.client;

import static io.edgetopk.cli.process.ProgramRun.TIMEOUT;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.client.api.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A WebDriver BiDi connection. Selenium cannot open one to Firefox without geckodriver, which Debian lacks. */
final class BidiSession implements WebSocket.Listener {
    private final Map<Integer, CompletableFuture<JsonNode>> responses = new ConcurrentHashMap<>();
    private final StringBuilder partialMessage = new StringBuilder();
    private final Consumer<JsonNode> eventConsumer;
    private final WebSocket socket;
    private int nextId = 1;

    BidiSession(URI url, Consumer<JsonNode> eventConsumer) {
        this.eventConsumer = eventConsumer;
        socket = HttpClient.newHttpClient()
                .newWebSocketBuilder()
                .buildAsync(url, this)
                .join();
    }

    /** Returns the command's result, or throws {@link IllegalStateException} with its error. */
    synchronized JsonNode sendCommand(String method, Map<String, ?> parameters) {
        int id = nextId++;
        var future = new CompletableFuture<JsonNode>();
        responses.put(id, future);
        JsonNode command = Json.MAPPER.valueToTree(Map.of("id", id, "method", method, "params", parameters));
        socket.sendText(command.toString(), true).join();
        JsonNode response =
                future.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
        if (response.has("error") || response.at("/result/exceptionDetails").isObject()) {
            throw new IllegalStateException("command=" + command + " failed: " + response);
        }
        return response.get("result");
    }

    @Override
    public CompletionStage<?> onText(WebSocket webSocket, CharSequence text, boolean isLast) {
        partialMessage.append(text);
        if (isLast) {
            JsonNode message = parseJson(partialMessage.toString());
            partialMessage.setLength(0);
            if (message.has("id")) {
                responses.remove(message.get("id").asInt()).complete(message);
            } else {
                eventConsumer.accept(message.get("params"));
            }
        }
        return WebSocket.Listener.super.onText(webSocket, text, isLast);
    }

    static JsonNode parseJson(String text) {
        try {
            return Json.MAPPER.readTree(text);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("text=" + text + " is not JSON", e);
        }
    }
}
