package io.edgetopk.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.edgetopk.client.api.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Serves the dashboard's files and fixed JSON responses. A stream ends after one event. */
final class ScriptedCoordinator implements AutoCloseable {
    private final HttpServer server;
    private final Map<String, Object> responses = new ConcurrentHashMap<>();
    private final List<String> requests = new CopyOnWriteArrayList<>();

    ScriptedCoordinator() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/", this::sendJson);
        server.createContext("/", this::sendFile);
        server.start();
    }

    URI getUrl() {
        return URI.create("http://localhost:" + server.getAddress().getPort() + "/");
    }

    /** Sets the body for {@code path}, and the event of its stream. It may end in a first parameter, as {@code ?key}. */
    void setResponse(String path, Object body) {
        responses.put(path, body);
    }

    /** Returns the path and query of each API request so far. */
    List<String> getRequests() {
        return requests;
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void sendJson(HttpExchange exchange) throws IOException {
        requests.add(exchange.getRequestURI().toString());
        String path = exchange.getRequestURI().getPath();
        Object body = responses.getOrDefault(
                exchange.getRequestURI().toString().replaceFirst("=.*", ""),
                responses.get(path.replaceFirst("/stream$", "")));
        if (body == null) {
            byte[] error = Json.MAPPER.writeValueAsBytes(Map.of("code", "not_found", "message", "no path=" + path));
            sendResponse(exchange, 404, "application/json", error);
        } else if (path.endsWith("/stream")) {
            String event = "data: " + Json.MAPPER.writeValueAsString(body) + "\n\n";
            sendResponse(exchange, 200, "text/event-stream", event.getBytes(UTF_8));
        } else {
            sendResponse(exchange, 200, "application/json", Json.MAPPER.writeValueAsBytes(body));
        }
    }

    private void sendFile(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath().replaceFirst("^/$", "/dashboard/index.html");
        try (InputStream file = getClass().getResourceAsStream(path)) {
            String type = "text/" + path.replaceFirst(".*\\.", "").replace("js", "javascript");
            sendResponse(exchange, 200, type, file.readAllBytes());
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, String contentType, byte[] body)
            throws IOException {
        exchange.getResponseHeaders().set("Content-Type", contentType);
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }
}
