package io.edgetopk.site;

import io.edgetopk.transport.link.Link;
import io.edgetopk.transport.link.LinkListener;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the events of links from their I/O thread to the writer thread. A link is not read while a frame waits. */
final class LinkInbox implements LinkListener {
    private final Queue<Consumer<LinkListener>> events = new ConcurrentLinkedQueue<>();
    private final WakeupSignal wakeup;
    private @Nullable LinkListener interceptor;

    LinkInbox(WakeupSignal wakeup) {
        this.wakeup = wakeup;
    }

    @Override
    public void handleConnected(Link link) {
        addEvent(listener -> listener.handleConnected(link));
    }

    @Override
    public void handleMessage(Link link, byte[] frame) {
        link.setReading(false);
        addEvent(listener -> {
            listener.handleMessage(link, frame);
            link.setReading(true);
        });
    }

    @Override
    public void handleSuspected(Link link) {
        addEvent(listener -> listener.handleSuspected(link));
    }

    @Override
    public void handleDisconnected(Link link, String reason) {
        addEvent(listener -> listener.handleDisconnected(link, reason));
    }

    /** From now on the events go to {@code first}, which must pass on those that it does not consume. */
    void setInterceptor(LinkListener first) {
        interceptor = first;
    }

    /** Delivers the queued events to {@code listener}, in order, on the calling thread. */
    void deliverEvents(LinkListener listener) {
        for (Consumer<LinkListener> event = events.poll(); event != null; event = events.poll()) {
            event.accept(interceptor == null ? listener : interceptor);
        }
    }

    private void addEvent(Consumer<LinkListener> event) {
        events.add(event);
        wakeup.sendSignal();
    }
}
