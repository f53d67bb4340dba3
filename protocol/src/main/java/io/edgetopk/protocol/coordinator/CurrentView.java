package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Answer.Scope;
import io.edgetopk.protocol.coordinator.Publication.Position;
import io.edgetopk.protocol.coordinator.Publication.Proof;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The best of a ranking's three answers that is fresh, under versions of its own. It is replicated, so a version has the
 * same content on every replica (journal/current-view.md).
 */
final class CurrentView {
    /** The rest of the 2 s is for the commit of the log entry that changes the scope, and for its delivery. */
    private static final long MAX_AGE_MS = Publication.MAX_FRESH_AGE_MS - 150;

    private final Map<Scope, Publication> publications;
    private @Nullable Answer answer;

    /** The version that {@link #answer} has in its publication. */
    private long sourceVersion;

    private long nextSwitchMs = Long.MAX_VALUE;

    CurrentView(Publication all, Publication reachable, Publication prefix) {
        publications = Map.of(Scope.ALL, all, Scope.REACHABLE, reachable, Scope.PREFIX, prefix);
    }

    @Nullable
    Answer getAnswer() {
        return answer;
    }

    /** Returns when the view must leave the main answer, unless that is proved again first. */
    long getNextSwitchMs() {
        return nextSwitchMs;
    }

    /** A snapshot below feature level 3 has no view, so until then it is the main answer, with that one's versions. */
    void update(int featureLevel, long nowMs, long minVersion) {
        long switchTimeMs = featureLevel < 3 ? Long.MAX_VALUE : findSwitchTimeMs();
        Scope scope = featureLevel < 3 ? Scope.ALL : selectScope(nowMs >= switchTimeMs);
        nextSwitchMs = scope == Scope.ALL && nowMs < switchTimeMs ? switchTimeMs : Long.MAX_VALUE;
        Answer source = findSource(scope);
        if (source != null && (answer == null || answer.scope() != scope || source.version() != sourceVersion)) {
            long nextVersion = Math.max(answer == null ? 0 : answer.version() + 1, minVersion);
            setAnswer(source, scope, featureLevel < 3 ? source.version() : nextVersion);
        }
    }

    void writeSnapshot(BitWriter writer) {
        writer.writeBoolean(answer != null);
        if (answer != null) {
            writer.writeEnum(Objects.requireNonNull(answer.scope()));
            writer.writeLong(answer.version());
            writer.writeLong(nextSwitchMs);
        }
    }

    /** The publications are restored already. */
    void readSnapshot(BitReader reader) {
        if (reader.readBoolean()) {
            Scope scope = reader.readEnum(Scope.class);
            setAnswer(Objects.requireNonNull(findSource(scope)), scope, reader.readLong());
            nextSwitchMs = reader.readLong();
        }
    }

    /**
     * Returns when the main answer gets too old at a site of which the reachable ranking has a later cut. It is blocked
     * only once all of its sites are stale, which can be a tick later.
     */
    private long findSwitchTimeMs() {
        Proof all = getPublication(Scope.ALL).getProof();
        Proof reachable = getPublication(Scope.REACHABLE).getProof();
        if (all == null || reachable == null || all.provedAtEpochMs() >= reachable.provedAtEpochMs()) {
            return Long.MAX_VALUE;
        }
        long switchTimeMs = Long.MAX_VALUE;
        for (Map.Entry<String, Position> newer : reachable.positions().entrySet()) {
            Position older = all.positions().get(newer.getKey());
            long sealedAtMs = older == null ? RankedSite.UNKNOWN_TIME : older.sealedAtMs();
            if (newer.getValue().sealedAtMs() > sealedAtMs) {
                switchTimeMs = Math.min(switchTimeMs, sealedAtMs + MAX_AGE_MS);
            }
        }
        return switchTimeMs;
    }

    /** Returns true if a return to {@code all} would move a site's watermark or window back. */
    private boolean isAheadOf(Answer all) {
        if (answer == null || answer.scope() == Scope.ALL) {
            return false;
        }
        Map<String, Answer.Site> shownSites =
                answer.sites().stream().collect(Collectors.toMap(Answer.Site::id, site -> site));
        return all.sites().stream().anyMatch(site -> {
            Answer.Site shown = shownSites.getOrDefault(site.id(), site);
            return shown.generation() > site.generation()
                    || (shown.generation() == site.generation()
                            && (shown.watermark() > site.watermark() || shown.windowStartMs() > site.windowStartMs()));
        });
    }

    /** The ranking over no site at all is proved too, but says less than any prefix. */
    private Scope selectScope(boolean isMainTooOld) {
        Answer all = findSource(Scope.ALL);
        Answer reachable = findSource(Scope.REACHABLE);
        if (all != null && all.status() != Answer.Status.BLOCKED && !isMainTooOld && !isAheadOf(all)) {
            return Scope.ALL;
        } else if (reachable != null
                && reachable.status() != Answer.Status.BLOCKED
                && !reachable.sites().isEmpty()) {
            return Scope.REACHABLE;
        } else if (findSource(Scope.PREFIX) != null) {
            return Scope.PREFIX;
        }
        // There is no prefix while a rebuilt cluster waits for sites.
        return answer == null ? Scope.ALL : Objects.requireNonNull(answer.scope());
    }

    private @Nullable Answer findSource(Scope scope) {
        return getPublication(scope).getAnswer();
    }

    private Publication getPublication(Scope scope) {
        return Objects.requireNonNull(publications.get(scope));
    }

    private void setAnswer(Answer source, Scope scope, long version) {
        sourceVersion = source.version();
        answer = new Answer(
                version,
                source.k(),
                source.status(),
                source.asOfEpochMs(),
                source.blockedBy(),
                source.blockedReason(),
                source.ranking(),
                source.sites(),
                source.excludedSites(),
                source.total(),
                scope);
    }
}
