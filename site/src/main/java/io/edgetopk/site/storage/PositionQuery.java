package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.SiteEntry;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.site.storage.dedup.Sender;
import io.edgetopk.site.storage.dedup.SenderStates;
import io.edgetopk.site.storage.dedup.StreamState;
import io.edgetopk.site.storage.log.History;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Reads the states of streams. It travels in an empty batch, so the answer is valid when that batch is saved: it is
 * durable, and comes from a site that may acknowledge events.
 */
public final class PositionQuery {
    private final List<String> streams;
    private final List<StreamState> states = new ArrayList<>();
    private Map<Long, Long> keptWatermarks = Map.of();
    private Map<String, SiteEntry> sites = Map.of();

    public PositionQuery(List<String> streams) {
        this.streams = streams;
    }

    public List<StreamState> getStates() {
        return states;
    }

    /** See {@link Registration#getKeptWatermarks}. */
    public Map<Long, Long> getKeptWatermarks() {
        return keptWatermarks;
    }

    /**
     * Returns the time at which the last of the kept logs has ended that can be a predecessor of the log {@code logId} of the site {@code siteId}.
     * The catalog does not say whose a lost log was, but it has ended no later than that site's last loss.
     */
    public OptionalLong findKeptBeforeMs(String siteId, long logId) {
        SiteEntry own = sites.getOrDefault(siteId, SiteEntry.createEmpty(siteId));
        return sites.values().stream()
                .filter(site -> site.keptWatermark() > 0)
                .filter(site -> (site.merge() != null && site.merge().receiverLogId() == logId)
                        || (site.siteId().equals("log-" + HexFormat.of().toHexDigits(site.logId()))
                                && site.endedAtMs() <= own.lostBeforeMs()))
                .mapToLong(SiteEntry::endedAtMs)
                .max();
    }

    void readAnswer(SenderStates senders, History history) throws IOException {
        for (String stream : streams) {
            states.add(StreamState.fromValues(senders.getState(Sender.forStream(stream))));
        }
        keptWatermarks =
                history.getRegistration().map(Registration::getKeptWatermarks).orElse(Map.of());
        history.getRegistration()
                .ifPresent(registration -> sites = registration.catalog().sites());
    }
}
