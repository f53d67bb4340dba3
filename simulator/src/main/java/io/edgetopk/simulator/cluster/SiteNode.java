package io.edgetopk.simulator.cluster;

import io.edgetopk.protocol.coordinator.period.AnswerId;
import io.edgetopk.protocol.message.Message.MergeReply;
import io.edgetopk.protocol.message.Message.MergeRequest;
import io.edgetopk.protocol.site.JournalStore;
import io.edgetopk.protocol.site.SenderProgress;
import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.protocol.site.SiteSettings;
import io.edgetopk.protocol.site.SiteTime;
import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.network.Host;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A site machine, which runs the production {@link SiteProtocol} over any {@link SiteLog}. */
public final class SiteNode extends Node {
    private final Cluster cluster;
    private final JournalStore journalStore = new MemoryJournalStore();
    private final Map<AnswerId, byte[]> answerCopies = new TreeMap<>();
    private final List<byte[]> lostAnswerCopies = new ArrayList<>();
    private @Nullable SiteDriver driver;
    private int linkBytesPerSecond;
    private long maxReadDelayUs;
    private SortedMap<String, String> labels = new TreeMap<>();

    SiteNode(Cluster cluster, Host host, Clock clock) {
        super(cluster.getScheduler(), host, clock);
        this.cluster = cluster;
        this.linkBytesPerSecond = Math.toIntExact(host.getProfile().bytesPerSecond());
    }

    /** Runs the protocol in the process that {@link #startProcess()} has started. */
    public void runProtocol(SiteLog log) {
        var settings = new SiteSettings(getId(), linkBytesPerSecond, labels);
        var protocol = new SiteProtocol(
                settings, log, getClock()::getEpochMs, getClock().getMonotonicMs());
        protocol.restoreCertificates(journalStore);
        driver = new SiteDriver(cluster, this, protocol, log);
        driver.start();
    }

    /** Sends {@code request} from the latest process. {@code listener} replaces that of any earlier request. */
    public void sendMergeRequest(MergeRequest request, Consumer<MergeReply> listener) {
        SiteDriver latest = Objects.requireNonNull(driver);
        latest.protocol.setMergeReplyListener(listener);
        latest.callProtocol(nowMs -> latest.protocol.sendMergeRequest(request));
    }

    /** Returns the site's copies of the answers of periods, which outlast its processes. */
    public Map<AnswerId, byte[]> getAnswerCopies() {
        return answerCopies;
    }

    public void loseAnswerCopies() {
        lostAnswerCopies.addAll(answerCopies.values());
        answerCopies.clear();
    }

    /** Returns whether the site has saved {@code bytes}, on this disk or on one that it has lost. */
    public boolean hasSavedAnswer(byte[] bytes) {
        return Stream.concat(answerCopies.values().stream(), lostAnswerCopies.stream())
                .anyMatch(copy -> Arrays.equals(copy, bytes));
    }

    /** Sets what the latest process knows of its senders. */
    public void setSenders(Supplier<SenderProgress> senders) {
        Objects.requireNonNull(driver).protocol.getInputProgress().setSenders(senders);
    }

    public int getLinkBytesPerSecond() {
        return linkBytesPerSecond;
    }

    /** Sets the rate to which the processes that start from now on pace their link. */
    public void setLinkBytesPerSecond(int linkBytesPerSecond) {
        this.linkBytesPerSecond = linkBytesPerSecond;
    }

    /** Sets the labels of the processes that start from now on. */
    public void setLabels(Map<String, String> newLabels) {
        labels = new TreeMap<>(newLabels);
    }

    /** Sets the upper bound of the random time that a read of a cut takes. */
    public void setMaxReadDelayUs(long maxReadDelayUs) {
        this.maxReadDelayUs = maxReadDelayUs;
    }

    long drawReadDelayUs() {
        return maxReadDelayUs == 0 ? 0 : cluster.getRandom().nextLong(maxReadDelayUs);
    }

    /** Returns the time that the latest process gives to a batch now. */
    public long readBatchTimeMs() {
        return Objects.requireNonNull(driver).protocol.getEventTimeMs(getClock().getMonotonicMs());
    }

    /** Returns what the latest process knows of the time. */
    public SiteTime peekTime() {
        return Objects.requireNonNull(driver).protocol.peekTime(getClock().getMonotonicMs());
    }

    /** Runs {@code listener} once a leader has confirmed the latest process after this call. */
    public void requestConfirmation(Runnable listener) {
        Objects.requireNonNull(driver).requestConfirmation(listener);
    }

    /** See {@link SiteProtocol#setReportsPaused}. */
    public void setReportsPaused(boolean isPaused) {
        SiteDriver latest = Objects.requireNonNull(driver);
        latest.callProtocol(nowMs -> latest.protocol.setReportsPaused(isPaused, nowMs));
    }

    /** Returns whether a leader has answered the latest process, on a link that is still open. */
    public boolean hasLeader() {
        return Objects.requireNonNull(driver).protocol.getLeaderLinkId().isPresent();
    }

    /** Returns why the latest process refuses events, if it does. */
    public Optional<String> getIngestRefusal() {
        return Objects.requireNonNull(driver).protocol.getIngestRefusal();
    }
}
