package io.edgetopk.client.ship;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Ships a stream or a file to its end, without following it. Thread-safe. */
final class OneShotShipper {
    static final String INCOMPLETE_GZIP = "the gzip data is incomplete";

    private final PipelineFactory factory;
    private final BooleanSupplier isStopped;

    OneShotShipper(PipelineFactory factory, BooleanSupplier isStopped) {
        this.factory = factory;
        this.isStopped = isStopped;
    }

    void shipStream(String name, InputStream input) throws IOException {
        try (LinePipeline<ReadPosition> pipeline = factory.createPipeline(factory.createSender(name, null))) {
            var reader = new LineReader(InputDecoder.decode(input), ReadPosition.START);
            shipToEnd(name, reader, pipeline, null, reader::getPosition);
        }
    }

    /** Ships {@code file}, whose content starts with {@code head}. Returns the number of skipped lines. */
    long shipFile(StateDirectory states, FileStatus status, LogFile file, String head, boolean again)
            throws IOException {
        String name = status.path().toString();
        try (Closeable unused = states.lockFileStates(head)) {
            var matcher = new FileMatcher(status, file, states.listFileStates(head));
            FileMatcher.Result match = matcher.findMatch();
            if (match == null && !again) {
                matcher.checkNotShorterCopy();
            } else if (match != null && !again && !match.source().equals(status.path())) {
                factory.reportNotice(name + " begins with the lines that were shipped as " + match.source());
            }
            BatchSender<FileCheckpoint> sender =
                    factory.createSender(name, match == null ? states.createFileState(head) : match.stateFile());
            sender.recover();
            LineReader reader = match == null || again ? file.createReader(ReadPosition.START) : match.reader();
            long skippedLineCount = reader.getPosition().lineCount();
            try (LinePipeline<FileCheckpoint> pipeline = factory.createPipeline(sender)) {
                shipToEnd(
                        name,
                        reader,
                        pipeline,
                        file,
                        () -> new FileCheckpoint(
                                status.inode(), status.modifiedNs(), reader.getChecksum(), reader.getPosition()));
            }
            return skippedLineCount;
        }
    }

    /** Returns how much of a file {@link #shipFile} has shipped. Synchronized, as two threads cannot share a file lock. */
    synchronized ReadPosition findShippedPosition(StateDirectory states, FileStatus status) throws IOException {
        try (LogFile file = LogFile.open(status)) {
            String head = file.readHead();
            if (states.listFileStates(head).isEmpty()) {
                return ReadPosition.START;
            }
            try (Closeable unused = states.lockFileStates(head)) {
                FileMatcher.Result match = new FileMatcher(status, file, states.listFileStates(head)).findMatch();
                if (match == null) {
                    return ReadPosition.START;
                }
                BatchSender<FileCheckpoint> sender =
                        factory.createSender(status.path().toString(), match.stateFile());
                sender.recover();
                sender.finish();
                ReadPosition position = match.reader().getPosition();
                factory.reportNotice(status.path() + ": skipped " + position.lineCount()
                        + " lines that were shipped as " + match.source());
                return position;
            }
        } catch (EOFException | ZipException e) {
            return ReadPosition.START; // The follower reports the corrupt archive when it reads it.
        }
    }

    /** {@code file} is null for a stream. */
    private <C> void shipToEnd(
            String name, LineReader reader, LinePipeline<C> pipeline, @Nullable LogFile file, Supplier<C> checkpoint)
            throws IOException {
        boolean hasChunk = true;
        while (hasChunk && !isStopped.getAsBoolean()) {
            try {
                ReadPosition chunkStart = reader.getBufferEnd();
                hasChunk = reader.readChunk();
                if (file != null && !file.isIntact(chunkStart)) {
                    throw new IOException("the file was truncated");
                }
            } catch (IOException e) {
                pipeline.finish();
                String cause = e instanceof EOFException ? INCOMPLETE_GZIP : e.getMessage();
                throw new IOException(
                        cause + " after line " + reader.getPosition().lineCount(), e);
            }
            pipeline.parseLines(name, reader, !hasChunk);
            if (reader.getPosition().hasContent()) {
                pipeline.commit(checkpoint.get());
            }
        }
        pipeline.finish();
    }
}
