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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Serves the dashboard's files and fixed JSON responses. A stream ends after one event. */
final class ScriptedCoordinator implements AutoCloseable {
    private record Response(int status, String body) {}

    private final HttpServer server;
    private final Map<String, Response> responses = new ConcurrentHashMap<>();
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

    /**
     * Sets the body for the requests that start with {@code target}, a path with or without the start of a decoded query.
     * The longest target applies. A path also gives the event of its stream.
     */
    void setResponse(String target, Object body) {
        responses.put(target, new Response(200, formatJson(body)));
    }

    void setError(String target, int status, String code) {
        responses.put(target, createError(status, code));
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
        URI url = exchange.getRequestURI();
        String path = url.getPath().replaceFirst("/stream$", "");
        Response response = responses.keySet().stream()
                .filter(target ->
                        target.contains("?") ? (path + "?" + url.getQuery()).startsWith(target) : path.equals(target))
                .max(Comparator.comparingInt(String::length))
                .map(responses::get)
                .orElseGet(() -> createError(404, "not_found"));
        requests.add(url.toString());
        if (response.status() == 200 && url.getPath().endsWith("/stream")) {
            String event = "data: " + response.body() + "\n\n";
            sendResponse(exchange, 200, "text/event-stream", event.getBytes(UTF_8));
        } else {
            sendResponse(
                    exchange,
                    response.status(),
                    "application/json",
                    response.body().getBytes(UTF_8));
        }
    }

    private static Response createError(int status, String code) {
        return new Response(status, formatJson(Map.of("code", code, "message", "scripted " + code)));
    }

    private static String formatJson(Object body) {
        return new String(Json.toBytes(body), UTF_8);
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
