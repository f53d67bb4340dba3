package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.protocol.site.SiteSettings;
import io.edgetopk.protocol.site.TaskRunner;
import io.edgetopk.transport.link.Link;
import io.edgetopk.transport.link.LinkListener;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Drives the production site protocol over real links. All calls come from one I/O thread. */
final class ModelledSite implements LinkListener {
    private final SiteProtocol protocol;
    private final TaskRunner tasks;
    private final Map<Long, Link> links = new HashMap<>();
    private final EventLoop loop;

    /** The earliest time for which a timer is scheduled. */
    private long timerAtMs = Long.MAX_VALUE;

    ModelledSite(SiteSettings settings, SiteLog log, EventLoop loop) {
        this.loop = loop;
        protocol = new SiteProtocol(settings, log, System::currentTimeMillis, getNowMs());
        tasks = new TaskRunner(protocol, log, ModelledSite::getNowMs);
    }

    static long getNowMs() {
        return System.nanoTime() / 1_000_000;
    }

    private void runTimer(long scheduledAtMs) {
        if (scheduledAtMs == timerAtMs) {
            timerAtMs = Long.MAX_VALUE;
            performOutput(protocol.handleTimer(getNowMs()));
        }
    }

    @Override
    public void handleConnected(Link link) {
        links.put(link.getId(), link);
        performOutput(protocol.handleConnected(link.getId(), link.getPeer().id(), link.isRelayed(), getNowMs()));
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
        long deadlineMs = protocol.getNextDeadlineMs();
        if (deadlineMs < timerAtMs) {
            timerAtMs = deadlineMs;
            var unused = loop.schedule(
                    () -> runTimer(deadlineMs), Math.max(deadlineMs, getNowMs()) - getNowMs(), TimeUnit.MILLISECONDS);
        }
    }
}
