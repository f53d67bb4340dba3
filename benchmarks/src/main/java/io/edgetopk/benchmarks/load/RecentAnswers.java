package io.edgetopk.benchmarks.load;

import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.history.HistoryEntry;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Omits the content of repeated answers from a history file, and restores it. Each end of a file has one instance. */
final class RecentAnswers {
    private static final int VERSIONS_PER_RANKING = 64;

    private final Map<String, NavigableMap<Long, TopK>> answersByRanking = new HashMap<>();

    HistoryEntry.Answer omitRepeatedContent(HistoryEntry.Answer entry) {
        TopK answer = entry.answer();
        if (answer == null || answer.equals(getAnswers(entry).get(entry.version()))) {
            return withContent(entry, null);
        }
        addAnswer(entry, answer);
        return entry;
    }

    HistoryEntry.Answer restoreContent(HistoryEntry.Answer entry) {
        TopK answer = entry.answer();
        if (answer == null) {
            return withContent(entry, getAnswers(entry).get(entry.version()));
        }
        addAnswer(entry, answer);
        return entry;
    }

    private void addAnswer(HistoryEntry.Answer entry, TopK answer) {
        NavigableMap<Long, TopK> answers = getAnswers(entry);
        answers.put(answer.version(), answer);
        if (answers.size() > VERSIONS_PER_RANKING) {
            answers.pollFirstEntry();
        }
    }

    private NavigableMap<Long, TopK> getAnswers(HistoryEntry.Answer entry) {
        return answersByRanking.computeIfAbsent(entry.ranking(), name -> new TreeMap<>());
    }

    private static HistoryEntry.Answer withContent(HistoryEntry.Answer entry, @Nullable TopK answer) {
        return new HistoryEntry.Answer(
                entry.timeMs(), entry.ranking(), entry.readerId(), entry.startedAtMs(), entry.version(), answer);
    }
}
