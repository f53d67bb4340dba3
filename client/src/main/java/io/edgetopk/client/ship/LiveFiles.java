package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileMatcher.Match;
import io.edgetopk.client.ship.FileMatcher.Relation;
import io.edgetopk.client.ship.Generation.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides, during a {@link LogScan}, about the files that have been at the followed path. Each is new unless it repeats lines. */
final class LiveFiles {
    private final FileTable table;
    private final FollowedLog log;
    private final LogScan.Observation observation;
    private final FileMatcher matcher;
    private final LogMembers members;
    private final List<String> notices;

    /** The generation that the path had at the last scan. A dormant path starts anew, as a spool reuses its names. */
    private final @Nullable Generation previous;

    LiveFiles(
            FileTable table,
            FollowedLog log,
            LogScan.Observation observation,
            FileMatcher matcher,
            LogMembers members,
            List<String> notices) {
        this.table = table;
        this.log = log;
        this.observation = observation;
        this.matcher = matcher;
        this.members = members;
        this.notices = notices;
        Generation last = table.getGeneration(log.liveId);
        boolean wasDormant = log.isOfPattern()
                && log.isAbsent
                && observation.lastPollNs() == null
                && last != null
                && last.isGone
                && !last.hasVanished
                && !last.hasUnknownEnd;
        previous = wasDormant ? null : last;
    }

    /** A file that has left the path before a scan succeeded is a generation too. */
    void addOpenedFiles() throws IOException {
        for (LogFile content : observation.openedFiles()) {
            FileStatus file = content.getStatus();
            if (!file.isSameFile(observation.live())
                    && !content.isCompressedNow()
                    && table.listByInode(file.inode()).stream().noneMatch(known -> known.file.isSameFile(file))) {
                addOpenedFile(content);
            }
        }
    }

    /** An unknown inode does not prove new content: the file can be a copy, or its generation can be in an archive by now. */
    private void addOpenedFile(LogFile content) throws IOException {
        FileStatus file = content.getStatus();
        String problem = null;
        for (Match match : matcher.listMatches(content, other -> other.status != Status.COPY)) {
            Generation other = match.generation();
            boolean isCopy = match.isCopy() && !members.isForeign(other);
            boolean isSameContent = other.previousInode == file.inode()
                    ? match.relation() != Relation.DIVERGES
                    : isCopy && (match.isTimed() || members.isNumberedCopy(match));
            if (isSameContent && match.size() <= other.size) {
                return;
            } else if (isSameContent && other.isGone) {
                other.file = file;
                other.size = match.size();
                members.addMember(other);
                return;
            } else if (problem == null && (isSameContent || isCopy)) {
                problem = match.describe();
            }
        }
        var generation = new Generation();
        generation.file = file;
        matcher.extendFingerprint(generation, content);
        generation.size = generation.fingerprint.isEmpty() ? 0 : content.getSize();
        members.setStatus(generation, problem == null ? Status.ACTIVE : Status.HELD, problem, 0);
    }

    /** Returns the generation that a moved, restored or rewritten live file continues, or else {@code own}. */
    @Nullable
    Generation continueInLiveFile(FileStatus live, @Nullable Generation own) throws IOException {
        for (Match match : matcher.listMatches(live, other -> other.status == Status.ACTIVE && other.isGone)) {
            Generation other = match.generation();
            boolean wasReplaced = other.equals(previous) && other.file.inode() != FileStatus.NO_INODE;
            if (match.relation() == Relation.CONTAINS
                    && !members.awaitsOtherScan(other)
                    && (own == null
                            || own.status == Status.ACTIVE
                            || other.logIds.contains(log.id)
                            || members.isNumberedCopy(match))
                    && (match.isDistinctive()
                            ? match.isTimed()
                                    || members.isNumberedCopy(match)
                                    || other.logIds.isEmpty()
                                    || wasReplaced
                                    || canBeMoved(match)
                            : canBeMoved(match) && live.hasTimeOf(other.file))) {
                notices.add(log.path + " is a new file that begins with the lines of "
                        + (wasReplaced ? "the previous one" : other.file.path()) + ". Only its other lines count");
                matcher.continueGeneration(match, own);
                if (members.isAbandoned(other)) {
                    members.takeOver(other);
                }
                return other;
            }
        }
        return own;
    }

    /** Returns the generation of the file at the path. {@code own} is the one with its inode. */
    Generation resolveLiveFile(FileStatus live, @Nullable Generation own) throws IOException {
        String problem = null;
        long startOffset = 0;
        long repeatedSize = 0;
        boolean isCopy = false;
        for (Match match : matcher.listMatches(live, other -> other.status == Status.ACTIVE)) {
            Generation other = match.generation();
            if (members.isForeign(other) && !canBeMoved(match)) {
                if (match.isTimed() && match.isCopy()) {
                    notices.add(log.path + " counts as a log of its own, although " + match.describe());
                }
                continue;
            }
            boolean wasLive = other.equals(previous);
            if (wasLive
                    && match.isDistinctive()
                    && !other.isGone
                    && other.file.path().equals(log.realPath)
                    && !live.path().equals(log.realPath)) {
                // A link has moved to a copy. Each file keeps the lines that follow their common part.
                long mismatch = Files.mismatch(live.path(), other.file.path());
                try (LogFile content = LogFile.open(live)) {
                    startOffset = content.findLineStart(mismatch < 0 ? live.size() : mismatch);
                }
                notices.add(live.path() + " begins with the lines of " + other.file.path()
                        + ". Only its other lines count");
                problem = null;
                break;
            } else if (problem == null
                    && (match.isTimed()
                            || members.isNumberedCopy(match)
                            || canBeMoved(match)
                            || (wasLive
                                    && other.isGone
                                    && (match.isDistinctive()
                                            || (observation.lastPollNs() == null
                                                    && match.hasRecords()
                                                    && match.relation() == Relation.CONTAINS))))) {
                problem = match.describe();
                isCopy = match.relation() != Relation.DIVERGES;
                repeatedSize = match.relation() != Relation.CONTAINS
                        ? live.size()
                        : other.isGone ? other.getResumeOffset(null) : other.size;
            }
        }
        Generation generation = own == null ? matcher.addGeneration(live, Status.ACTIVE) : own;
        generation.startOffset = Math.max(generation.startOffset, startOffset);
        repeatedSize = Math.min(repeatedSize, live.size());
        if (generation.status != Status.IGNORED
                && (generation.status != Status.HELD || generation.unprovenSinceNs != 0)) {
            generation.repeatedSize = repeatedSize;
            members.setStatus(generation, problem == null ? Status.ACTIVE : Status.HELD, problem, 0);
        } else if (isCopy && repeatedSize > generation.repeatedSize) { // The copy was incomplete.
            generation.repeatedSize = repeatedSize;
            table.put(generation);
        }
        if (generation.status == Status.IGNORED && generation.repeatedSize != Generation.UNKNOWN_SIZE) {
            try (LogFile content = LogFile.open(live)) {
                generation.startOffset =
                        Math.max(generation.startOffset, content.findLineStart(generation.repeatedSize));
            }
            if (live.size() > generation.repeatedSize) { // Otherwise it can be a copy that is still being written.
                members.setStatus(generation, Status.ACTIVE, null, 0);
            }
        }
        return generation;
    }

    /** An ignored file that has left the path can have got new lines before that, so it continues like any other. */
    void resumePreviousFile() throws IOException {
        if (previous != null
                && previous.status == Status.IGNORED
                && previous.repeatedSize != Generation.UNKNOWN_SIZE
                && (!previous.isGone || previous.hasVanished)) {
            if (!previous.isGone && Files.isReadable(previous.file.path())) {
                resolveLiveFile(previous.file, previous);
            }
            members.setStatus(previous, Status.ACTIVE, null, 0);
        }
    }

    /** Returns whether the file can be the live file of a path that is no longer followed, moved to another file system. */
    private boolean canBeMoved(Match match) {
        Generation other = match.generation();
        return match.relation() == Relation.CONTAINS
                && match.hasRecords()
                && other.hasVanished
                && other.file.inode() != FileStatus.NO_INODE
                && members.isForeign(other)
                && table.isLive(other)
                && !members.isWatched(other)
                && other.file.path().endsWith(match.file().path().getFileName());
    }
}
