package io.edgetopk.client.ship;

import io.edgetopk.client.SiteClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Creates the objects that carry the lines of one source to {@code site}. */
record PipelineFactory(SiteClient site, ShipSettings settings, ShipStatistics statistics) {
    /** Asks the site for its log id. */
    StateDirectory openStateDirectory() throws IOException {
        return new StateDirectory(settings.stateDirectory(), site.getStatus().logId());
    }

    <C> BatchSender<C> createSender(String source, @Nullable StateFile<C> stateFile) {
        return new BatchSender<>(site, source, stateFile, statistics, settings.noticeListener());
    }

    <C> LinePipeline<C> createPipeline(BatchSender<C> sender) {
        return new LinePipeline<>(settings.parserFactory().get(), sender, statistics, settings.noticeListener());
    }

    void reportNotice(String notice) {
        settings.noticeListener().accept(notice);
    }
}
