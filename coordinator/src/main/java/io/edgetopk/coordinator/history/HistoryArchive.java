package io.edgetopk.coordinator.history;

import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.answer.AnswerConverter;
import io.edgetopk.protocol.coordinator.period.AnswerArchive;
import io.edgetopk.protocol.coordinator.period.AnswerId;
import io.edgetopk.protocol.coordinator.period.PeriodProof;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The history's answers of closed periods. An encoded answer is an hour's file with that answer alone. */
final class HistoryArchive implements AnswerArchive {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryArchive.class);

    private final AnswerHistory history;
    private final IntFunction<String> directories;
    private final AtomicLong restoredCount = new AtomicLong();

    /** {@code directories} takes a ranking's id. */
    HistoryArchive(AnswerHistory history, IntFunction<String> directories) {
        this.history = history;
        this.directories = directories;
    }

    static byte[] encodeAnswer(AnswerId id, TopK answer) throws IOException {
        return HourCodec.encodeAnswers(new TreeMap<>(Map.of(id.timeMs(), answer)));
    }

    static TopK decodeAnswer(AnswerId id, byte[] bytes) throws IOException {
        NavigableMap<Long, TopK> answers = HourCodec.readAnswers(new ByteArrayInputStream(bytes));
        if (!answers.keySet().equals(Set.of(id.timeMs()))) {
            throw new IOException("the encoding of " + id + " has the times " + answers.keySet());
        }
        return answers.firstEntry().getValue();
    }

    /** Returns how many answers it has taken from sites. Any thread may call it. */
    long getRestoredCount() {
        return restoredCount.get();
    }

    @Override
    public boolean isCurrent(int rankingId) {
        return history.isCopied(directories.apply(rankingId));
    }

    @Override
    public long getOldestTimeMs() {
        return history.getOldestFinalTimeMs();
    }

    @Override
    public NavigableSet<Long> listTimes(int rankingId) throws IOException {
        return history.getFiles().listTimes(directories.apply(rankingId));
    }

    @Override
    public Optional<byte[]> readAnswer(AnswerId id) throws IOException {
        Optional<TopK> answer =
                history.getFiles().findAnswer(directories.apply(id.rankingId()), id.timeMs(), id.timeMs());
        return answer.isEmpty() ? Optional.empty() : Optional.of(encodeAnswer(id, answer.get()));
    }

    @Override
    public void restoreAnswer(AnswerId id, byte[] bytes) throws IOException {
        String directory = directories.apply(id.rankingId());
        history.getFiles().addAnswers(directory, new TreeMap<>(Map.of(id.timeMs(), decodeAnswer(id, bytes))));
        restoredCount.incrementAndGet();
        LOG.info("Restored the answer of {} with timeMs={} from a site", directory, id.timeMs());
    }

    @Override
    public byte[] encodeProof(AnswerId id, PeriodProof proof) {
        try {
            return encodeAnswer(
                    id, AnswerConverter.convertAnswer(proof.answer(), proof.createdAtMs(), proof.countedFromMs()));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot encode " + id, e);
        }
    }

    @Override
    public void checkAnswer(AnswerId id, byte[] bytes) throws IOException {
        decodeAnswer(id, bytes);
    }
}
