package io.edgetopk.client.ship;

import java.util.zip.CRC32C;

/** CRC32C arithmetic. The JDK's class cannot continue from a saved value. */
final class Checksums {
    /** Castagnoli's polynomial. As in every value here, the highest bit is the coefficient of x^0. */
    private static final int POLYNOMIAL = 0x82F63B78;

    private static final int X_TO_THE_8 = Integer.MIN_VALUE >>> Byte.SIZE;

    private Checksums() {}

    static int computeCrc32c(byte[] bytes, int start, int end) {
        var checksum = new CRC32C();
        checksum.update(bytes, start, end - start);
        return (int) checksum.getValue();
    }

    /** Returns the CRC32C of a content with {@code checksum}, followed by {@code bytes[start..end)}. */
    static int extendCrc32c(int checksum, byte[] bytes, int start, int end) {
        int shifted = checksum;
        int power = X_TO_THE_8;
        for (int remaining = end - start; remaining != 0; remaining >>>= 1) {
            shifted = (remaining & 1) == 0 ? shifted : multiplyPolynomials(shifted, power);
            power = multiplyPolynomials(power, power);
        }
        return shifted ^ computeCrc32c(bytes, start, end);
    }

    private static int multiplyPolynomials(int first, int second) {
        int product = 0;
        int multiple = second;
        for (int bits = first; bits != 0; bits <<= 1) {
            product ^= bits < 0 ? multiple : 0;
            multiple = (multiple >>> 1) ^ ((multiple & 1) == 0 ? 0 : POLYNOMIAL);
        }
        return product;
    }
}
