package io.edgetopk.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.edgetopk.client.api.ApiError;
import io.edgetopk.client.api.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** An HTTP server on a free loopback port. By default it answers {@code /healthz} itself. */
final class FakeServer implements AutoCloseable {
    private final HttpServer server;
    private final ExecutorService executor = Executors.newCachedThreadPool();

    static {
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    FakeServer(HttpHandler handler) {
        this(handler, exchange -> sendJson(exchange, 200, "ok"));
    }

    FakeServer(HttpHandler handler, HttpHandler healthHandler) {
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.setExecutor(executor);
        server.createContext("/", handler);
        server.createContext("/healthz", healthHandler);
        server.start();
    }

    URI getUrl() {
        return URI.create("http://localhost:" + server.getAddress().getPort());
    }

    static void sendJson(HttpExchange exchange, int statusCode, Object body) throws IOException {
        byte[] bytes = Json.toBytes(body);
        exchange.sendResponseHeaders(statusCode, bytes.length);
        exchange.getResponseBody().write(bytes);
        exchange.close();
    }

    static void sendError(HttpExchange exchange, int statusCode, String code) throws IOException {
        sendJson(exchange, statusCode, new ApiError(code, "message of " + code));
    }

    @Override
    public void close() {
        executor.shutdownNow();
        server.stop(0);
    }
}
