package io.edgetopk.loadtools;

import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.history.HistoryEntry;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Omits the content of repeated answers from a history file, and restores it. Each end of a file has one instance. */
final class RecentAnswers {
    private static final int CAPACITY = 64;

    private final NavigableMap<Long, TopK> answers = new TreeMap<>();

    HistoryEntry.Answer omitRepeatedContent(HistoryEntry.Answer entry) {
        TopK answer = entry.answer();
        if (answer == null || answer.equals(answers.get(entry.version()))) {
            return new HistoryEntry.Answer(
                    entry.timeMs(), entry.readerId(), entry.startedAtMs(), entry.version(), null);
        }
        addAnswer(answer);
        return entry;
    }

    HistoryEntry.Answer restoreContent(HistoryEntry.Answer entry) {
        TopK answer = entry.answer();
        if (answer == null) {
            return new HistoryEntry.Answer(
                    entry.timeMs(),
                    entry.readerId(),
                    entry.startedAtMs(),
                    entry.version(),
                    answers.get(entry.version()));
        }
        addAnswer(answer);
        return entry;
    }

    private void addAnswer(TopK answer) {
        answers.put(answer.version(), answer);
        if (answers.size() > CAPACITY) {
            answers.pollFirstEntry();
        }
    }
}
