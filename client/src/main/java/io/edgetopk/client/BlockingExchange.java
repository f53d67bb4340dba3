package io.edgetopk.client;

import io.edgetopk.client.api.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpRetryException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/**
 * One request through {@link HttpURLConnection}, which writes a body straight to its socket. {@code
 * java.net.http.HttpClient} passes it between three threads in pieces of 16 KiB, which was most of a shipper's CPU time
 * (journal/shipper-cost.md). The request runs on another thread, because a socket's write has no timeout.
 */
final class BlockingExchange {
    private static final ExecutorService THREADS = Executors.newCachedThreadPool(task -> {
        var thread = new Thread(task, "edgetopk-http");
        thread.setDaemon(true);
        return thread;
    });

    private final HttpURLConnection connection;

    private final URI uri;

    private BlockingExchange(URI uri, ClientOptions options) throws IOException {
        this.uri = uri;
        connection = (HttpURLConnection) uri.toURL().openConnection();
        connection.setConnectTimeout((int) ClientOptions.CONNECT_TIMEOUT.toMillis());
        connection.setInstanceFollowRedirects(false);
        if (connection instanceof HttpsURLConnection secure && options.socketFactory != null) {
            secure.setSSLSocketFactory(options.socketFactory);
        }
        if (options.token != null) {
            connection.setRequestProperty("Authorization", "Bearer " + options.token);
        }
    }

    /** Returns the response's body, or fails with an {@link ApiException}. Cancelling it closes the connection. */
    static CompletableFuture<byte[]> start(
            ClientOptions options, String method, URI uri, Map<String, String> headers, @Nullable ByteBuffer body)
            throws IOException {
        var exchange = new BlockingExchange(uri, options);
        exchange.connection.setRequestMethod(method);
        headers.forEach(exchange.connection::setRequestProperty);
        CompletableFuture<byte[]> result = CompletableFuture.supplyAsync(() -> exchange.send(body), THREADS);
        var unused = result.whenComplete((response, failure) -> {
            if (result.isCancelled()) {
                THREADS.execute(exchange.connection::disconnect); // It can wait for a blocked TLS write.
            }
        });
        return result;
    }

    private byte[] send(@Nullable ByteBuffer body) {
        try {
            if (body != null) {
                connection.setDoOutput(true);
                connection.setFixedLengthStreamingMode(body.remaining());
                try (OutputStream output = connection.getOutputStream()) {
                    output.write(body.array(), body.arrayOffset() + body.position(), body.remaining());
                }
            }
            return readResponse();
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }

    private byte[] readResponse() throws IOException {
        int statusCode;
        try {
            statusCode = connection.getResponseCode();
        } catch (HttpRetryException e) { // The JDK would have to send the body again to answer a challenge.
            statusCode = e.responseCode();
        }
        try (InputStream input = statusCode < 400 ? connection.getInputStream() : connection.getErrorStream()) {
            byte[] response = input == null ? new byte[0] : input.readAllBytes();
            if (input != null && isTruncated(statusCode, response)) {
                throw new IOException(
                        "the connection was closed after " + response.length + " bytes of the response body");
            } else if (statusCode / 100 != 2) {
                throw ApiException.fromResponse(uri, statusCode, connection.getHeaderField("Retry-After"), response);
            }
            return response;
        }
    }

    /** {@link HttpURLConnection} takes the end of the connection for the end of the headers, or of the body. */
    private boolean isTruncated(int statusCode, byte[] response) {
        long declaredLength = connection.getContentLengthLong();
        if (declaredLength >= 0) {
            return response.length < declaredLength;
        }
        // Only the JSON itself delimits the body. The statuses are those whose body decides what the client does.
        String text = new String(response, StandardCharsets.UTF_8).strip();
        return connection.getHeaderField("Transfer-Encoding") == null
                && (statusCode == 200 || statusCode == 400 || statusCode == 409)
                && (text.isEmpty() || (text.startsWith("{") && !isJson(response)));
    }

    private static boolean isJson(byte[] bytes) {
        try {
            Json.MAPPER.readTree(bytes);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
