package io.edgetopk.site.storage.retained;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.records.ParsedRecord;
import io.edgetopk.site.storage.disk.ByteReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class FieldBufferTest {
    private static final List<String> FIELDS = List.of("path", "client", "query");
    private static final int RECORD_COUNT = 20_000;

    @Test
    void reservesEachChunkAndKeepsRecordsWhole() {
        var record = new ParsedRecord(FIELDS);
        List<Long> reservedBytes = new ArrayList<>();
        var fields = new FieldBuffer(FIELDS, record, 8 << 20, reservedBytes::add);
        for (int index = 0; index < RECORD_COUNT; index++) {
            record.clear(/* isAsciiLine= */ false);
            record.setField(0, new byte[700], 0, 700);
            byte[] client = ("c" + index).getBytes(UTF_8);
            record.setField(1, client, 0, client.length);
            record.setField(2, new byte[300], 0, 300);
            fields.addRecord();
        }

        assertThat(reservedBytes).hasSize(5).containsOnly(4L << 20);
        int index = 0;
        for (Iterator<ByteReader> chunks = fields.openChunks(); chunks.hasNext(); ) {
            for (ByteReader chunk = chunks.next(); chunk.hasRemaining(); index++) {
                assertThat(readValue(chunk)).hasSize(700);
                assertThat(readValue(chunk)).isEqualTo("c" + index);
                assertThat(readValue(chunk)).hasSize(300);
            }
        }
        assertThat(index).isEqualTo(RECORD_COUNT);
    }

    private static String readValue(ByteReader chunk) {
        int length = chunk.readVarintAsInt() - 1;
        return new String(chunk.getBytes(), chunk.skip(length), length, UTF_8);
    }
}
