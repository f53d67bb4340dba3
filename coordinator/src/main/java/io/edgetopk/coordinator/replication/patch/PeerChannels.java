package io.edgetopk.coordinator.replication.patch;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.util.PeerProxyMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives access to the gRPC channels of Ratis, which neither tests an idle one nor exposes them. */
public final class PeerChannels {
    private static final Logger LOG = LoggerFactory.getLogger(PeerChannels.class);

    private final PeerProxyMap<?> peerClients;
    private final Field[] channelFields;

    public PeerChannels(PeerProxyMap<?> peerClients) {
        this.peerClients = peerClients;
        try {
            Class<?> type = Class.forName("org.apache.ratis.grpc.server.GrpcServerProtocolClient");
            channelFields = new Field[] {type.getDeclaredField("channel"), type.getDeclaredField("hbChannel")};
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis keeps its gRPC channels elsewhere", e);
        }
        Field.setAccessible(channelFields, true);
    }

    /** Returns the main channel to {@code peerId} and that of its heartbeats, or none for an unknown peer. Blocks. */
    public List<ManagedChannel> findChannels(String peerId) {
        try {
            Object peerClient = peerClients.getProxy(RaftPeerId.valueOf(peerId));
            var channels = new ArrayList<ManagedChannel>();
            for (Field field : channelFields) {
                channels.add((ManagedChannel) field.get(peerClient));
            }
            return channels;
        } catch (IOException | IllegalAccessException | RuntimeException e) {
            LOG.debug("Ratis has no channels to replica {}", peerId, e);
            return List.of();
        }
    }
}
