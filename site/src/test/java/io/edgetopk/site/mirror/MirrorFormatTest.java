package io.edgetopk.site.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.MirroredLog.Point;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Pins the bytes between a site and its mirrors. But for the version in the hello, they are those of release 0.1.0. */
final class MirrorFormatTest {
    private static final Point POINT = new Point(1, 2, 3);
    private static final String POINT_HEX = "0000000000000001 0000000000000002 0000000000000003";

    static Stream<Arguments> listMessages() {
        return Stream.of(
                Arguments.of(new MirrorMessage.Hello(5), "01 00000005 0000000000000005"),
                Arguments.of(
                        new MirrorMessage.State(5, 6, Optional.of(POINT)),
                        "02 0000000000000005 0000000000000006 01" + POINT_HEX),
                Arguments.of(new MirrorMessage.Fetch(Optional.empty()), "03 00"),
                Arguments.of(new MirrorMessage.Diverged(), "04"),
                Arguments.of(new MirrorMessage.Frames(new byte[] {7, 8}, true), "05 01 0708"),
                Arguments.of(new MirrorMessage.CopyStart(9), "06 0000000000000009"),
                Arguments.of(new MirrorMessage.FileChunk("ab", new byte[] {7}), "07 00026162 07"),
                Arguments.of(new MirrorMessage.CopyEnd(POINT), "08" + POINT_HEX),
                Arguments.of(new MirrorMessage.Ack(-1), "09 ffffffffffffffff"),
                Arguments.of(new MirrorMessage.Heartbeat(), "0a"),
                Arguments.of(new MirrorMessage.Failure("ab"), "0b 00026162"),
                Arguments.of(new MirrorMessage.EpochCheck(4), "0c 0000000000000004"));
    }

    @ParameterizedTest
    @MethodSource("listMessages")
    void messageIsUnchanged(MirrorMessage message, String hex) throws TransferException {
        assertThat(MirrorMessageCodec.encode(message)).isEqualTo(parseHex(hex));
        assertThat(MirrorMessageCodec.decode(parseHex(hex)))
                .usingRecursiveComparison()
                .withStrictTypeChecking()
                .isEqualTo(message);
    }

    @Test
    void helloOfVersion1IsAccepted() throws TransferException {
        assertThat(MirrorMessageCodec.decode(parseHex("01 00000001 0000000000000005")))
                .isEqualTo(new MirrorMessage.Hello(5));
    }

    @Test
    void epochFileIsUnchanged() throws IOException {
        var disk = new MemoryDisk();
        disk.createFile("epoch-00000000000000ff-s1").close();
        EpochFile file = EpochFile.open(disk, "s1");
        assertThat(file.getEpoch()).isEqualTo(255);

        file.raiseAndSync(256);

        assertThat(disk.listFiles()).containsExactly("epoch-0000000000000100-s1");
    }

    private static byte[] parseHex(String hex) {
        return HexFormat.of().parseHex(hex.replace(" ", ""));
    }
}
