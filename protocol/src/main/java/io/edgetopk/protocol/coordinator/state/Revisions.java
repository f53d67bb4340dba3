package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Precondition;
import io.edgetopk.protocol.coordinator.log.Command;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The revisions of the rankings and the sites. Every operator's command that succeeds changes that of its object, even if it
 * changes nothing else, so that an earlier command which is still under way fails its {@link Precondition}.
 *
 * <p>A revision is the version era, the ranking's id or the site's generation, and the number of those commands. So it does not
 * recur after a deletion or a rebuild.
 */
public final class Revisions {
    private static final String RANKING_PREFIX = "ranking ";
    private static final String SITE_PREFIX = "site ";

    private final ReplicatedState state;

    /** By the object's kind and name. */
    private final SortedMap<String, Long> commandCounts = new TreeMap<>();

    Revisions(ReplicatedState state) {
        this.state = state;
    }

    public Optional<String> findRankingRevision(String name) {
        return state.rankings
                .getCatalog()
                .findEntry(name)
                .map(entry -> formatRevision(RANKING_PREFIX + name, entry.id()));
    }

    public Optional<String> findSiteRevision(String siteId) {
        return Optional.ofNullable(state.sites.find(siteId))
                .map(site -> formatRevision(SITE_PREFIX + siteId, site.getGeneration()));
    }

    /** Returns why {@code conditional} must not be applied, or empty. */
    public Optional<String> findRefusal(Command.Conditional conditional) {
        String object = findObject(conditional.command()).orElseThrow();
        Optional<String> revision = findRevision(object);
        return conditional.precondition().holdsFor(revision)
                ? Optional.empty()
                : Optional.of(Precondition.REFUSAL_PREFIX
                        + object
                        + revision.map(value -> " has revision=" + value).orElse(" does not exist"));
    }

    /** Returns what {@code command} does in this state. A conditional one whose precondition fails is only a barrier. */
    public Command resolveCondition(Command command) {
        if (command instanceof Command.Conditional conditional) {
            return findRefusal(conditional).isEmpty()
                    ? conditional.command()
                    : new Command.Barrier(Command.Barrier.Cause.READ);
        }
        return command;
    }

    /** Call it after {@code command} has succeeded. */
    void handleCommand(Command command) {
        findObject(command).ifPresent(object -> {
            commandCounts.merge(object, 1L, Long::sum);
            commandCounts.keySet().removeIf(other -> findRevision(other).isEmpty());
        });
    }

    void write(BitWriter writer) {
        writer.writeList(commandCounts.entrySet(), entry -> {
            writer.writeString(entry.getKey());
            writer.writeUnsigned(entry.getValue());
        });
    }

    void read(BitReader reader) {
        for (int remaining = reader.readInt("revision count"); remaining > 0; remaining--) {
            commandCounts.put(reader.readString(), reader.readUnsigned());
        }
    }

    private static Optional<String> findObject(Command command) {
        if (command instanceof Command.PutRanking put) {
            return Optional.of(RANKING_PREFIX + put.name());
        } else if (command instanceof Command.DeleteRanking delete) {
            return Optional.of(RANKING_PREFIX + delete.name());
        } else if (command instanceof Command.Retire retire) {
            return Optional.of(SITE_PREFIX + retire.siteId());
        } else if (command instanceof Command.Revoke revoke) {
            return Optional.of(SITE_PREFIX + revoke.siteId());
        }
        return command instanceof Command.Reset reset ? Optional.of(SITE_PREFIX + reset.siteId()) : Optional.empty();
    }

    private Optional<String> findRevision(String object) {
        return object.startsWith(RANKING_PREFIX)
                ? findRankingRevision(object.substring(RANKING_PREFIX.length()))
                : findSiteRevision(object.substring(SITE_PREFIX.length()));
    }

    private String formatRevision(String object, int instance) {
        return state.getVersionEra() + "." + instance + "." + commandCounts.getOrDefault(object, 0L);
    }
}
