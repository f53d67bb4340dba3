package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.protocol.site.SiteSettings;
import io.edgetopk.protocol.site.TaskRunner;
import io.edgetopk.transport.link.Link;
import io.edgetopk.transport.link.LinkListener;
import java.util.HashMap;
import java.util.Map;

/** Drives the production site protocol over real links. All calls come from one I/O thread. */
final class ModelledSite implements LinkListener {
    private final SiteProtocol protocol;
    private final TaskRunner tasks;
    private final Map<Long, Link> links = new HashMap<>();

    ModelledSite(SiteSettings settings, SiteLog log) {
        protocol = new SiteProtocol(settings, log, System::currentTimeMillis, getNowMs());
        tasks = new TaskRunner(protocol, log, ModelledSite::getNowMs);
    }

    static long getNowMs() {
        return System.nanoTime() / 1_000_000;
    }

    void runTimerIfDue() {
        if (getNowMs() >= protocol.getNextDeadlineMs()) {
            performOutput(protocol.handleTimer(getNowMs()));
        }
    }

    @Override
    public void handleConnected(Link link) {
        links.put(link.getId(), link);
        performOutput(protocol.handleConnected(link.getId(), link.getPeer().id(), link.isRelayed()));
    }

    @Override
    public void handleMessage(Link link, byte[] frame) {
        performOutput(protocol.handleMessage(link.getId(), frame, getNowMs()));
    }

    @Override
    public void handleDisconnected(Link link, String reason) {
        links.remove(link.getId());
        performOutput(protocol.handleDisconnected(link.getId(), getNowMs()));
    }

    private void performOutput(Output output) {
        tasks.runTasks(output);
        for (Link link : links.values()) {
            output.sends().stream()
                    .filter(send -> send.linkId() == link.getId())
                    .forEach(send -> link.send(send.frame(), send.delivery(), send.linkBytesPerSecond()));
            output.closes().stream()
                    .filter(close -> close.linkId() == link.getId())
                    .forEach(close -> link.close(close.reason()));
        }
    }
}
