package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.message.Message.CountQuery;
import io.edgetopk.protocol.message.Message.CountReply;
import java.util.ArrayList;
import java.util.List;

/** Answers one ranking's count queries from its latest cut, on a reader thread, between certificates. */
final class CountResponder {
    private final RankingStream stream;
    private final List<CountQuery> queries = new ArrayList<>();
    private final List<CountReply> replies = new ArrayList<>();

    CountResponder(RankingStream stream) {
        this.stream = stream;
    }

    void addQuery(CountQuery query) {
        queries.add(query);
    }

    /** Reads one key, so that a certificate that becomes due waits for one lookup at most. */
    void startIfIdle(Cut cut, Output output) {
        if (stream.isBusy || queries.isEmpty()) {
            return;
        }
        CountQuery query = queries.remove(0);
        stream.isBusy = true;
        output.tasks().add(new StoreTask.ReadCount(stream, cut, query, this));
    }

    void handleReply(CountReply reply) {
        stream.isBusy = false;
        replies.add(reply);
    }

    List<CountReply> takeReplies() {
        List<CountReply> taken = List.copyOf(replies);
        replies.clear();
        return taken;
    }
}
