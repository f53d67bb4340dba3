package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Answer.RankedKey;
import io.edgetopk.protocol.coordinator.Answer.Status;
import io.edgetopk.protocol.coordinator.state.RankingScope.Blockage;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The versions of one ranking: the last proof, shown with the flags that are true now. */
public final class Publication {
    /** A watermark is stale once its cut is this old. */
    public static final long MAX_FRESH_AGE_MS = 2000;

    /** What is published. A site outside the proof is excluded from {@link #REACHABLE}, and otherwise has watermark 0. */
    enum Kind {
        ALL_SITES,
        REACHABLE,
        /** The proved leading ranks over all sites, so it is never blocked. */
        PREFIX
    }

    /** A ranking that the verifier proved, at {@code positions}. */
    record Proof(
            int k,
            long provedAtEpochMs,
            List<RankedKey> ranking,
            SitePositions positions,
            @Nullable BigInteger total) {
        Proof withPositions(SitePositions next) {
            return new Proof(k, provedAtEpochMs, ranking, next, total);
        }
    }

    private final Kind kind;
    private @Nullable Proof proof;
    private @Nullable Answer answer;
    private long nextExpiryMs = Long.MIN_VALUE;

    Publication(Kind kind) {
        this.kind = kind;
    }

    @Nullable
    Proof getProof() {
        return proof;
    }

    @Nullable
    public Answer getAnswer() {
        return answer;
    }

    /** Returns the first time at which another site of the answer is stale. */
    long getNextExpiryMs() {
        return proof == null ? Long.MAX_VALUE : nextExpiryMs;
    }

    boolean isAtStateLimit() {
        return answer != null && answer.blockedReason() == Answer.BlockedReason.STATE_LIMIT;
    }

    void discardAnswer() {
        proof = null;
        answer = null;
        nextExpiryMs = Long.MIN_VALUE;
    }

    void restore(Proof restoredProof, Answer restoredAnswer, long restoredExpiryMs) {
        proof = restoredProof;
        answer = restoredAnswer;
        nextExpiryMs = restoredExpiryMs;
    }

    /** Continues from the last version of an earlier format. Its sites are stale from the next version on. */
    void importAnswer(@Nullable Answer imported) {
        if (imported != null) {
            SitePositions positions = imported.sites().getPositions().withoutSealTimes();
            restore(
                    new Proof(imported.k(), imported.asOfEpochMs(), imported.ranking(), positions, imported.total()),
                    imported,
                    Long.MIN_VALUE);
        }
    }

    /** Takes what the scope proves. This is the only way in which a ranking or a watermark changes. */
    void acceptIfProved(RankingScope scope, RankingState.Context context) {
        if (kind != Kind.PREFIX && !scope.isProved()) {
            return;
        }
        List<RankedKey> ranking = scope.getProvedPrefix().stream()
                .map(bounds -> new RankedKey(bounds.key(), bounds.lower(), bounds.upper()))
                .toList();
        proof = new Proof(
                kind == Kind.PREFIX ? ranking.size() : scope.result().k(),
                context.epochMs(),
                ranking,
                scope.positions(),
                scope.total());
    }

    /** Seal times are on one leader's monotonic clock, so a new term makes every site stale. */
    void forgetSealTimes() {
        if (proof != null) {
            proof = proof.withPositions(proof.positions().withoutSealTimes());
            nextExpiryMs = Long.MIN_VALUE;
        }
    }

    /** Publishes a new version if the proof or a flag differs from the current one. */
    void refresh(SiteTable table, RankingScope scope, RankingState.Context context) {
        if (proof == null) {
            return;
        }
        long minVersion = context.minVersion();
        SitePositions positions = proof.positions().alignTo(table.getIds());
        proof = proof.withPositions(positions);
        BitSet excludedRows = new BitSet();
        if (kind == Kind.REACHABLE) {
            excludedRows.set(0, positions.ids().length);
            excludedRows.andNot(positions.provedRows());
        }
        AnswerSites sites = AnswerSites.create(table, positions, excludedRows, context.monotonicMs());
        nextExpiryMs = sites.findNextExpiryMs();
        // A resolution that ends while the last proof is still fresh is normal operation.
        Blockage blockage = sites.hasFreshSite() || kind == Kind.PREFIX ? null : findBlockage(table, scope);
        Answer next = new Answer(
                answer == null ? minVersion : Math.max(answer.version() + 1, minVersion),
                proof.k(),
                blockage != null ? Status.BLOCKED : sites.isDegraded() ? Status.DEGRADED : Status.LIVE,
                proof.provedAtEpochMs(),
                blockage == null ? List.of() : blockage.siteIds(),
                blockage == null ? null : blockage.reason(),
                proof.ranking(),
                sites,
                sites.getExcludedSites().stream().map(Answer.Site::id).toList(),
                proof.total(),
                null);
        if (answer == null || !hasSameContent(next, answer)) {
            answer = next;
        }
    }

    private @Nullable Blockage findBlockage(SiteTable table, RankingScope scope) {
        if (scope.isProved()) {
            return null;
        }
        Blockage previous = answer == null || answer.blockedReason() == null
                ? null
                : new Blockage(answer.blockedReason(), answer.blockedBy());
        Blockage current = scope.explainBlockage(table);
        // The rounds that end a block at the limit are not its cause. And keys that become dormant free capacity only
        // temporarily.
        boolean staysAtLimit = previous != null
                && previous.reason() == Answer.BlockedReason.STATE_LIMIT
                && (current.reason() == Answer.BlockedReason.RESOLVING
                        || (current.reason() == Answer.BlockedReason.LINK_LIMIT && scope.isNearStateLimit()));
        return staysAtLimit ? previous : current;
    }

    private static boolean hasSameContent(Answer first, Answer second) {
        return removeVersionAndSites(first).equals(removeVersionAndSites(second))
                && first.sites().equalsExceptLags(second.sites());
    }

    private static Answer removeVersionAndSites(Answer answer) {
        return new Answer(
                0,
                answer.k(),
                answer.status(),
                answer.asOfEpochMs(),
                answer.blockedBy(),
                answer.blockedReason(),
                answer.ranking(),
                List.of(),
                answer.excludedSites(),
                answer.total(),
                answer.scope());
    }
}
