package io.edgetopk.coordinator;

import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.coordinator.Answer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One version of an answer. Each encoding is computed for its first reader and shared by all. Thread-safe. */
final class PublishedAnswer {
    /** Readers choose their limits, so only this many are kept encoded. */
    private static final int MAX_CACHED_LIMIT_COUNT = 8;

    private final Answer answer;
    private final Map<Integer, EncodedJson> encodings = new HashMap<>();
    private @Nullable TopK topK;

    PublishedAnswer(Answer answer) {
        this.answer = answer;
    }

    Answer getAnswer() {
        return answer;
    }

    long getVersion() {
        return answer.version();
    }

    synchronized TopK getTopK() {
        if (topK == null) {
            topK = AnswerConverter.convertAnswer(answer);
        }
        return topK;
    }

    /** Returns the encodings of this answer with its first {@code limit} keys. */
    synchronized EncodedJson getEncoding(int limit) {
        if (encodings.size() > MAX_CACHED_LIMIT_COUNT) {
            encodings.keySet().removeIf(keyCount -> keyCount < answer.ranking().size());
        }
        return encodings.computeIfAbsent(
                Math.min(limit, answer.ranking().size()),
                keyCount -> new EncodedJson(getTopK().limitRanking(keyCount)));
    }
}
