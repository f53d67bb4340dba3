package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;
import java.util.LinkedHashMap;
import java.util.Map;

/** One site's log between two resets. Positions and watermarks compare only within a log. */
public record LogId(String siteId, int generation) {
    /** Returns the log that {@code site}'s watermark refers to. */
    public static LogId of(TopK.Site site) {
        return new LogId(site.id(), site.generation());
    }

    /** Returns the watermarks that define the events of {@code answer}. */
    public static Map<LogId, Long> getWatermarks(TopK answer) {
        Map<LogId, Long> watermarks = new LinkedHashMap<>();
        for (TopK.Site site : answer.sites()) {
            if (!answer.excludedSites().contains(site.id())) {
                watermarks.put(of(site), site.watermark());
            }
        }
        return watermarks;
    }

    @Override
    public String toString() {
        return "site=" + siteId + " generation=" + generation;
    }
}
