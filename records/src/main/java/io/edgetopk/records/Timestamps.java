package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.isAt;
import static io.edgetopk.records.ByteArrays.parseDigits;
import static io.edgetopk.records.ByteArrays.skipDigits;
import static io.edgetopk.records.ParsedRecord.UNREADABLE_TIME;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parses time stamps to milliseconds since the epoch, without the allocations and exceptions of {@code java.time.format}.
 * Text that is not a time gives {@link ParsedRecord#UNREADABLE_TIME}. Not thread-safe.
 */
final class Timestamps {
    private static final String MONTH_NAMES = "JanFebMarAprMayJunJulAugSepOctNovDec";
    private static final int ISO_DATE_LENGTH = "2027-01-08".length();
    private static final int LOG_DATE_LENGTH = "08/Jan/2027".length();
    private static final int LOG_TIME_LENGTH = "08/Jan/2027:10:00:10 +0000".length();
    private static final int TIME_LENGTH = "10:00:10".length();
    private static final long DAY_MS = 86_400_000;

    /** 11 digits of seconds end in the year 5138, and 12 digits of milliseconds start in 1973. */
    private static final int MAX_SECONDS_DIGITS = 11;

    private static final int MAX_NANOSECONDS_DIGITS = 19;

    private static final int COMPACT_DATE_LENGTH = "20270108".length();

    private final @Nullable ZoneRules zoneRules;
    private int defaultOffsetMs;

    // The zone's offset in the minute of the last local time.
    private long localMinute = Long.MIN_VALUE;
    private long zoneOffsetMs;

    // The last time in the common log format. All lines of one second repeat it.
    private final byte[] lastLogText = new byte[LOG_TIME_LENGTH];
    private long lastLogTimeMs;

    /** A time without an offset is in {@code zone}, or if that is null, at the default offset. */
    Timestamps(@Nullable ZoneId zone) {
        zoneRules = zone == null ? null : zone.getRules();
    }

    void setDefaultOffsetMs(int offsetMs) {
        defaultOffsetMs = offsetMs;
    }

    /**
     * Parses RFC 3339, the common log format's {@code 08/Jan/2027:10:00:10 +0000}, ISO 8601's compact {@code
     * 20270108T100010} with or without the T, a number since the epoch, or one of the {@link TimeSpellings}.
     */
    long parseTime(byte[] text, int start, int end) {
        long timeMs;
        if (end - start > LOG_DATE_LENGTH && text[start + 2] == '/') {
            timeMs = parseLogTime(text, start, end);
        } else if (end - start > ISO_DATE_LENGTH && text[start + 4] == '-') {
            timeMs = parseIsoTime(text, start, start + ISO_DATE_LENGTH, start + ISO_DATE_LENGTH + 1, end);
        } else {
            timeMs = isCompactTime(text, start, end)
                    ? parseCompactTime(text, start, end)
                    : parseEpochTime(text, start, end);
        }
        return timeMs != UNREADABLE_TIME ? timeMs : parseOtherSpelling(decodeText(text, start, end));
    }

    /** Parses a date and a time of day from two ranges. */
    long parseDateAndTime(byte[] text, int dateStart, int dateEnd, int timeStart, int timeEnd) {
        long timeMs = parseIsoTime(text, dateStart, dateEnd, timeStart, timeEnd);
        return timeMs != UNREADABLE_TIME
                ? timeMs
                : parseOtherSpelling(decodeText(text, dateStart, dateEnd) + " " + decodeText(text, timeStart, timeEnd));
    }

    private long parseOtherSpelling(String text) {
        String isoText = TimeSpellings.convertToRfc3339(text);
        return isoText == null
                ? UNREADABLE_TIME
                : parseIsoTime(isoText.getBytes(ISO_8859_1), 0, ISO_DATE_LENGTH, ISO_DATE_LENGTH + 1, isoText.length());
    }

    /** Returns an empty string for text that is too long to be a time. */
    private static String decodeText(byte[] text, int start, int end) {
        return end - start > TimeSpellings.MAX_LENGTH ? "" : new String(text, start, end - start, ISO_8859_1);
    }

    /** Parses {@code 2027-01-08} and {@code 10:00[:10[.120]][Z]} from two ranges. */
    private long parseIsoTime(byte[] text, int dateStart, int dateEnd, int timeStart, int timeEnd) {
        if (dateEnd - dateStart != ISO_DATE_LENGTH || text[dateStart + 4] != '-' || text[dateStart + 7] != '-') {
            return UNREADABLE_TIME;
        }
        long dateMs = computeDateMs(
                parseYear(text, dateStart), parseTwoDigits(text, dateStart + 5), parseTwoDigits(text, dateStart + 8));
        return addTimeOfDay(dateMs, text, timeStart, timeEnd);
    }

    private long parseLogTime(byte[] text, int start, int end) {
        if (Arrays.equals(text, start, end, lastLogText, 0, LOG_TIME_LENGTH)) {
            return lastLogTimeMs;
        }
        long timeMs = addTimeOfDay(parseLogDate(text, start), text, start + LOG_DATE_LENGTH + 1, end);
        // Without an offset of its own, the time depends on defaultOffsetMs.
        if (end - start == LOG_TIME_LENGTH && (text[end - 5] == '+' || text[end - 5] == '-')) {
            System.arraycopy(text, start, lastLogText, 0, LOG_TIME_LENGTH);
            lastLogTimeMs = timeMs;
        }
        return timeMs;
    }

    private static long parseLogDate(byte[] text, int start) {
        for (int index = 0; index < MONTH_NAMES.length(); index += 3) {
            if (text[start + 5] == MONTH_NAMES.charAt(index + 2)
                    && text[start + 4] == MONTH_NAMES.charAt(index + 1)
                    && text[start + 3] == MONTH_NAMES.charAt(index)) {
                return computeDateMs(parseYear(text, start + 7), index / 3 + 1, parseTwoDigits(text, start));
            }
        }
        return UNREADABLE_TIME;
    }

    private static long computeDateMs(int year, int month, int day) {
        if (year < 0
                || month < 1
                || month > 12
                || day < 1
                || day > Month.of(month).length(Year.isLeap(year))) {
            return UNREADABLE_TIME;
        }
        return LocalDate.of(year, month, day).toEpochDay() * DAY_MS;
    }

    /** As a number since the epoch, 8, 12, 14 or 17 digits that start with 20 are before 1977 or after 2600. */
    private static boolean isCompactTime(byte[] text, int start, int end) {
        if (!isAt(text, start, end, '2') || !isAt(text, start + 1, end, '0')) {
            return false;
        }
        int digitCount = skipDigits(text, start, end) - start;
        return digitCount == COMPACT_DATE_LENGTH || digitCount == 12 || digitCount == 14 || digitCount == 17;
    }

    private long parseCompactTime(byte[] text, int start, int end) {
        int dateEnd = start + COMPACT_DATE_LENGTH;
        int timeStart = isAt(text, dateEnd, end, 'T') ? dateEnd + 1 : dateEnd;
        int timeEnd = skipDigits(text, timeStart, end);
        int digitCount = timeEnd - timeStart;
        if (digitCount != 4 && digitCount != 6 && digitCount != 9) {
            return UNREADABLE_TIME;
        }
        long localMs = addClockTime(
                computeDateMs(parseYear(text, start), parseTwoDigits(text, start + 4), parseTwoDigits(text, start + 6)),
                parseTwoDigits(text, timeStart),
                parseTwoDigits(text, timeStart + 2),
                digitCount == 4 ? 0 : parseTwoDigits(text, timeStart + 4));
        return localMs == UNREADABLE_TIME
                ? localMs
                : applySuffix(localMs + parseFractionMs(text, timeStart + 6, timeEnd), text, timeEnd, end);
    }

    private long addTimeOfDay(long dateMs, byte[] text, int start, int end) {
        int minutesEnd = start + "10:00".length();
        boolean hasSeconds = isAt(text, minutesEnd, end, ':');
        int timeEnd = hasSeconds ? start + TIME_LENGTH : minutesEnd;
        boolean hasMinuteFraction = isAt(text, minutesEnd, end, '.') || isAt(text, minutesEnd, end, ',');
        if (timeEnd > end || text[start + 2] != ':' || hasMinuteFraction) {
            return UNREADABLE_TIME;
        }
        long localMs = addClockTime(
                dateMs,
                parseTwoDigits(text, start),
                parseTwoDigits(text, start + 3),
                hasSeconds ? parseTwoDigits(text, start + 6) : 0);
        return localMs == UNREADABLE_TIME ? localMs : applySuffix(localMs, text, timeEnd, end);
    }

    /** The second 60 is a leap second. */
    private static long addClockTime(long dateMs, int hour, int minute, int second) {
        if (dateMs == UNREADABLE_TIME || (hour | minute | second) < 0 || hour > 23 || minute > 59 || second > 60) {
            return UNREADABLE_TIME;
        }
        return dateMs + ((hour * 60L + minute) * 60 + second) * 1000;
    }

    /** Reads the optional fraction and the optional offset that follow the seconds. */
    private long applySuffix(long secondMs, byte[] text, int start, int end) {
        int index = start;
        long localMs = secondMs;
        if (isAt(text, index, end, '.') || isAt(text, index, end, ',')) {
            index = skipDigits(text, start + 1, end);
            localMs += parseFractionMs(text, start + 1, index);
        }
        index += isAt(text, index, end, ' ') ? 1 : 0;
        return index == end ? convertLocalTime(localMs) : subtractOffset(localMs, text, index, end);
    }

    /**
     * The hour that repeats at the end of summer time is taken as its second occurrence. During the first it is then in
     * the future, and counts as now, which is right for a followed log.
     */
    private long convertLocalTime(long localMs) {
        if (zoneRules == null) {
            return localMs - defaultOffsetMs;
        }
        if (localMs / 60_000 != localMinute) {
            localMinute = localMs / 60_000;
            var localTime = LocalDateTime.ofEpochSecond(localMinute * 60, 0, ZoneOffset.UTC);
            ZoneOffsetTransition transition = zoneRules.getTransition(localTime);
            ZoneOffset offset = transition == null ? zoneRules.getOffset(localTime) : transition.getOffsetAfter();
            zoneOffsetMs = offset.getTotalSeconds() * 1000L;
        }
        return localMs - zoneOffsetMs;
    }

    /** Reads {@code Z}, {@code +01}, {@code +0100} or {@code +01:00}. */
    static long subtractOffset(long localMs, byte[] text, int start, int end) {
        int length = end - start;
        if (length == 1 && (text[start] | ' ') == 'z') {
            return localMs;
        }
        boolean hasValidLength = length == 3 || length == 5 || (length == 6 && text[start + 3] == ':');
        if (!hasValidLength || (text[start] != '+' && text[start] != '-')) {
            return UNREADABLE_TIME;
        }
        int hours = parseTwoDigits(text, start + 1);
        int minutes = length == 3 ? 0 : parseTwoDigits(text, end - 2);
        if ((hours | minutes) < 0 || hours > 23 || minutes > 59) {
            return UNREADABLE_TIME;
        }
        return localMs - (text[start] == '-' ? -1 : 1) * (hours * 60L + minutes) * 60_000;
    }

    /** The number of digits gives the unit: seconds, milliseconds, microseconds or nanoseconds. */
    private static long parseEpochTime(byte[] text, int start, int end) {
        int integerEnd = skipDigits(text, start, end);
        int fractionStart = isAt(text, integerEnd, end, '.') ? integerEnd + 1 : integerEnd;
        if (skipDigits(text, fractionStart, end) < end) {
            return convertEpochTime(ParsedRecord.parseNumber(text, start, end));
        }
        int digitCount = integerEnd - start;
        if (digitCount == 0 || digitCount > MAX_NANOSECONDS_DIGITS) {
            return UNREADABLE_TIME;
        } else if (digitCount <= MAX_SECONDS_DIGITS) {
            return parseDigits(text, start, integerEnd) * 1000 + parseFractionMs(text, fractionStart, end);
        }
        return parseDigits(text, start, integerEnd - (digitCount - MAX_SECONDS_DIGITS - 1) / 3 * 3);
    }

    /** Converts a number that was written with an exponent. */
    private static long convertEpochTime(double value) {
        if (!(value >= 0 && value < 1e19)) {
            return UNREADABLE_TIME;
        }
        double seconds = value;
        while (seconds >= 1e11) {
            seconds /= 1000;
        }
        return Math.round(seconds * 1000);
    }

    private static int parseFractionMs(byte[] text, int start, int end) {
        int fractionMs = 0;
        for (int index = start; index < start + 3; index++) {
            fractionMs = 10 * fractionMs + (index < end ? text[index] - '0' : 0);
        }
        return fractionMs;
    }

    private static int parseYear(byte[] text, int start) {
        int century = parseTwoDigits(text, start);
        int year = parseTwoDigits(text, start + 2);
        return (century | year) < 0 ? -1 : 100 * century + year;
    }

    private static int parseTwoDigits(byte[] text, int start) {
        int tens = text[start] - '0';
        int ones = text[start + 1] - '0';
        return (tens | ones | (9 - tens) | (9 - ones)) < 0 ? -1 : 10 * tens + ones;
    }
}
