package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Answer.Scope;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The best of a ranking's three answers that is fresh, under versions of its own. It is replicated, so a version has the
 * same content on every replica (journal/current-view.md).
 */
final class CurrentView {
    private final Map<Scope, Publication> publications;
    private @Nullable Answer answer;

    /** The version that {@link #answer} has in its publication. */
    private long sourceVersion;

    CurrentView(Publication all, Publication reachable, Publication prefix) {
        publications = Map.of(Scope.ALL, all, Scope.REACHABLE, reachable, Scope.PREFIX, prefix);
    }

    @Nullable
    Answer getAnswer() {
        return answer;
    }

    /** A snapshot below feature level 3 has no view, so until then it is the main answer, with that one's versions. */
    void update(int featureLevel, long minVersion) {
        Scope scope = featureLevel < 3 ? Scope.ALL : selectScope();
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
        }
    }

    /** The publications are restored already. */
    void readSnapshot(BitReader reader) {
        if (reader.readBoolean()) {
            Scope scope = reader.readEnum(Scope.class);
            setAnswer(Objects.requireNonNull(findSource(scope)), scope, reader.readLong());
        }
    }

    /**
     * Returns true if a site is stale in {@code all} and fresh in a later {@code reachable}. The main answer is blocked
     * only once all of its sites are stale, which can be a tick later.
     */
    private static boolean hasFresherSite(@Nullable Answer reachable, Answer all) {
        if (reachable == null || reachable.asOfEpochMs() <= all.asOfEpochMs()) {
            return false;
        }
        Set<String> staleIds = all.sites().stream()
                .filter(Answer.Site::stale)
                .map(Answer.Site::id)
                .collect(Collectors.toSet());
        return reachable.sites().stream().anyMatch(site -> !site.stale() && staleIds.contains(site.id()));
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
    private Scope selectScope() {
        Answer all = findSource(Scope.ALL);
        Answer reachable = findSource(Scope.REACHABLE);
        if (all != null
                && all.status() != Answer.Status.BLOCKED
                && !hasFresherSite(reachable, all)
                && !isAheadOf(all)) {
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
        return Objects.requireNonNull(publications.get(scope)).getAnswer();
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
