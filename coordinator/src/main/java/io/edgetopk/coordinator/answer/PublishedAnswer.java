package io.edgetopk.coordinator.answer;

import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.coordinator.Answer;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One version of an answer. Each encoding is computed for its first reader and shared by all. Thread-safe. */
public final class PublishedAnswer {
    /** Readers choose their limits, so only this many are kept encoded. */
    private static final int MAX_CACHED_LIMIT_COUNT = 8;

    private final Answer answer;

    /** Soft, because many versions of many rankings are kept, and each encoding can be computed again. */
    private final Map<Integer, SoftReference<EncodedJson>> encodings = new HashMap<>();

    /** Soft for the same reason: it holds a copy of each key. */
    private SoftReference<@Nullable TopK> cachedTopK = new SoftReference<>(null);

    private final Supplier<TopK> converter;
    private final PublishedAnswer summary;

    /** The converters return {@code answer} as readers receive it: with all sites, and with {@code sites=summary}. */
    public PublishedAnswer(Answer answer, Supplier<TopK> converter, Supplier<TopK> summaryConverter) {
        this.answer = answer;
        this.converter = converter;
        summary = new PublishedAnswer(answer, summaryConverter);
    }

    private PublishedAnswer(Answer answer, Supplier<TopK> summaryConverter) {
        this.answer = answer;
        converter = summaryConverter;
        summary = this;
    }

    /** Returns the same version in the form with {@code sites=summary}. */
    public PublishedAnswer getSummary() {
        return summary;
    }

    public Answer getAnswer() {
        return answer;
    }

    public long getVersion() {
        return answer.version();
    }

    public synchronized TopK getTopK() {
        TopK topK = cachedTopK.get();
        if (topK == null) {
            topK = converter.get();
            cachedTopK = new SoftReference<>(topK);
        }
        return topK;
    }

    /** Returns the encodings of this answer with its first {@code limit} keys. */
    public synchronized EncodedJson getEncoding(int limit) {
        if (encodings.size() > MAX_CACHED_LIMIT_COUNT) {
            encodings
                    .keySet()
                    .removeIf(cachedCount -> cachedCount < answer.ranking().size());
        }
        int keyCount = Math.min(limit, answer.ranking().size());
        SoftReference<EncodedJson> cached = encodings.get(keyCount);
        EncodedJson encoding = cached == null ? null : cached.get();
        if (encoding == null) {
            encoding = new EncodedJson(getTopK().limitRanking(keyCount));
            encodings.put(keyCount, new SoftReference<>(encoding));
        }
        return encoding;
    }
}
