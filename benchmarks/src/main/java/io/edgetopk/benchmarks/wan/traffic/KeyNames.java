package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.protocol.Key;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes URL-like keys: a few common prefixes and suffixes around a content hash that does not compress. */
final class KeyNames {
    private static final List<String> DIRECTORIES =
            List.of("/assets/images/", "/assets/scripts/", "/media/video/hls/", "/downloads/", "/api/v2/catalog/");
    private static final List<String> EXTENSIONS = List.of(".jpg", ".js", ".m4s", ".zip", ".json");

    private KeyNames() {}

    static Key draw(RandomGenerator random, int length) {
        int kind = random.nextInt(DIRECTORIES.size());
        var name = new StringBuilder(DIRECTORIES.get(kind))
                .append(random.nextInt(2020, 2028))
                .append('/')
                .append(random.nextInt(1, 13))
                .append('/');
        String extension = EXTENSIONS.get(kind);
        while (name.length() < length) {
            name.append(HexFormat.of().toHexDigits(random.nextLong()));
        }
        name.setLength(length - extension.length());
        return Key.of(name + extension);
    }
}
