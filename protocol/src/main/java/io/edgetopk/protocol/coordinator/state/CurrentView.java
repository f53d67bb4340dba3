package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Answer.Scope;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The best of a ranking's three answers that is fresh, under versions of its own. It is replicated, so a version has the
 * same content on every replica (journal/current-view.md).
 */
public final class CurrentView {
    private final Map<Scope, Publication> publications;
    private @Nullable Answer answer;

    /** The version that {@link #answer} has in its publication. */
    private long sourceVersion;

    CurrentView(Publication all, Publication reachable, Publication prefix) {
        publications = Map.of(Scope.ALL, all, Scope.REACHABLE, reachable, Scope.PREFIX, prefix);
    }

    @Nullable
    public Answer getAnswer() {
        return answer;
    }

    void discardAnswer() {
        answer = null;
    }

    void update(long minVersion) {
        Scope scope = selectScope();
        Answer source = findSource(scope);
        if (source != null && (answer == null || answer.scope() != scope || source.version() != sourceVersion)) {
            long nextVersion = Math.max(answer == null ? 0 : answer.version() + 1, minVersion);
            setAnswer(source, scope, nextVersion);
        }
    }

    /** Continues from the last version of an earlier format. The publications are imported already. */
    void importAnswer(@Nullable Answer imported) {
        if (imported != null) {
            Scope scope = Objects.requireNonNull(imported.scope());
            setAnswer(Objects.requireNonNull(findSource(scope)), scope, imported.version());
        }
    }

    Consumer<BitWriter> captureSnapshot() {
        Answer captured = answer;
        return writer -> writer.writeNullable(captured, shown -> {
            writer.writeEnum(Objects.requireNonNull(shown.scope()));
            writer.writeLong(shown.version());
        });
    }

    /** The publications are restored already. */
    void readSnapshot(BitReader reader) {
        if (reader.readBoolean()) {
            Scope scope = reader.readEnum(Scope.class);
            setAnswer(Objects.requireNonNull(findSource(scope)), scope, reader.readLong());
        }
    }

    /**
     * Returns true if {@code other} has a later generation, watermark or window for one of {@code sites}. The times of
     * two proofs do not show which is later, because the leader's wall clock can go back.
     */
    private static boolean isAnyBehind(AnswerSites sites, boolean isOnlyStale, @Nullable Answer other) {
        if (other == null) {
            return false;
        }
        int[] otherIndexes = sites.findIndexesIn(other.sites());
        for (int index = 0; index < otherIndexes.length; index++) {
            if (otherIndexes[index] >= 0
                    && (!isOnlyStale || sites.isStale(index))
                    && isBehind(sites, index, other.sites(), otherIndexes[index])) {
                return true;
            }
        }
        return false;
    }

    private static boolean isBehind(AnswerSites sites, int index, AnswerSites other, int otherIndex) {
        if (sites.getGeneration(index) != other.getGeneration(otherIndex)) {
            return sites.getGeneration(index) < other.getGeneration(otherIndex);
        } else if (sites.getWatermark(index) != other.getWatermark(otherIndex)) {
            return sites.getWatermark(index) < other.getWatermark(otherIndex);
        }
        return sites.getWindowStartMs(index) < other.getWindowStartMs(otherIndex);
    }

    /** Returns the answer of {@code scope} unless it is blocked, or a change to it would move a site back. */
    private @Nullable Answer findUsableSource(Scope scope) {
        Answer source = findSource(scope);
        boolean isShown = answer != null && answer.scope() == scope;
        return source == null
                        || source.status() == Answer.Status.BLOCKED
                        || (!isShown && isAnyBehind(source.sites(), /* isOnlyStale= */ false, answer))
                ? null
                : source;
    }

    /** The ranking over no site at all is proved too, but says less than any prefix. */
    private Scope selectScope() {
        Answer all = findUsableSource(Scope.ALL);
        if (all != null && !all.sites().hasStaleSite()) {
            return Scope.ALL;
        }
        Answer reachable = findUsableSource(Scope.REACHABLE);
        // The main answer is blocked only once all of its sites are stale, which can be a tick after the first is.
        if (all != null && !isAnyBehind(all.sites(), /* isOnlyStale= */ true, reachable)) {
            return Scope.ALL;
        } else if (reachable != null && !reachable.sites().isEmpty()) {
            return Scope.REACHABLE;
        } else if (findSource(Scope.PREFIX) != null) {
            return Scope.PREFIX;
        }
        // There is no prefix while a rebuilt cluster waits for sites.
        return answer == null ? Scope.ALL : Objects.requireNonNull(answer.scope());
    }

    private @Nullable Answer findSource(Scope scope) {
        return Objects.requireNonNull(publications.get(scope)).getAnswer();
    }

    /** The source is blocked only while a rebuilt cluster has no prefix. It is then exact, and all its sites are stale. */
    private void setAnswer(Answer source, Scope scope, long version) {
        boolean omitsBlockage = source.status() == Answer.Status.BLOCKED;
        sourceVersion = source.version();
        answer = new Answer(
                version,
                source.k(),
                omitsBlockage ? Answer.Status.DEGRADED : source.status(),
                source.asOfEpochMs(),
                omitsBlockage ? List.of() : source.blockedBy(),
                omitsBlockage ? null : source.blockedReason(),
                source.ranking(),
                source.sites(),
                source.excludedSites(),
                source.total(),
                scope);
    }
}
