package io.edgetopk.protocol.site;

import io.edgetopk.protocol.message.CopyCodec;
import io.edgetopk.protocol.message.Message.CopyRequest;
import io.edgetopk.protocol.message.Message.ReportCopies;
import io.edgetopk.protocol.message.Message.ReportCopy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Answers the followers' requests for the reports that a failed leader may have lost. It changes no stream and no session. */
final class CopyResponder {
    /** The answer goes to every follower, so it also answers the requests that the others send for the same silence. */
    private static final long MIN_INTERVAL_MS = 500;

    /** The answer is sent to two followers on two paths, and must have left the link when the new session begins. */
    private static final double MAX_LINK_SECONDS = 0.075;

    private final double maxByteCount;
    private long nextResponseMs = Long.MIN_VALUE;

    CopyResponder(int linkBytesPerSecond) {
        maxByteCount = MAX_LINK_SECONDS * linkBytesPerSecond;
    }

    /** Returns the copies of as many rankings as fit, smallest first. The others report in the next session. */
    Optional<ReportCopies> respond(
            CopyRequest request, Map<Integer, RankingStream> streams, int generation, long nowMs) {
        if (nowMs < nextResponseMs) {
            return Optional.empty();
        }
        nextResponseMs = nowMs + MIN_INTERVAL_MS;
        record Tail(List<ReportCopy> copies, int byteCount) {}
        List<Tail> tails = new ArrayList<>();
        streams.forEach((id, stream) -> {
            List<ReportCopy> copies =
                    stream.certificates.listCopiesAfter(request.sequences().getOrDefault(id, Long.MAX_VALUE));
            tails.add(new Tail(
                    copies,
                    copies.stream().mapToInt(CopyCodec::measureByteCount).sum()));
        });
        tails.sort(Comparator.comparingInt(Tail::byteCount));
        List<ReportCopy> selected = new ArrayList<>();
        long byteCount = 0;
        for (Tail tail : tails) {
            byteCount += tail.byteCount();
            if (byteCount <= maxByteCount) {
                selected.addAll(tail.copies());
            }
        }
        return Optional.of(new ReportCopies(generation, selected));
    }
}
