package io.edgetopk.workload.check;

/** P5: on a stable ranking, the messages of both directions together stay below 1% of the events. */
final class MessageBudget {
    private static final int MIN_EVENTS_PER_MESSAGE = 100;

    private MessageBudget() {}

    static void check(long messageCount, long eventCount, Violations violations) {
        if (messageCount * MIN_EVENTS_PER_MESSAGE >= eventCount) {
            violations.add(Promise.P5, "messageCount=" + messageCount + " is not below 1% of eventCount=" + eventCount);
        }
    }
}
