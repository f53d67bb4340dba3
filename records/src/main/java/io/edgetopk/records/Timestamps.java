package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.isAt;
import static io.edgetopk.records.ByteArrays.parseDigits;
import static io.edgetopk.records.ByteArrays.skipDigits;
import static io.edgetopk.records.ParsedRecord.NO_TIME;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/**
 * Parses time stamps to milliseconds since the epoch, without the allocations and exceptions of {@code java.time.format}.
 * A time without an offset is UTC. Text that is not a time gives {@link ParsedRecord#NO_TIME}.
 */
final class Timestamps {
    private static final String MONTH_NAMES = "JanFebMarAprMayJunJulAugSepOctNovDec";
    private static final int ISO_DATE_LENGTH = "2027-01-08".length();
    private static final int LOG_DATE_LENGTH = "08/Jan/2027".length();
    private static final int TIME_LENGTH = "10:00:10".length();
    private static final long DAY_MS = 86_400_000;

    /** 11 digits of seconds end in the year 5138, and 12 digits of milliseconds start in 1973. */
    private static final int MAX_SECONDS_DIGITS = 11;

    private static final int MAX_NANOSECONDS_DIGITS = 19;

    private Timestamps() {}

    /** Parses RFC 3339, the common log format's {@code 08/Jan/2027:10:00:10 +0000}, or a number since the epoch. */
    static long parseTime(byte[] text, int start, int end) {
        if (end - start > LOG_DATE_LENGTH && text[start + 2] == '/') {
            return addTimeOfDay(parseLogDate(text, start), text, start + LOG_DATE_LENGTH + 1, end);
        } else if (end - start > ISO_DATE_LENGTH && text[start + 4] == '-') {
            return parseDateAndTime(text, start, start + ISO_DATE_LENGTH, start + ISO_DATE_LENGTH + 1, end);
        }
        return parseEpochTime(text, start, end);
    }

    /** Parses {@code 2027-01-08} and {@code 10:00:10[.120][Z]} from two ranges. */
    static long parseDateAndTime(byte[] text, int dateStart, int dateEnd, int timeStart, int timeEnd) {
        if (dateEnd - dateStart != ISO_DATE_LENGTH || text[dateStart + 4] != '-' || text[dateStart + 7] != '-') {
            return NO_TIME;
        }
        long dateMs = computeDateMs(
                parseYear(text, dateStart), parseTwoDigits(text, dateStart + 5), parseTwoDigits(text, dateStart + 8));
        return addTimeOfDay(dateMs, text, timeStart, timeEnd);
    }

    private static long parseLogDate(byte[] text, int start) {
        for (int index = 0; index < MONTH_NAMES.length(); index += 3) {
            if (text[start + 5] == MONTH_NAMES.charAt(index + 2)
                    && text[start + 4] == MONTH_NAMES.charAt(index + 1)
                    && text[start + 3] == MONTH_NAMES.charAt(index)) {
                return computeDateMs(parseYear(text, start + 7), index / 3 + 1, parseTwoDigits(text, start));
            }
        }
        return NO_TIME;
    }

    private static long computeDateMs(int year, int month, int day) {
        if (year < 0
                || month < 1
                || month > 12
                || day < 1
                || day > Month.of(month).length(Year.isLeap(year))) {
            return NO_TIME;
        }
        return LocalDate.of(year, month, day).toEpochDay() * DAY_MS;
    }

    private static long addTimeOfDay(long dateMs, byte[] text, int start, int end) {
        if (dateMs == NO_TIME || end - start < TIME_LENGTH || text[start + 2] != ':' || text[start + 5] != ':') {
            return NO_TIME;
        }
        int hour = parseTwoDigits(text, start);
        int minute = parseTwoDigits(text, start + 3);
        int second = parseTwoDigits(text, start + 6);
        if ((hour | minute | second) < 0 || hour > 23 || minute > 59 || second > 60) { // 60 is a leap second.
            return NO_TIME;
        }
        int index = start + TIME_LENGTH;
        long timeMs = dateMs + ((hour * 60L + minute) * 60 + second) * 1000;
        if (isAt(text, index, end, '.') || isAt(text, index, end, ',')) {
            int fractionEnd = skipDigits(text, index + 1, end);
            timeMs += parseFractionMs(text, index + 1, fractionEnd);
            index = fractionEnd;
        }
        return subtractOffset(timeMs, text, isAt(text, index, end, ' ') ? index + 1 : index, end);
    }

    /** Reads nothing, {@code Z}, {@code +01}, {@code +0100} or {@code +01:00}. */
    private static long subtractOffset(long localMs, byte[] text, int start, int end) {
        int length = end - start;
        if (length == 0 || (length == 1 && (text[start] | ' ') == 'z')) {
            return localMs;
        }
        boolean hasValidLength = length == 3 || length == 5 || (length == 6 && text[start + 3] == ':');
        if (!hasValidLength || (text[start] != '+' && text[start] != '-')) {
            return NO_TIME;
        }
        int hours = parseTwoDigits(text, start + 1);
        int minutes = length == 3 ? 0 : parseTwoDigits(text, end - 2);
        if ((hours | minutes) < 0 || hours > 23 || minutes > 59) {
            return NO_TIME;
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
            return NO_TIME;
        } else if (digitCount <= MAX_SECONDS_DIGITS) {
            return parseDigits(text, start, integerEnd) * 1000 + parseFractionMs(text, fractionStart, end);
        }
        return parseDigits(text, start, integerEnd - (digitCount - MAX_SECONDS_DIGITS - 1) / 3 * 3);
    }

    /** Converts a number that was written with an exponent. */
    private static long convertEpochTime(double value) {
        if (!(value >= 0 && value < 1e19)) {
            return NO_TIME;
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
