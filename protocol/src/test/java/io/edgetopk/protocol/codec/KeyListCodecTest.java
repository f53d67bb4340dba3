package io.edgetopk.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.protocol.Key;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyListCodecTest {
    private static final List<String> ALPHABETS =
            List.of("0123456789", "0123456789abcdef", "09AF", "09az", "09azAZ", "a", "/.-", "é/\u0000");

    private final Random random = new Random(1);
    private final NameModel encoderModel = new NameModel();
    private final NameModel decoderModel = new NameModel();
    private final List<Key> knownKeys = new ArrayList<>();

    @Test
    void hashesTakeLittleMoreThanTheirRandomBits() {
        IntFunction<String> names = index -> "/videos/" + HexFormat.of().toHexDigits(random.nextLong())
                + HexFormat.of().toHexDigits(random.nextLong()) + ".bin";
        assertThat(transfer(createKeys(100, names))).isLessThan(100 * 16 + 40);
        assertThat(transfer(createKeys(1, names))).isLessThanOrEqualTo(17);
    }

    @Test
    void nextSegmentOfAKnownChannelTakesAFewBytes() {
        List<UUID> channels = Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()))
                .limit(20)
                .toList();
        IntFunction<String> names =
                index -> "/live/" + channels.get(random.nextInt(20)) + "/720p/segment" + (123_400 + index) + ".ts";
        transfer(createKeys(100, names));
        assertThat(transfer(createKeys(100, index -> names.apply(100 + index)))).isLessThan(100 * 3);
    }

    @Test
    void formatIsPinned() {
        List<Key> keys = Stream.of(
                        "/a/logo.png", "/a/b/IMG0017.png", "/a/b/IMG0018.gif?v=9f3e", "10.0.0.7", "/x7Qk2Zp9/é")
                .map(Key::of)
                .toList();
        assertThat(HexFormat.of().formatHex(KeyListCodec.encodeKeys(keys, List.of(), encoderModel)))
                .isEqualTo(
                        "285d2491ccb8a0312cbfef23d8dc6732971735192c0be8f642612f4819be33d859eb9c14bfa2445bdf20ce8e2e56f5758891cbbade7f8c2f");
    }

    @Test
    void arbitraryBytesGrowByLessThanATenth() {
        byte[] bytes = new byte[Key.MAX_LENGTH];
        random.nextBytes(bytes);
        assertThat(transfer(List.of(Key.copyOf(bytes, 0, bytes.length)))).isLessThan(Key.MAX_LENGTH * 11 / 10);
    }

    @Test
    void editsOfEarlierNamesArriveAtEveryLength() {
        for (int list = 0; list < 400; list++) {
            transfer(Stream.generate(this::createEditedKey)
                    .limit(1 + random.nextInt(5))
                    .toList());
        }
    }

    @Test
    void listMayBeLongerThanTheLargestDistance() {
        transfer(createKeys(70_000, index -> index % 69_999 == 0 ? "/rare/directory/" + index : "1"));
    }

    @Test
    void arbitraryCodeGivesKeysOrIsRefused() {
        transfer(Stream.generate(this::createEditedKey).limit(20).toList());
        int refusedCount = 0;
        for (int trial = 0; trial < 5000; trial++) {
            byte[] code = new byte[random.nextInt(40)];
            random.nextBytes(code);
            try {
                assertThat(KeyListCodec.decodeKeys(code, 3, knownKeys, new NameModel()))
                        .hasSize(3);
            } catch (MalformedDataException expected) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isBetween(1, 4999);
    }

    @Test
    void shortCodeCannotExpandWithoutLimit() {
        List<Key> keys = Collections.nCopies(600, Key.of("x".repeat(Key.MAX_LENGTH)));
        assertThatThrownBy(() -> transfer(keys))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("total key length");
    }

    /** Returns the encoded length. */
    private int transfer(List<Key> keys) {
        byte[] code = KeyListCodec.encodeKeys(keys, knownKeys, encoderModel);
        assertThat(KeyListCodec.decodeKeys(code, keys.size(), knownKeys, decoderModel))
                .isEqualTo(keys);
        knownKeys.addAll(keys);
        return code.length;
    }

    private static List<Key> createKeys(int keyCount, IntFunction<String> names) {
        return IntStream.range(0, keyCount).mapToObj(names).map(Key::of).toList();
    }

    /** Joins new words and parts of known names. Some words are about as long as a word can be. */
    private Key createEditedKey() {
        var name = new ByteArrayOutputStream();
        for (int part = random.nextInt(8); part >= 0 || name.size() == 0; part--) {
            if (knownKeys.isEmpty() || random.nextBoolean()) {
                String alphabet = ALPHABETS.get(random.nextInt(ALPHABETS.size()));
                int length =
                        random.nextInt(8) == 0 ? NameField.MAX_WORD_LENGTH - 2 + random.nextInt(5) : random.nextInt(14);
                random.ints(length, 0, alphabet.length())
                        .mapToObj(index -> alphabet.substring(index, index + 1))
                        .forEach(symbol -> name.writeBytes(symbol.getBytes(StandardCharsets.UTF_8)));
            } else {
                byte[] known = knownKeys
                        .get(knownKeys.size() - 1 - random.nextInt(Math.min(20, knownKeys.size())))
                        .toByteArray();
                int start = random.nextBoolean() ? 0 : random.nextInt(known.length);
                int length = known.length - start;
                name.write(known, start, random.nextBoolean() ? length : random.nextInt(length));
            }
        }
        return Key.copyOf(name.toByteArray(), 0, Math.min(name.size(), Key.MAX_LENGTH));
    }
}
