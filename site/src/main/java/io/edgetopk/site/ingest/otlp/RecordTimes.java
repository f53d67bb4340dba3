package io.edgetopk.site.ingest.otlp;

import org.jspecify.annotations.Nullable;

/**
 * Decides from the times of a request's records whether only a retry can have the same bytes.
 *
 * <p>That is assumed if a time has digits below the millisecond, or if two records have different times with digits below
 * the second. Two requests with equal records of one millisecond do occur: the JavaScript SDK has no finer clock.
 * The times of the events and those of their observations are judged separately.
 */
final class RecordTimes {
    private static final long NANOS_PER_MICRO = 1000;

    private final Series eventTimes = new Series();
    private final Series observedTimes = new Series();

    /** Takes the decimal times of one record. {@code observedNanos} is null if it has none. */
    void addTimes(String eventNanos, @Nullable String observedNanos) {
        if (isRequestUnique()) {
            return;
        }
        observedTimes.addTime(observedNanos == null ? eventNanos : observedNanos);
        if (observedNanos != null) {
            try {
                // A time in milliseconds that has passed through a double is wrong by up to 256 ns.
                long micros = (Long.parseLong(eventNanos) + NANOS_PER_MICRO / 2) / NANOS_PER_MICRO;
                eventTimes.addTime(Long.toString(micros * NANOS_PER_MICRO));
            } catch (NumberFormatException e) {
                return; // The record parser judges an invalid time.
            }
        }
    }

    boolean isRequestUnique() {
        return eventTimes.isUnique || observedTimes.isUnique;
    }

    private static final class Series {
        private @Nullable String firstSubsecondTime;
        private boolean isUnique;

        void addTime(String nanos) {
            if (!nanos.endsWith("000000000")) {
                isUnique =
                        !nanos.endsWith("000000") || (firstSubsecondTime != null && !firstSubsecondTime.equals(nanos));
                firstSubsecondTime = nanos;
            }
        }
    }
}
