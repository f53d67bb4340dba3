package io.edgetopk.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.protocol.Key;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A snapshot is written and read in parts, and has each ranked key several times. */
class StreamedBitsTest implements ByteSource {
    private static final int VALUE_COUNT = 100_000;

    private byte[] bytes = {};
    private int maxReadLength;

    @Test
    void valuesSurviveChunksAndWindowsAndEqualKeysShareAnInstance() {
        List<byte[]> chunks = new ArrayList<>();
        var writer = new BitWriter();
        writer.setChunkSink(chunks::add);
        var random = new Random(1);
        for (int index = 0; index < VALUE_COUNT; index++) {
            writer.writeUnsigned(random.nextLong() >>> random.nextInt(2, 64));
            writer.writeLong(random.nextLong());
            if (index % 7 == 0) {
                writer.writeKey(createKey(index));
                writer.writeBoolean(/* value= */ true);
            }
        }
        writer.writeBytes(new byte[100_000]);
        chunks.add(writer.toByteArray());
        var output = new ByteArrayOutputStream();
        chunks.forEach(output::writeBytes);
        bytes = output.toByteArray();
        assertThat(chunks).hasSizeGreaterThan(5).allMatch(chunk -> chunk.length < 700_000);

        var reader = new BitReader(this);
        random = new Random(1);
        List<Key> keys = new ArrayList<>();
        for (int index = 0; index < VALUE_COUNT; index++) {
            assertThat(reader.readUnsigned()).isEqualTo(random.nextLong() >>> random.nextInt(2, 64));
            assertThat(reader.readLong()).isEqualTo(random.nextLong());
            if (index % 7 == 0) {
                keys.add(reader.readKey());
                assertThat(keys.get(index / 7)).isEqualTo(createKey(index)).isSameAs(keys.get(index / 7 % 500));
                assertThat(reader.readBoolean()).isTrue();
            }
        }
        assertThat(reader.readBytes()).isEqualTo(new byte[100_000]);
        reader.checkEnd();
        assertThat(maxReadLength).isLessThan(200_000);
    }

    @Test
    void truncatedSourceIsMalformed() {
        var writer = new BitWriter();
        writer.writeLong(1);
        bytes = Arrays.copyOf(writer.toByteArray(), Long.BYTES - 1);

        assertThatThrownBy(new BitReader(this)::readLong).isInstanceOf(MalformedDataException.class);
    }

    @Override
    public long getLength() {
        return bytes.length;
    }

    @Override
    public void readBytes(long offset, byte[] target, int targetStart, int length) {
        maxReadLength = Math.max(maxReadLength, length);
        System.arraycopy(bytes, (int) offset, target, targetStart, length);
    }

    private static Key createKey(int index) {
        return Key.of("k".repeat(1 + index / 7 % 500));
    }
}
