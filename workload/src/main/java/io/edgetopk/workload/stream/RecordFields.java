package io.edgetopk.workload.stream;

import java.util.stream.IntStream;

/** The client, status and response size of each event of one site, as pure functions of its position. Immutable. */
public final class RecordFields {
    public static final int CLIENT_COUNT = 1 << 21;
    public static final int STATUS_LIMIT = 600;

    /** Object sizes are log-normal, with a median of 30 kB and sigma 1.5. */
    private static final long[] OBJECT_SIZES = IntStream.range(0, 4096)
            .mapToLong(index -> 1 + (long) (30_000 * StrictMath.exp(1.5 * new RandomSequence(0).getNormal(index))))
            .sorted()
            .toArray();

    public static final long MAX_BYTES = OBJECT_SIZES[OBJECT_SIZES.length - 1];

    /** The size of a response that is neither complete nor partial. */
    public static final int ERROR_BYTES = 153;

    private static final int CLIENT_BITS = Integer.numberOfTrailingZeros(CLIENT_COUNT);

    /** Per 1,000 responses, cumulative: 5 server errors, 20 missing objects and 100 partial responses. */
    private static final int[] STATUS_LIMITS = {3, 5, 25, 125, 1000};

    private static final int[] STATUSES = {502, 503, 404, 206, 200};

    private final RandomSequence random;
    private final RandomSequence objectSizes;

    RecordFields(RandomSequence random, RandomSequence objectSizes) {
        this.random = random;
        this.objectSizes = objectSizes;
    }

    /** Each power of two of client numbers has the same share, which approximates Zipf with exponent 1. */
    public int getClient(long position) {
        int base = 1 << random.getInt(4 * position, CLIENT_BITS);
        return base + random.getInt(4 * position + 1, base);
    }

    /** Returns the probability with which {@link #getClient} returns {@code client}, which is positive. */
    public static double getClientShare(int client) {
        return 1.0 / CLIENT_BITS / Integer.highestOneBit(client);
    }

    /** Returns the statuses that occur. */
    public static int[] getStatuses() {
        return STATUSES.clone();
    }

    /** Returns the probability of the status at {@code index} of {@link #getStatuses()}. */
    public static double getStatusShare(int index) {
        int lowerLimit = index == 0 ? 0 : STATUS_LIMITS[index - 1];
        return (double) (STATUS_LIMITS[index] - lowerLimit) / STATUS_LIMITS[STATUS_LIMITS.length - 1];
    }

    /** Returns the equally likely sizes of an object, in ascending order. */
    public static long[] getObjectSizes() {
        return OBJECT_SIZES.clone();
    }

    /** Returns the size of an object, which is the same at all sites. */
    public long getObjectSize(long objectId) {
        return OBJECT_SIZES[objectSizes.getInt(objectId, OBJECT_SIZES.length)];
    }

    public static String formatClient(int client) {
        return "10." + (client >>> 16) + "." + ((client >>> 8) & 0xff) + "." + (client & 0xff);
    }

    public int getStatus(long position) {
        int draw = random.getInt(4 * position + 2, STATUS_LIMITS[STATUS_LIMITS.length - 1]);
        int index = 0;
        while (draw >= STATUS_LIMITS[index]) {
            index++;
        }
        return STATUSES[index];
    }

    /** Returns the size of the response, which is that of the object unless it is partial or an error. */
    public long getBytes(int keyId, long position) {
        long size = getObjectSize(keyId == SiteStream.SINGLE_USE ? -position - 1 : keyId);
        return switch (getStatus(position)) {
            case 200 -> size;
            case 206 -> 1 + random.getInt(4 * position + 3, Math.toIntExact(size));
            default -> ERROR_BYTES;
        };
    }
}
