package io.edgetopk.benchmarks.records;

import static io.edgetopk.records.ParsedRecord.KEY_INDEX;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.records.RecordReader;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.disk.FileDisk;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A baseline: each request body as one zstd frame, which a query parses again. */
final class BodyLayout implements Layout {
    private final Disk disk;
    private final DiskFile file;
    private final LongArrayList endOffsets = LongArrayList.of(0);

    BodyLayout(Path directory) throws IOException {
        disk = FileDisk.open(directory);
        file = disk.createFile("bodies");
    }

    @Override
    public boolean parsesLines() {
        return false;
    }

    @Override
    public void addSecond(List<byte[]> bodies, long timeMs) throws IOException {
        for (byte[] body : bodies) {
            byte[] frame = Zstd.compress(body, 1);
            long offset = endOffsets.getLong(endOffsets.size() - 1);
            file.write(offset, frame, 0, frame.length);
            endOffsets.add(offset + frame.length);
        }
        file.sync();
    }

    @Override
    public List<KeyCount> rankValues(String field, @Nullable String key, int k) throws IOException {
        var reader = new RecordReader(FORMAT, List.of(field));
        int index = reader.getRecord().findIndex(field);
        byte[] expected = key == null ? null : key.getBytes(UTF_8);
        Map<String, Long> counts = new HashMap<>();
        for (int body = 1; body < endOffsets.size(); body++) {
            var frame = new byte[Math.toIntExact(endOffsets.getLong(body) - endOffsets.getLong(body - 1))];
            file.read(endOffsets.getLong(body - 1), frame, 0, frame.length);
            Layout.parseBody(reader, Zstd.decompress(frame), record -> {
                if (expected == null
                        || Arrays.equals(
                                record.getBytes(KEY_INDEX),
                                record.getStart(KEY_INDEX),
                                record.getEnd(KEY_INDEX),
                                expected,
                                0,
                                expected.length)) {
                    counts.merge(record.getText(index), 1L, Long::sum);
                }
            });
        }
        return Layout.rankCounts(counts, k);
    }

    @Override
    public void close() throws IOException {
        file.close();
        disk.close();
    }
}
