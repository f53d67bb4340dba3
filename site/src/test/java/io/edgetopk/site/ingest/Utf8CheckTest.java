package io.edgetopk.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class Utf8CheckTest {
    @Test
    void asciiInsideACharacterIsInvalidAtEveryAlignment() {
        byte[] character = "\uD83D\uDE00".getBytes(UTF_8);
        for (int offset = 2020; offset < 2060; offset++) {
            for (int split = 1; split < character.length; split++) {
                for (int gap : new int[] {0, 1, 8, 16, 2048}) {
                    byte[] bytes = new byte[offset + character.length + gap];
                    System.arraycopy(character, 0, bytes, offset, split);
                    System.arraycopy(character, split, bytes, offset + split + gap, character.length - split);
                    assertThat(Utf8Check.isValid(bytes, 0, bytes.length)).isEqualTo(gap == 0);
                    assertThat(Utf8Check.isValid(bytes, 0, bytes.length - 1)).isFalse();
                }
            }
        }
    }

    @Test
    void agreesWithTheDecoderOnDamagedText() {
        String[] pieces = {"a", "\n", "abcdefgh", "x".repeat(61), "é", "€", "\uD83D\uDE00", "é".repeat(700)};
        int validCount = 0;
        for (int seed = 0; seed < 5000; seed++) {
            var random = new Random(seed);
            var text = new StringBuilder("abc");
            random.ints(random.nextInt(60), 0, pieces.length).forEach(index -> text.append(pieces[index]));
            byte[] bytes = text.toString().getBytes(UTF_8);
            bytes[random.nextInt(bytes.length)] = (byte) (random.nextBoolean() ? 'a' : random.nextInt());
            int start = random.nextInt(4);
            byte[] range = Arrays.copyOfRange(bytes, start, bytes.length);
            boolean expected = Arrays.equals(new String(range, UTF_8).getBytes(UTF_8), range);

            assertThat(Utf8Check.isValid(bytes, start, bytes.length))
                    .as("seed=%d", seed)
                    .isEqualTo(expected);
            validCount += expected ? 1 : 0;
        }
        assertThat(validCount).isBetween(100, 4900);
    }
}
