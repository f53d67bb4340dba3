package io.edgetopk.client.ship;

import io.edgetopk.records.LogFormat;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.function.Consumer;

/**
 * The settings of a {@link Shipper}.
 *
 * @param format how the site reads the lines. If it names no format, only a stream of plain keys can be shipped.
 * @param stateDirectory where the read positions are saved
 * @param rotationWait the time without writes after which a rotated file's unterminated last line counts, and the file
 *     is closed
 * @param startsAtEnd whether the first run that follows a path skips the lines that its file has already
 * @param allowsMismatches whether a run continues although most of its first lines do not fit the format
 * @param noticeListener takes warnings such as the first rejected lines, on any thread. They contain raw log text.
 */
public record ShipSettings(
        LogFormat format,
        Path stateDirectory,
        Duration rotationWait,
        boolean startsAtEnd,
        boolean allowsMismatches,
        Consumer<String> noticeListener) {
    public ShipSettings {
        var parameters = new HashMap<>(format.parameters());
        parameters.put("origin", "file");
        format = LogFormat.fromParameters(parameters);
    }

    public ShipSettings(
            LogFormat format,
            Path stateDirectory,
            Duration rotationWait,
            boolean startsAtEnd,
            Consumer<String> noticeListener) {
        this(format, stateDirectory, rotationWait, startsAtEnd, false, noticeListener);
    }

    void reportNotice(String notice) {
        noticeListener.accept(notice);
    }
}
