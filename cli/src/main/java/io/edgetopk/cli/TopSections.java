package io.edgetopk.cli;

import io.edgetopk.cli.terminal.Section;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The tables of {@code top}: the complete ranking and, while that is blocked, the partial ones that still advance. */
final class TopSections implements AutoCloseable {
    /** The partial rankings have no stream. */
    static final long POLL_INTERVAL_MS = 500;

    private final TopKReader reader;
    private final Consumer<List<Section>> listener;
    private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor();
    private @Nullable TopK answer;
    private List<Section> partialSections = List.of();

    /** Calls {@code listener} whenever a table changes, until it is closed. */
    TopSections(TopKReader reader, Consumer<List<Section>> listener) {
        this.reader = reader;
        this.listener = listener;
        var unused =
                poller.scheduleWithFixedDelay(this::pollPartialSections, 0, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Returns the tables for {@code answer}, a complete ranking. */
    static List<Section> readSections(TopKReader reader, TopK answer) {
        return joinSections(answer, readPartialSections(reader, answer));
    }

    synchronized void setAnswer(TopK next) {
        answer = next;
        if (next.status() != TopK.Status.BLOCKED) {
            partialSections = List.of();
        }
        listener.accept(joinSections(next, partialSections));
    }

    @Override
    public void close() {
        poller.shutdownNow();
    }

    private void pollPartialSections() {
        TopK polled = getAnswer();
        List<Section> sections = polled == null ? List.of() : readPartialSections(reader, polled);
        synchronized (this) {
            if (answer != null && !sections.isEmpty() && !sections.equals(partialSections)) {
                partialSections = sections;
                setAnswer(answer);
            }
        }
    }

    private synchronized @Nullable TopK getAnswer() {
        return answer;
    }

    private static List<Section> readPartialSections(TopKReader reader, TopK answer) {
        var sections = new ArrayList<Section>();
        if (answer.status() == TopK.Status.BLOCKED) {
            try {
                sections.add(new Section("Proved now, over all sites", reader.getPrefix()));
                TopK reachable = reader.getReachableTopK();
                if (!reachable.excludedSites().isEmpty()) {
                    sections.add(new Section("Reachable sites only", reachable));
                }
            } catch (IOException e) {
                LoggerFactory.getLogger(TopSections.class).debug("Cannot read the partial rankings", e);
            }
        }
        sections.removeIf(section -> section.answer().ranking().isEmpty());
        return sections;
    }

    private static List<Section> joinSections(TopK answer, List<Section> partialSections) {
        var sections = new ArrayList<>(List.of(new Section("Last complete ranking", answer)));
        sections.addAll(partialSections);
        return sections;
    }
}
