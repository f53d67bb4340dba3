package io.edgetopk.simulator.faults;

import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.SiteLog;
import java.util.Optional;
import java.util.function.Consumer;

/** Forwards to a log, and reports its cuts. */
record ObservedLog(SiteLog log, Consumer<Cut> cutHandler) implements SiteLog {
    @Override
    public long getLogId() {
        return log.getLogId();
    }

    @Override
    public long getIncarnationId() {
        return log.getIncarnationId();
    }

    @Override
    public boolean containsHistory(long incarnationId, long watermark) {
        return log.containsHistory(incarnationId, watermark);
    }

    @Override
    public Optional<Registration> getRegistration() {
        return log.getRegistration();
    }

    @Override
    public void saveRegistrationAndSync(Registration registration) {
        log.saveRegistrationAndSync(registration);
    }

    @Override
    public Cut sealCut() {
        Cut cut = log.sealCut();
        cutHandler.accept(cut);
        return cut;
    }
}
