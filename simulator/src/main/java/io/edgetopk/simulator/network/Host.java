package io.edgetopk.simulator.network;

import io.edgetopk.simulator.core.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A machine on the simulated network, with its access link and its open sockets. */
public final class Host {
    private final String name;
    private final WireCounters sent = new WireCounters();
    private final WireCounters received = new WireCounters();
    private final Set<Socket> sockets = new LinkedHashSet<>();
    private final Map<Host, Integer> blockCounts = new HashMap<>();
    private LinkProfile profile;
    private boolean poweredOn = true;
    private long uplinkIdleUs;
    private long downlinkIdleUs;

    public Host(String name, LinkProfile profile) {
        this.name = name;
        this.profile = profile;
    }

    public String getName() {
        return name;
    }

    public LinkProfile getProfile() {
        return profile;
    }

    public void setProfile(LinkProfile profile) {
        this.profile = profile;
    }

    public WireCounters getSent() {
        return sent;
    }

    public WireCounters getReceived() {
        return received;
    }

    /** Returns the open sockets, and those that this host relays, in the order of their creation. */
    public List<Socket> getSockets() {
        return List.copyOf(sockets);
    }

    /** Starts or stops dropping the packets from this host to {@code destination}. Calls nest. */
    public void setBlocked(Host destination, boolean blocked) {
        blockCounts.merge(
                destination, blocked ? 1 : -1, (count, change) -> count + change == 0 ? null : count + change);
    }

    /**
     * Ends every connection. The peers get a reset, as when a process dies. With {@code powerLoss} they get nothing,
     * and the host stays silent until {@link #powerOn}.
     */
    public void dropConnections(boolean powerLoss) {
        poweredOn &= !powerLoss;
        getSockets().forEach(Socket::reset);
    }

    public void powerOn() {
        poweredOn = true;
    }

    boolean canReach(Host destination) {
        return poweredOn && destination.poweredOn && !blockCounts.containsKey(destination);
    }

    void addSocket(Socket socket) {
        sockets.add(socket);
    }

    void removeSocket(Socket socket) {
        sockets.remove(socket);
    }

    /** Queues {@code byteCount} bytes on the uplink at {@code timeUs}, and returns when the last one has left. */
    long occupyUplink(long timeUs, long byteCount) {
        uplinkIdleUs = Math.max(uplinkIdleUs, timeUs) + getTransmissionUs(byteCount);
        return uplinkIdleUs;
    }

    /** Queues {@code byteCount} bytes on the downlink at {@code timeUs}, and returns when the last one has passed. */
    long occupyDownlink(long timeUs, long byteCount) {
        downlinkIdleUs = Math.max(downlinkIdleUs, timeUs) + getTransmissionUs(byteCount);
        return downlinkIdleUs;
    }

    private long getTransmissionUs(long byteCount) {
        return byteCount * Scheduler.SECOND_US / profile.bytesPerSecond();
    }
}
