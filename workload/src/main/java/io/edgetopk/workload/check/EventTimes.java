package io.edgetopk.workload.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The time of each known event of one log, which all events of a batch share. Thread-safe. */
final class EventTimes {
    /**
     * Consecutive events up to the watermark {@code end}.
     *
     * @param timeMs their time, or an upper bound of it unless {@code isExact}
     * @param latestTimeMs the largest {@code timeMs} up to this span
     */
    private record Span(long end, long timeMs, boolean isExact, long latestTimeMs) {}

    private final List<Span> spans = new ArrayList<>(List.of(new Span(0, Long.MIN_VALUE, true, Long.MIN_VALUE)));

    synchronized long getEventCount() {
        return getLast().end();
    }

    /** Declares the events up to {@code end}, unless they are known. {@code timeMs} is an upper bound of their time. */
    synchronized void addUntimedEvents(long end, long timeMs) {
        if (end > getLast().end()) {
            addSpan(end, timeMs, false);
        }
    }

    /** Declares the events that follow the first {@code start}, up to {@code end}, in place of untimed ones. */
    synchronized void addBatch(long start, long end, long timeMs) {
        while (getLast().end() > start) {
            Span replaced = spans.remove(spans.size() - 1);
            addUntimedEvents(start, replaced.timeMs());
        }
        addSpan(end, timeMs, true);
    }

    /**
     * Returns the events of {@code range} from {@code startMs} on, or nothing if they are not known to be one range. Untimed
     * events, such as the last of a killed feeder, are no older than the batch before them.
     */
    synchronized Optional<EventRange> selectFrom(EventRange range, long startMs) {
        int index = spans.size();
        while (spans.get(index - 1).latestTimeMs() >= startMs) {
            index--;
        }
        long start = Math.min(
                range.end(), Math.max(range.start(), spans.get(index - 1).end()));
        for (; index < spans.size() && spans.get(index - 1).end() < range.end(); index++) {
            Span span = spans.get(index);
            Span lowerBound = span.isExact() ? span : spans.get(index - 1);
            if (span.end() > start && start < range.end() && (!lowerBound.isExact() || lowerBound.timeMs() < startMs)) {
                return Optional.empty();
            }
        }
        return Optional.of(new EventRange(start, range.end()));
    }

    private void addSpan(long end, long timeMs, boolean isExact) {
        spans.add(new Span(end, timeMs, isExact, Math.max(timeMs, getLast().latestTimeMs())));
    }

    private Span getLast() {
        return spans.get(spans.size() - 1);
    }
}
