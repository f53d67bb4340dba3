package io.edgetopk.client.ship;

import io.edgetopk.client.format.KeyParser;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The settings of a {@link Shipper}.
 *
 * @param parserFactory creates one parser for each source
 * @param stateDirectory where the read positions are saved
 * @param rotationWait the time without writes after which a rotated file's unterminated last line counts, and after
 *     which a deleted file is closed
 * @param noticeListener takes warnings such as the first rejected lines, on any thread. They contain raw log text.
 */
public record ShipSettings(
        Supplier<KeyParser> parserFactory,
        Path stateDirectory,
        Duration rotationWait,
        Consumer<String> noticeListener) {}
