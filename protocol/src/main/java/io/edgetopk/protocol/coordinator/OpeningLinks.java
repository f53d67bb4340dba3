package io.edgetopk.protocol.coordinator;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The link of each {@link Command.Open} that is not committed yet, in log order. */
final class OpeningLinks {
    private record LogName(String siteId, long logId) {
        static LogName of(SiteLink link) {
            return new LogName(link.siteId(), link.hello().logId());
        }
    }

    private final Deque<SiteLink> links = new ArrayDeque<>();
    private final Map<LogName, Integer> counts = new HashMap<>();

    void add(SiteLink link) {
        links.add(link);
        counts.merge(LogName.of(link), 1, Integer::sum);
    }

    /** Removes the oldest link and returns it, or null if a later one names the same log and so gets the session. */
    @Nullable
    SiteLink removeFirst() {
        SiteLink link = links.removeFirst();
        return counts.computeIfPresent(LogName.of(link), (name, count) -> count == 1 ? null : count - 1) == null
                ? link
                : null;
    }
}
