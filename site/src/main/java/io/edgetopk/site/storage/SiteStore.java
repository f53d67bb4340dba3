package io.edgetopk.site.storage;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.protocol.site.SiteTime;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A site's durable events and their exact counts. All calls come from one thread, except those on a cut.
 *
 * <p>Batches are saved in groups: {@link #append} any number of them, then {@link #commit()}. A caller that waits for
 * mirrors calls the three steps of {@code commit} itself. Between {@link #write()} and {@link #apply()} it may call
 * every method except {@code append} and {@code write}.
 *
 * <p>A failed sync or read throws {@link java.io.UncheckedIOException}. After that or any other exception the process
 * must exit, and the next start recovers from the disk.
 */
public interface SiteStore extends SiteLog, MirroredLog, Closeable {
    /**
     * Recovers the store from {@code disk}, or creates it there, and durably starts a new incarnation.
     *
     * @param backgroundExecutor runs snapshots, merges and deletions, each on its own thread, and must not interrupt them
     * @param random the source of the log id, the incarnation id and the hash seed
     * @throws IOException if acknowledged data is corrupt or missing, or has an unknown format version
     */
    static SiteStore open(Disk disk, StoreSettings settings, Executor backgroundExecutor, RandomGenerator random)
            throws IOException {
        var directory = new StoreDirectory(disk, backgroundExecutor);
        var memory = new PageMemory();
        if (LoggedState.isEmpty(directory)) {
            LoggedState.create(directory, memory, DurableSiteStore.generateId(random), random.nextLong());
        }
        return promote(LoggedState.recover(directory, memory, settings), settings, random);
    }

    /** Durably starts a new incarnation on the log of {@code replica}, whose files the result takes over. */
    static SiteStore promote(ReplicaStore replica, StoreSettings settings, RandomGenerator random) throws IOException {
        return DurableSiteStore.startIncarnation((LoggedState) replica, settings, random);
    }

    /** Returns what batches must supply. It is the same instance until a registration changes it. */
    ActiveProjections getProjections();

    /**
     * Returns false while batches should wait for cold keys to move to disk. Only then can {@link #append} refuse with
     * {@link AppendResult.Reason#OVERLOADED}.
     */
    boolean hasCapacity();

    /** Returns the message of {@link AppendResult.Reason#DISK_FULL} while batches are refused for that reason. */
    Optional<String> getWriteRefusal();

    /**
     * Adds a batch to the current group. The batch and its array can be reused on return.
     *
     * @param callback called once, by {@link #apply()}, in the order of the appends. It must not call the store.
     */
    void append(EventBatch batch, Consumer<AppendResult> callback);

    /**
     * Like {@link #append} for a step of a merge, which must be the only member of its group. A result that is a
     * duplicate means that an earlier attempt has merged the log.
     */
    void appendMergeStep(MergeStep step, Consumer<AppendResult> callback);

    /** Returns the senders that report their lag. */
    Set<SenderIdentity> getReportingSenders();

    /** Like {@link #append} for a replacement of {@link #getReportingSenders}, which must be the only member of its group. */
    void appendReportingSenders(Set<SenderIdentity> senders, Consumer<AppendResult> callback);

    /**
     * Appends the next step of a backfill as a group of its own, if one has been read and the store has memory to spare. Returns true if
     * the group then needs a commit. It returns false as soon as it can while {@code isBatchWaiting}, and continues in the next call.
     * {@code listener} is called by {@link #apply()}.
     */
    boolean appendBackfillStep(BooleanSupplier isBatchWaiting, Runnable listener);

    /** Returns true while {@link #appendBackfillStep} should be called again soon. */
    boolean isBackfilling();

    /** Writes the group to the log. If the disk is full, every batch of the group will be refused. */
    void write();

    /** Returns the results that {@link #apply()} will give the written group, in the order of the appends. */
    List<AppendResult> getPendingResults();

    /** Makes the written group durable. */
    void sync();

    /** Counts the synced group, so that the next cut covers it, and calls its callbacks. */
    void apply();

    /** Returns true if the keys of a deleted ranking stay in the log and the snapshot until the synced group is counted. */
    boolean isErasureBlocked();

    /**
     * Counts the synced group, so that a snapshot can follow it, and leaves its callbacks to {@link #apply()}. Cuts cover the
     * group from now on.
     */
    void countGroup();

    /** Saves the group with one sync, and calls its callbacks. */
    default void commit() {
        write();
        sync();
        apply();
    }

    /**
     * Collects finished background work, starts what is due and retries what failed. Call it about once a second, and
     * every few milliseconds while {@link #hasCapacity()} is false.
     */
    void maintain();

    /** Writes the retained records that wait, and deletes those that have expired or do not fit. Call it about once a second. */
    void maintainRetainedRecords(SiteTime time);

    /** Returns the latest time that the log showed to have passed by a checked clock when it was opened, or 0. */
    long getLoggedTimeMs();

    /** Keeps later snapshots from deleting the frames from {@code position} on, until the next call or a restart. */
    void retainFrames(long position);

    /** Returns the position before which frames can have keys of a deleted ranking, and should not be retained. */
    long getPurgePosition();

    /** Returns the start of each window that has one, by ranking id, without the periods that await a final answer. */
    Map<Integer, Long> getWindowStarts();

    /** Seals a cut of the built-in ranking. */
    default Cut sealCut() {
        return sealCut(RankingCatalog.BUILT_IN_ID, Coverage.NO_WINDOW);
    }

    StoreStatistics getStatistics();

    /** Aborts background work and closes all files, but not the {@link Disk}. */
    @Override
    void close() throws IOException;
}
