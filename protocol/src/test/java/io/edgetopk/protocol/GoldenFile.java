package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** Text that a test expects, kept in {@code src/test/resources}. {@code -Dgolden.update} rewrites it, for review in the diff. */
public final class GoldenFile {
    private GoldenFile() {}

    public static Path getPath(String name) {
        return Path.of("src/test/resources", name);
    }

    public static void assertContent(Path file, String actual) throws IOException {
        if (System.getProperty("golden.update") != null) {
            Files.writeString(file, actual);
        }
        assertThat(actual).as(file.toString()).isEqualTo(Files.readString(file));
    }

    public static String formatChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return HexFormat.of().toHexDigits((int) checksum.getValue());
    }
}
