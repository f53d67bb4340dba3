package io.edgetopk.client.ship;

import io.edgetopk.client.SiteClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Creates the objects that carry the lines of one source to {@code site}. */
record SenderFactory(SiteClient site, ShipSettings settings, ShipStatistics statistics) {
    SenderFactory(SiteClient site, ShipSettings settings) {
        this(site, settings, new ShipStatistics(settings.noticeListener()));
    }

    /** Asks the site for its log id. */
    StateDirectory openStateDirectory() throws IOException {
        return new StateDirectory(settings.stateDirectory(), site.getStatus().logId());
    }

    /** Names files by the site's URL, which is known while the site is unavailable. */
    StateDirectory openUrlStateDirectory() throws IOException {
        return new StateDirectory(settings.stateDirectory(), "url " + site.getUrl());
    }

    BatchSender createSender(String source, @Nullable StateFile stateFile) {
        return new BatchSender(site, source, stateFile, settings, statistics);
    }
}
