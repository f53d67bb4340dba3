package io.edgetopk.benchmarks.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.edgetopk.workload.stream.KeyFormat;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.util.Locale;
import java.util.UUID;

/**
 * One idempotent producer on one connection. A general HTTP client costs more CPU for each request than the site does,
 * and would be the bottleneck with small batches.
 */
final class ProducerConnection implements AutoCloseable {
    private static final String LENGTH_HEADER = "content-length:";

    private final URI site;
    private final BodyForm form;
    private final KeyFormat keys;
    private final String producerId = UUID.randomUUID().toString();
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private final ByteArrayOutputStream request = new ByteArrayOutputStream();
    private Socket socket;
    private InputStream input;
    private long sequence;

    ProducerConnection(URI site, BodyForm form, KeyFormat keys) throws IOException {
        this.form = form;
        this.keys = keys;
        this.site = site;
        connect();
    }

    /** Encodes the next request, so that sending it later takes no other work. */
    void prepareBatch(int[] keyIds, int count) throws IOException {
        body.reset();
        form.writeBody(keys, keyIds, count, body);
        prepareRequest(body);
    }

    /** Like {@link #prepareBatch}, for {@code records} that are in this connection's form. */
    void prepareRequest(ByteArrayOutputStream records) throws IOException {
        String head = form.getRequestHead() + "Producer-Id: " + producerId + "\r\nProducer-Sequence: " + ++sequence
                + "\r\nContent-Length: " + records.size() + "\r\n\r\n";
        request.reset();
        request.write(head.getBytes(US_ASCII));
        records.writeTo(request);
    }

    /** Sends the prepared request until it is acknowledged, and returns the number of retries. */
    int sendBatch() throws IOException {
        if (form == BodyForm.RECONNECT) {
            socket.close();
            connect();
        }
        for (int retryCount = 0; ; retryCount++) {
            request.writeTo(socket.getOutputStream());
            String statusLine = readLine();
            int length = 0;
            for (String header = readLine(); !header.isEmpty(); header = readLine()) {
                if (header.toLowerCase(Locale.ROOT).startsWith(LENGTH_HEADER)) {
                    length = Integer.parseInt(
                            header.substring(LENGTH_HEADER.length()).strip());
                }
            }
            String reply = new String(input.readNBytes(length), US_ASCII);
            if (statusLine.contains(" 200 ") && reply.contains("\"rejected\":0")) {
                return retryCount;
            } else if (!statusLine.contains(" 429 ")) {
                throw new IOException("the site answered " + statusLine + ": " + reply);
            }
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void connect() throws IOException {
        socket = new Socket(site.getHost(), site.getPort());
        socket.setTcpNoDelay(true);
        input = new BufferedInputStream(socket.getInputStream());
    }

    private String readLine() throws IOException {
        var line = new StringBuilder();
        for (int next = input.read(); next != '\n'; next = input.read()) {
            if (next < 0) {
                throw new EOFException("the site closed the connection");
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }
}
