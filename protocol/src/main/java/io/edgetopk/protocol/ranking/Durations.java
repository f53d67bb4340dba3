package io.edgetopk.protocol.ranking;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between milliseconds and whole-second durations such as {@code 90s} and {@code 1h30m}. */
public final class Durations {
    static final long SECOND_MS = 1000;
    static final long MINUTE_MS = 60 * SECOND_MS;
    static final long HOUR_MS = 60 * MINUTE_MS;
    static final long DAY_MS = 24 * HOUR_MS;

    private static final String UNIT_NAMES = "dhms";
    private static final long[] UNITS_MS = {DAY_MS, HOUR_MS, MINUTE_MS, SECOND_MS};
    private static final Pattern SYNTAX =
            Pattern.compile("(?=.)(?:(\\d{1,9})d)?(?:(\\d{1,9})h)?(?:(\\d{1,9})m)?(?:(\\d{1,9})s)?");

    private Durations() {}

    /** Returns the duration in milliseconds, or -1 if {@code text} is not a duration. */
    public static long parseDuration(String text) {
        Matcher matcher = SYNTAX.matcher(text.toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            return -1;
        }
        long durationMs = 0;
        for (int index = 0; index < UNITS_MS.length; index++) {
            String digits = matcher.group(index + 1);
            durationMs += digits == null ? 0 : Long.parseLong(digits) * UNITS_MS[index];
        }
        return durationMs;
    }

    /** Uses the largest unit that divides {@code durationMs}. */
    public static String formatDuration(long durationMs) {
        for (int index = 0; index < UNITS_MS.length; index++) {
            if (durationMs % UNITS_MS[index] == 0 && (durationMs != 0 || UNITS_MS[index] == SECOND_MS)) {
                return durationMs / UNITS_MS[index] + UNIT_NAMES.substring(index, index + 1);
            }
        }
        return durationMs + "ms";
    }
}
