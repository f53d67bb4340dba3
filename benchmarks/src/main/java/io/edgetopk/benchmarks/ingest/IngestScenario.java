package io.edgetopk.benchmarks.ingest;

import java.util.Locale;

/**
 * One measured phase.
 *
 * @param eventsPerSecond 0 to send each batch as soon as the previous one is acknowledged
 */
record IngestScenario(BodyForm form, int batchSize, int connectionCount, int eventsPerSecond) {
    /** Parses {@code FORM:BATCH_SIZE:CONNECTIONS[:EVENTS_PER_SECOND]}. */
    static IngestScenario parse(String text) {
        if (!text.matches("\\w+(:[1-9][0-9]*){2,3}")) {
            throw new IllegalArgumentException("scenario='" + text + "' must be FORM:BATCH:CONNECTIONS[:RATE]");
        }
        String[] parts = text.split(":", -1);
        return new IngestScenario(
                BodyForm.valueOf(parts[0].toUpperCase(Locale.ROOT)),
                Integer.parseInt(parts[1]),
                Integer.parseInt(parts[2]),
                parts.length > 3 ? Integer.parseInt(parts[3]) : 0);
    }

    @Override
    public String toString() {
        return form.name().toLowerCase(Locale.ROOT) + ":" + batchSize + ":" + connectionCount
                + (eventsPerSecond == 0 ? "" : ":" + eventsPerSecond);
    }
}
