package io.edgetopk.coordinator.state;

import io.edgetopk.coordinator.replication.MonotonicClock;
import io.edgetopk.coordinator.replication.RaftReplica;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.coordinator.state.QueryRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's periodic work for the {@link QueryRegistry}. The leader takes ended queries and expired rankings out of the catalog, and every
 * replica erases its log after a purge.
 */
public final class QueryMaintenance implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(QueryMaintenance.class);

    /** Queries that end within one interval share a change of the catalog. */
    private static final long INTERVAL_MS = 1000;

    private final RaftReplica replica;
    private final CoordinatorProtocolDriver driver;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("queries", /* daemon= */ true));
    private long erasedPurgeCount;

    public QueryMaintenance(RaftReplica replica, CoordinatorProtocolDriver driver) {
        this.replica = replica;
        this.driver = driver;
    }

    public void start() {
        var unused = thread.scheduleWithFixedDelay(this::runDueWork, INTERVAL_MS, INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void runDueWork() {
        try {
            long purgeCount = driver.readProtocol(
                            protocol -> protocol.getQueries().getPurgeCount())
                    .get();
            if (purgeCount != erasedPurgeCount) {
                erasedPurgeCount = purgeCount;
                replica.eraseDeletedData();
            }
            if (replica.getLeadership().isSelf()
                    && driver.readProtocol(QueryMaintenance::isRemovalDue).get()) {
                replica.appendCommand(Commands.updateQueries(QueryCommand.REMOVE_ENDED))
                        .get();
            }
        } catch (ExecutionException e) {
            LOG.debug("Cannot remove the ended queries, retrying: {}", e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean isRemovalDue(CoordinatorProtocol protocol) {
        return protocol.getQueries().isRemovalDue(MonotonicClock.getNowMs(), System.currentTimeMillis());
    }
}
