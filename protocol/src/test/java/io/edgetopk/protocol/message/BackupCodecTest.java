package io.edgetopk.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.GoldenFile;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackupCodecTest {
    private static final long TIME_MS = 1_799_999_999_999L;

    @Test
    void messagesKeepTheirBytes() throws IOException {
        var chunk = new BackupMessage.Chunk(true, new byte[] {1, 2, 3});
        var timesMs = new TreeSet<>(LongStream.range(0, 100)
                .mapToObj(hour -> TIME_MS + hour * 3_600_000)
                .toList());
        var text = new StringBuilder();
        for (BackupMessage message : List.of(
                new BackupMessage.Offer(77, 1, 32_000, 5, timesMs),
                new BackupMessage.Delete(5, -1),
                new BackupMessage.Read(5, TIME_MS, 4000, 2000),
                new BackupMessage.Write(5, TIME_MS, 4000, chunk),
                chunk,
                new BackupMessage.Done(),
                new BackupMessage.Failure("cause"))) {
            byte[] frame = BackupCodec.encode(message);
            assertThat(BackupCodec.isBackupFrame(frame)).isTrue();
            assertThat(BackupCodec.decode(frame)).usingRecursiveComparison().isEqualTo(message);
            text.append(
                    message.getClass().getSimpleName() + " " + HexFormat.of().formatHex(frame) + "\n");
        }
        GoldenFile.assertContent(GoldenFile.getPath("golden/backup-messages-6.txt"), text.toString());
    }
}
