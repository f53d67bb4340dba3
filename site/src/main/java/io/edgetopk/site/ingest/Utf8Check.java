package io.edgetopk.site.ingest;

import static io.edgetopk.site.ingest.LineFeedScanner.HIGH_BITS;
import static io.edgetopk.site.ingest.LineFeedScanner.WORDS;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;

/**
 * Validates a whole body, so that its keys need no check of their own.
 *
 * <p>The JDK's decoder takes one byte at a time, so it gets only the 8-byte words that matter: an ASCII word that
 * follows an ASCII byte is dropped, which cannot change the verdict.
 */
final class Utf8Check {
    private static final int CHUNK_BYTES = 2048;

    private Utf8Check() {}

    static boolean isValid(byte[] bytes, int start, int end) {
        CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
        // A chunk can follow the start of a character from the previous one.
        ByteBuffer input = ByteBuffer.allocate(Math.min(end - start, CHUNK_BYTES) + Long.BYTES);
        CharBuffer output = CharBuffer.allocate(input.capacity());
        for (int chunkStart = start; chunkStart < end; chunkStart += CHUNK_BYTES) {
            int chunkEnd = Math.min(end, chunkStart + CHUNK_BYTES);
            copyRelevantWords(bytes, chunkStart, chunkEnd, input);
            if (decoder.decode(input.flip(), output.clear(), chunkEnd == end).isError()) {
                return false;
            }
            input.compact();
        }
        return true;
    }

    /** Has no branch on the data: it writes every word, and advances only past those that it retains. */
    private static void copyRelevantWords(byte[] bytes, int start, int end, ByteBuffer target) {
        byte[] targetBytes = target.array();
        int targetOffset = target.position();
        int wordsEnd = end - (end - start) % Long.BYTES;
        long previousLastFlag = 1; // The byte before start is unknown.
        for (int index = start; index < wordsEnd; index += Long.BYTES) {
            long word = (long) WORDS.get(bytes, index);
            WORDS.set(targetBytes, targetOffset, word);
            long flags = (word & HIGH_BITS) >>> 1 | previousLastFlag;
            targetOffset += (int) (-flags >> (Long.SIZE - 1)) & Long.BYTES;
            previousLastFlag = word >>> (Long.SIZE - 1);
        }
        target.position(targetOffset).put(bytes, wordsEnd, end - wordsEnd);
    }
}
