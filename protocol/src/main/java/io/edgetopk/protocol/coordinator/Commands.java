package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import io.edgetopk.protocol.coordinator.period.PeriodUpdate;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.ranking.OmittedSettings;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.List;

/** The commands that any replica may append to the replicated log. */
public final class Commands {
    private Commands() {}

    /** A replica that has applied this command has an answer at least as new as any that was read before it. */
    public static byte[] createBarrier() {
        return CommandCodec.encode(new Command.Barrier(Command.Barrier.Cause.READ));
    }

    /**
     * The barrier of a replica that has just started. If its machine lost power, the sites have not noticed that their
     * idle links to it are dead, so the leader tells them to probe their links.
     */
    public static byte[] createBarrierAfterRestart(Command.Barrier.Cause cause) {
        return CommandCodec.encode(new Command.Barrier(cause));
    }

    /**
     * Forms the cluster.
     *
     * @param clusterId not 0
     * @param roster sites that must report before the first answer; empty for a new cluster
     */
    public static byte[] initialize(long clusterId, List<String> roster) {
        return initialize(clusterId, Locators.MAX_BIT_COUNT, roster);
    }

    /** Forms a cluster whose locators have {@code locatorBits} bits. */
    public static byte[] initialize(long clusterId, int locatorBits, List<String> roster) {
        return CommandCodec.encode(new Command.Initialize(clusterId, locatorBits, roster));
    }

    /** Stops treating an unreachable site as a fault. Its last certificate stays in the sum. */
    public static byte[] retire(String siteId) {
        return CommandCodec.encode(new Command.Retire(siteId));
    }

    /**
     * Lets a site start its next generation with whichever log connects next. If that is another log, the certificates of the
     * last one stay counted as those of a retired site.
     */
    public static byte[] reset(String siteId) {
        return CommandCodec.encode(new Command.Reset(siteId, /* discardsReports= */ false));
    }

    /** Like {@link #reset}, but drops the site's certificates at once. */
    public static byte[] resetAndDiscard(String siteId) {
        return CommandCodec.encode(new Command.Reset(siteId, /* discardsReports= */ true));
    }

    /** Refuses the site's TLS certificates that were issued before {@code issuedBeforeMs}. {@code discardsReports} adds {@link #resetAndDiscard}. */
    public static byte[] revoke(String siteId, long issuedBeforeMs, boolean discardsReports) {
        return CommandCodec.encode(new Command.Revoke(siteId, issuedBeforeMs, discardsReports));
    }

    public static byte[] createToken(NamedToken token) {
        return CommandCodec.encode(new Command.CreateToken(token));
    }

    public static byte[] revokeToken(String name) {
        return CommandCodec.encode(new Command.RevokeToken(name));
    }

    /** Creates a ranking, or changes its {@code k}, {@code exactCounts} or grace. */
    public static byte[] putRanking(String name, RankingDefinition definition) {
        return CommandCodec.encode(new Command.PutRanking(name, definition, OmittedSettings.NONE));
    }

    /** The {@code omitted} settings keep the values that they have when the command is applied. */
    public static byte[] putRanking(String name, RankingDefinition definition, OmittedSettings omitted) {
        return CommandCodec.encode(new Command.PutRanking(name, definition, omitted));
    }

    public static byte[] updatePeriods(PeriodUpdate update) {
        return CommandCodec.encode(new Command.UpdatePeriods(update));
    }

    public static byte[] updateQueries(QueryCommand command) {
        return CommandCodec.encode(new Command.UpdateQueries(command));
    }

    /** {@code command} defines or deletes a ranking, or retires, resets or revokes a site. */
    public static byte[] addPrecondition(byte[] command, Precondition precondition) {
        return precondition.equals(Precondition.NONE)
                ? command
                : CommandCodec.encode(new Command.Conditional(precondition, CommandCodec.decode(command)));
    }

    /** Deletes a ranking and its data on every node. */
    public static byte[] deleteRanking(String name) {
        return CommandCodec.encode(new Command.DeleteRanking(name));
    }
}
