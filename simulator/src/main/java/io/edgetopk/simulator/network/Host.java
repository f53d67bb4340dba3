package io.edgetopk.simulator.network;

import io.edgetopk.simulator.core.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A machine on the simulated network, with its access link and its open sockets. */
public final class Host {
    private final String name;
    private final WireCounters sent = new WireCounters();
    private final WireCounters received = new WireCounters();
    private final Set<Socket> sockets = new LinkedHashSet<>();
    private final Map<Host, Integer> blockCounts = new HashMap<>();
    private final DatagramQueue uplinkQueue = new DatagramQueue();
    private final DatagramQueue downlinkQueue = new DatagramQueue();
    private LinkProfile profile;
    private DatagramFaults datagramFaults = DatagramFaults.NONE;
    private long lossBurstUs;
    private int address;
    private boolean poweredOn = true;
    private long uplinkIdleUs;
    private long downlinkIdleUs;
    private boolean isListening;
    private boolean hasUsedBulkLane;
    private long lostBulkFrameUs = Long.MIN_VALUE;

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

    public DatagramFaults getDatagramFaults() {
        return datagramFaults;
    }

    public void setDatagramFaults(DatagramFaults faults) {
        datagramFaults = faults;
    }

    /** Makes the link lose all packets of whole intervals of {@code burstUs}, at the same mean rate. 0 ends that. */
    public void setLossBurstUs(long burstUs) {
        lossBurstUs = burstUs;
    }

    /** Makes the link drop each datagram that would leave more than {@code maxDelayUs} after its arrival. */
    public void limitQueues(long maxDelayUs) {
        uplinkQueue.maxDelayUs = maxDelayUs;
        downlinkQueue.maxDelayUs = maxDelayUs;
    }

    /** Gives the host's datagrams another source address, as a NAT does. Those sent to the old one are dropped. */
    public void changeAddress() {
        address++;
    }

    public boolean hasChangedAddress() {
        return address != 0;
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

    /** Sets whether a coordinator's process has the UDP port, and so answers the datagrams of its predecessor's links. */
    public void setListening(boolean newIsListening) {
        isListening = newIsListening;
    }

    boolean isListening() {
        return isListening;
    }

    /** Returns whether a link of this site has carried a bulk frame, in either direction. */
    public boolean hasUsedBulkLane() {
        return hasUsedBulkLane;
    }

    /** Returns whether, since {@code timeUs}, a dead TCP connection of this site got its first bulk frame while datagrams were in use. */
    public boolean hasLostBulkFrameSince(long timeUs) {
        return lostBulkFrameUs >= timeUs;
    }

    void recordBulkFrame() {
        hasUsedBulkLane = true;
    }

    void recordLostBulkFrame(long timeUs) {
        lostBulkFrameUs = timeUs;
    }

    int getAddress() {
        return address;
    }

    boolean drawLoss(RandomGenerator random, long timeUs) {
        if (profile.lossRate() == 0) {
            return false;
        }
        RandomGenerator source =
                lossBurstUs == 0 ? random : new SplittableRandom(((long) name.hashCode() << 32) + timeUs / lossBurstUs);
        return source.nextDouble() < profile.lossRate();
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

    /** Returns false if this host's queue, or that of {@code destination}, drops the datagram. */
    boolean tryQueueDatagram(Host destination, long timeUs, int byteCount) {
        return uplinkQueue.tryAdd(getTransmissionUs(byteCount), timeUs)
                && destination.downlinkQueue.tryAdd(destination.getTransmissionUs(byteCount), timeUs);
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
