package io.edgetopk.site.storage.retained;

/**
 * The records that one batch has added to the log.
 *
 * @param first the position of the first of them
 * @param records their ascending indexes in {@code fields}. The others were repeated.
 * @param eventTimesMs one for each of {@code records}. None is after {@code timeMs}.
 * @param timeMs the site's time when it saved the batch
 * @param priorTimeMs no earlier position has a later time
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record RetainedBatch(
        FieldBuffer fields, long first, int[] records, long[] eventTimesMs, long timeMs, long priorTimeMs) {}
