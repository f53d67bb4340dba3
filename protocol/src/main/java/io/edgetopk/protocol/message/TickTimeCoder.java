package io.edgetopk.protocol.message;

/** Codes each tick time of a session as the change of the interval, which is 0 on schedule and takes one bit. */
public final class TickTimeCoder {
    private long previousMs;
    private long intervalMs;

    /** Both ends start from the {@link Message.Schedule#leaderTimeMs()} that opened the session. */
    public TickTimeCoder(long startMs) {
        previousMs = startMs;
    }

    public long encode(long timeMs) {
        long timeCode = timeMs - previousMs - intervalMs;
        decode(timeCode);
        return timeCode;
    }

    public long decode(long timeCode) {
        intervalMs += timeCode;
        previousMs += intervalMs;
        return previousMs;
    }
}
