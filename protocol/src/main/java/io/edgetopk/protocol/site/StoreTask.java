package io.edgetopk.protocol.site;

import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.CountQuery;
import io.edgetopk.protocol.site.CertificateBuilder.CutKind;
import io.edgetopk.protocol.site.CertificateBuilder.KeyBudget;
import io.edgetopk.protocol.site.LeaderClock.Tick;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Disk work that {@link SiteProtocol} leaves to its driver. The driver performs it with {@link TaskRunner#performTask}, and
 * passes the result to {@link SiteProtocol#handleTaskCompleted}. A task that is not a {@link Read} runs on the log's
 * thread, in order, before the sends of its output.
 */
public sealed interface StoreTask {
    /** It can take seconds, and may run on any thread. Nothing else uses its stream until its result is handled. */
    sealed interface Read extends StoreTask {
        RankingStream stream();
    }

    /** What the next certificate of {@code reporter} adopts, and may add. {@code sealTick} is null if the cut stays. */
    record CertificateRequest(
            RankingReporter reporter, @Nullable Tick sealTick, List<Payload> plans, KeyBudget budget) {}

    /**
     * {@code answer} is the resume or the catalog update that {@code linkId} has brought. Only an update can be {@code isTimely}.
     *
     * @param isCreationTimeAhead whether a new ranking's creation time may be from a clock that was ahead of the events' times
     */
    record SaveRegistration(
            Registration registration, long linkId, Message answer, boolean isTimely, boolean isCreationTimeAhead)
            implements StoreTask {}

    record SaveClockCorrection(ClockCorrection correction) implements StoreTask {}

    record ReplaceJournal(JournalStore store, int id, List<byte[]> records) implements StoreTask {}

    record SealCut(int rankingId, long windowStartMs, CertificateRequest request) implements StoreTask {}

    /** Builds the successor of {@code base}, which is certificate {@code baseSequence}, and adds it to the journal. */
    record BuildCertificate(
            RankingStream stream,
            long baseSequence,
            SiteCertificate base,
            CertificateBuilder builder,
            Cut cut,
            CutKind kind,
            double elapsedTicks,
            CertificateRequest request)
            implements Read {
        public int getRankingId() {
            return request.reporter().ranking.id();
        }

        /** Returns when {@code cut} was sealed. It is valid until the task's result is handled. */
        public long getSealedAtMs() {
            return request.reporter().getSealedAtMs();
        }
    }

    record ReadCount(RankingStream stream, Cut cut, CountQuery query, CountResponder responder) implements Read {}

    record DeleteJournal(RankingStream stream) implements Read {}
}
