package io.edgetopk.records;

import java.nio.charset.StandardCharsets;

/** Decodes the escapes of a JSON string to UTF-8. It also reads {@code \xHH}, which nginx writes without escape=json. */
final class JsonStrings {
    private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
    private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";

    /** Replaces an unpaired surrogate. No valid key contains this byte. */
    private static final byte INVALID_BYTE = (byte) 0xFF;

    private JsonStrings() {}

    /** Sets a field to the string whose content is {@code json[start..end)}. An unknown escape leaves it absent. */
    static void setStringField(ParsedRecord record, int fieldIndex, byte[] json, int start, int end) {
        int escape = ByteArrays.find(json, start, end, '\\');
        record.markNonAscii();
        int valueStart = record.allocateScratch(end - start);
        byte[] value = record.getScratch();
        int valueEnd = valueStart;
        for (int index = start; index < end; escape = ByteArrays.find(json, index, end, '\\')) {
            System.arraycopy(json, index, value, valueEnd, escape - index);
            valueEnd += escape - index;
            if (escape == end) {
                break;
            }
            int letterIndex = escape + 1 < end ? ESCAPE_LETTERS.indexOf(json[escape + 1]) : -1;
            if (letterIndex >= 0) {
                value[valueEnd++] = (byte) ESCAPED_CHARACTERS.charAt(letterIndex);
                index = escape + 2;
                continue;
            }
            int byteValue = parseEscape(json, escape, end, 'x', 2);
            int codeUnit = parseEscape(json, escape, end, 'u', 4);
            if (byteValue >= 0) {
                value[valueEnd++] = (byte) byteValue;
                index = escape + 4;
            } else if (codeUnit >= 0) {
                int nextUnit = parseEscape(json, escape + 6, end, 'u', 4);
                boolean isPair = nextUnit >= 0 && Character.isSurrogatePair((char) codeUnit, (char) nextUnit);
                int codePoint = isPair ? Character.toCodePoint((char) codeUnit, (char) nextUnit) : codeUnit;
                valueEnd = writeCodePoint(codePoint, value, valueEnd);
                index = escape + (isPair ? 12 : 6);
            } else {
                return;
            }
        }
        record.setField(fieldIndex, value, valueStart, valueEnd);
    }

    /** Returns the value of a backslash, {@code letter} and hexadecimal digits at {@code start}, or -1. */
    private static int parseEscape(byte[] json, int start, int end, char letter, int digitCount) {
        if (start + 2 + digitCount > end || json[start] != '\\' || json[start + 1] != letter) {
            return -1;
        }
        int value = 0;
        for (int index = start + 2; index < start + 2 + digitCount; index++) {
            value = value << 4 | Character.digit(json[index], 16); // An invalid digit is -1, which sets the sign.
        }
        return Math.max(value, -1);
    }

    private static int writeCodePoint(int codePoint, byte[] target, int start) {
        if (codePoint < 0x80 || Character.getType(codePoint) == Character.SURROGATE) {
            target[start] = codePoint < 0x80 ? (byte) codePoint : INVALID_BYTE;
            return start + 1;
        }
        byte[] encoded = Character.toString(codePoint).getBytes(StandardCharsets.UTF_8);
        System.arraycopy(encoded, 0, target, start, encoded.length);
        return start + encoded.length;
    }
}
