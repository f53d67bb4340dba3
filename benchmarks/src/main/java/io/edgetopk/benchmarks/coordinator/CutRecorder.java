package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.benchmarks.wan.traffic.TrafficSpec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The file of the cuts that one process's sites have sealed. Thread-safe. */
final class CutRecorder implements TrafficSpec.CutListener, AutoCloseable {
    /** In place of a site's index: all sites of the process were sampled up to that time. */
    static final int ALL_SITES = -1;

    record SealedCut(int site, String rankingName, long windowStartMs, long epochMs) {}

    private final DataOutputStream output;

    CutRecorder(Path file, int processIndex) throws IOException {
        output = new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(file))));
        output.writeInt(processIndex);
    }

    /** Returns the process's index, after adding its cuts to {@code cuts} in the order in which they were sealed. */
    static int readCuts(Path file, List<SealedCut> cuts) throws IOException {
        try (var input =
                new DataInputStream(new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file))))) {
            int processIndex = input.readInt();
            while (input.readBoolean()) {
                cuts.add(new SealedCut(input.readInt(), input.readUTF().intern(), input.readLong(), input.readLong()));
            }
            return processIndex;
        }
    }

    @Override
    public synchronized void handleCut(int site, String rankingName, long windowStartMs, long epochMs) {
        try {
            output.writeBoolean(true);
            output.writeInt(site);
            output.writeUTF(rankingName);
            output.writeLong(windowStartMs);
            output.writeLong(epochMs);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        output.writeBoolean(false);
        output.close();
    }
}
