package io.edgetopk.benchmarks.records;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.records.LogFormat;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.records.RecordHandler;
import io.edgetopk.records.RecordReader;
import io.edgetopk.records.Rejection;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One way to retain the records of an access log, in a directory of its own. All its work runs before a call returns. */
interface Layout extends Closeable {
    List<String> FIELDS = List.of("key", "client", "host", "status", "bytes", "referer", "user_agent");
    LogFormat FORMAT = LogFormat.fromQuery("format=combined");

    /** Returns true if {@link #addSecond} includes the parsing that a site does anyway. */
    boolean parsesLines();

    /** Retains the request bodies of the second that starts at {@code timeMs}. */
    void addSecond(List<byte[]> bodies, long timeMs) throws IOException;

    /** Returns the {@code k} most frequent values of {@code field}, in the records of {@code key} or else in all. */
    List<KeyCount> rankValues(String field, @Nullable String key, int k) throws IOException;

    /** Calls {@code handler} with each record of {@code body}. */
    static void parseBody(RecordReader reader, byte[] body, Consumer<ParsedRecord> handler) {
        reader.readLines(body, 0, body.length, new RecordHandler() {
            @Override
            public void handleRecord(int line, ParsedRecord record) {
                handler.accept(record);
            }

            @Override
            public void handleRejection(int line, Rejection cause) {
                throw new IllegalStateException("line=" + line + " is rejected: " + cause);
            }
        });
    }

    /** Returns the first {@code k} of {@code counts} in the order of a ranking. */
    static List<KeyCount> rankCounts(Map<String, Long> counts, int k) {
        return counts.entrySet().stream()
                .map(count -> new KeyCount(Key.of(count.getKey()), count.getValue()))
                .sorted(KeyCount.RANKING_ORDER)
                .limit(k)
                .toList();
    }
}
