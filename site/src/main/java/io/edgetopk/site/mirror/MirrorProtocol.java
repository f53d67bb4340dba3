package io.edgetopk.site.mirror;

import io.edgetopk.site.mirror.MirrorMessage.Ack;
import io.edgetopk.site.mirror.MirrorMessage.Data;
import io.edgetopk.site.mirror.MirrorMessage.Diverged;
import io.edgetopk.site.mirror.MirrorMessage.EpochCheck;
import io.edgetopk.site.mirror.MirrorMessage.Failure;
import io.edgetopk.site.mirror.MirrorMessage.Fetch;
import io.edgetopk.site.mirror.MirrorMessage.Heartbeat;
import io.edgetopk.site.mirror.MirrorMessage.Hello;
import io.edgetopk.site.mirror.MirrorMessage.State;
import io.edgetopk.site.storage.MirroredLog.Point;
import io.edgetopk.site.storage.ReplicaStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The mirror's end of the protocol. It has no thread, clock or socket, and is not thread-safe. After an {@link
 * IOException} the process must exit.
 *
 * <p>It serves one connection: the latest whose {@link Hello} had the highest epoch. The end that it reports on that
 * connection therefore changes only through that connection, even if an earlier site process still runs.
 */
public final class MirrorProtocol implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(MirrorProtocol.class);

    /** What the mirror holds, and whether its site is connected. */
    public record Status(Optional<Point> end, long watermark, boolean isConnected, boolean isCopying) {}

    private final String siteId;
    private final ReplicaDirectory replica;
    private final EpochFile epochFile;
    private final long processId;
    private final Set<Connection> awaitingHello = new LinkedHashSet<>();
    private @Nullable Session session;

    /** {@code replica} stays open after {@link #close()}. */
    public MirrorProtocol(ReplicaDirectory replica, RandomGenerator random) {
        this.replica = replica;
        epochFile = replica.getEpochFile();
        siteId = epochFile.getSiteId();
        processId = random.nextLong();
    }

    /** {@code peerSiteId} is the id in the peer's verified certificate. */
    public void handleConnected(Connection connection, String peerSiteId) throws IOException {
        if (peerSiteId.equals(siteId)) {
            awaitingHello.add(connection);
        } else {
            fail(connection, new TransferException("this is a mirror of site " + siteId + ", not of " + peerSiteId));
        }
    }

    public void handleMessage(Connection connection, byte[] message) throws IOException {
        try {
            if (session != null && session.connection.equals(connection)) {
                session.handleMessage(MirrorMessageCodec.decode(message));
            } else if (awaitingHello.remove(connection)) {
                handleHello(connection, MirrorMessageCodec.decode(message));
            }
        } catch (TransferException e) {
            fail(connection, e);
        }
    }

    public void handleDisconnected(Connection connection) throws IOException {
        awaitingHello.remove(connection);
        if (session != null && session.connection.equals(connection)) {
            close();
        }
    }

    /** Call it about once a second. */
    public void maintain() throws IOException {
        replica.maintain();
        if (session != null) {
            session.receiver.sendDeferredAckIfDue();
        }
    }

    /** Returns true while the mirror confirms no batch for lack of disk space. */
    public boolean isWaitingForSpace() {
        return session != null && session.receiver.isAckDeferred();
    }

    public Status getStatus() {
        return new Status(
                replica.getEnd(),
                replica.getWatermark(),
                session != null,
                session != null && session.receiver.isCopying());
    }

    /** Releases the files of a transfer in progress. */
    @Override
    public void close() throws IOException {
        Session ended = session;
        session = null;
        if (ended != null) {
            ended.close();
        }
    }

    private void handleHello(Connection connection, MirrorMessage message) throws IOException, TransferException {
        if (!(message instanceof Hello hello)) {
            throw TransferException.forUnexpected(message);
        }
        if (hello.epoch() >= epochFile.getEpoch()) {
            closeOtherConnections();
            epochFile.raiseAndSync(hello.epoch());
            session = new Session(connection);
        } else {
            LOG.warn("Refused a site process with epoch={}, below epoch={}", hello.epoch(), epochFile.getEpoch());
        }
        connection.send(MirrorMessageCodec.encode(new State(epochFile.getEpoch(), processId, replica.getEnd())));
    }

    /** The hello that a dead process left in flight could otherwise supersede a successor that lost its epoch. */
    private void closeOtherConnections() throws IOException {
        String reason = "another connection of the site replaces it";
        awaitingHello.forEach(other -> other.close(reason));
        awaitingHello.clear();
        if (session != null) {
            session.connection.close(reason);
            close();
        }
    }

    private void fail(Connection connection, TransferException failure) throws IOException {
        LOG.warn("Closing a connection: {}", failure.getReason());
        failure.closeConnection(connection);
        handleDisconnected(connection);
    }

    private final class Session implements Closeable {
        private final Connection connection;
        private final LogReceiver receiver;

        /** Present from the site's {@link Fetch} until its first {@link Data}. */
        private @Nullable LogSender sender;

        Session(Connection connection) {
            this.connection = connection;
            receiver = new LogReceiver(replica, connection);
        }

        void handleMessage(MirrorMessage message) throws IOException, TransferException {
            if (message instanceof Data data) {
                closeSender();
                receiver.handleData(data);
            } else if (message instanceof Fetch fetch && sender == null) {
                handleFetch(fetch.end());
            } else if (message instanceof Ack ack && sender != null) {
                sender.handleAck(ack);
                sender.sendPending();
            } else if (message instanceof EpochCheck) {
                connection.send(MirrorMessageCodec.encode(message));
            } else if (message instanceof Failure failure) {
                LOG.warn("The site closes the connection: {}", failure.reason());
            } else if (!(message instanceof Heartbeat)) {
                throw TransferException.forUnexpected(message);
            }
        }

        @Override
        public void close() throws IOException {
            try (receiver) {
                closeSender();
            }
        }

        private void handleFetch(Optional<Point> siteEnd) throws IOException {
            Optional<ReplicaStore> store = replica.getStore();
            if (store.isEmpty() || !replica.containsLog(siteEnd)) {
                LOG.error("The site's log and this mirror's log have diverged; both are left unchanged");
                connection.send(MirrorMessageCodec.encode(new Diverged()));
                return;
            }
            LOG.info("Restoring the site to watermark={}", replica.getWatermark());
            sender = new LogSender(store.get(), connection, siteEnd);
            sender.sendPending();
        }

        private void closeSender() throws IOException {
            if (sender != null) {
                sender.close();
                sender = null;
            }
        }
    }
}
