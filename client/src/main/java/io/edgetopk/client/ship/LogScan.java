package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileMatcher.Match;
import io.edgetopk.client.ship.FileMatcher.Relation;
import io.edgetopk.client.ship.FollowedLog.Interval;
import io.edgetopk.client.ship.Generation.Status;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Brings the generations of one followed path up to date with its directories, in one transaction. Every file that the
 * path has, and every file that is named like its rotation, ends up as a generation with a {@link Status}.
 */
final class LogScan {
    /** How much earlier than the clock a file system can date a write. */
    private static final long CLOCK_TOLERANCE_NS = 2 * FileStatus.SECOND_NS;

    /**
     * What the watcher knows of the path.
     *
     * @param live the file that it has now
     * @param lastPollNs when the watcher last saw the path as the table has it, or null at its start
     * @param lastSize the size of the path's generation then, if the file has become smaller since, and otherwise -1
     * @param openedFiles the files that the path has had since the last scan
     * @param openGenerations the files from which generations are shipped
     * @param renamedPaths names that the file system has reported for files that left the path
     * @param otherLivePaths the real paths of all followed files
     */
    record Observation(
            @Nullable FileStatus live,
            @Nullable Long lastPollNs,
            long lastSize,
            List<LogFile> openedFiles,
            Map<Generation, LogFile> openGenerations,
            Set<Path> renamedPaths,
            Set<Path> otherLivePaths) {}

    private final FileTable table;
    private final FollowedLog log;
    private final Observation observation;
    private final ShipSettings settings;
    private final FileMatcher matcher;
    private final RotatedFiles rotatedFiles;
    private final LogMembers members;
    private final LiveFiles liveFiles;
    private final List<String> notices = new ArrayList<>();
    private final boolean isRunning;

    /** Whether the path has appeared after the first listing of its pattern, and this is its first scan. */
    private final boolean isNewPathOfPattern;

    /** The generation that the path had at the last scan. */
    private final @Nullable Generation previous;

    /** The files that need a decision, each with the generation that it has so far. */
    private final Map<FileStatus, @Nullable Generation> undecided = new LinkedHashMap<>();

    private final List<FileStatus> examinedFiles = new ArrayList<>();
    private boolean hasUnreadableFiles;

    LogScan(FileTable table, FollowedLog log, Observation observation, Directories directories, ShipSettings settings)
            throws IOException {
        this.table = table;
        this.log = log;
        this.observation = observation;
        this.settings = settings;
        isRunning = observation.lastPollNs() != null;
        isNewPathOfPattern =
                log.isOfPattern() && log.rotatedGlobs == null && log.realPath == null && log.observedNs != 0;
        previous = table.getGeneration(log.liveId);
        rotatedFiles = new RotatedFiles(table, log, observation, directories, settings.rotatedGlobs());
        matcher = new FileMatcher(table, settings.format(), directories, false);
        matcher.addDirectories(rotatedFiles.getDirectories());
        members = new LogMembers(table, log, observation.otherLivePaths());
        liveFiles = new LiveFiles(table, log, observation, matcher, members, notices);
    }

    /** Returns the messages, which hold only if the transaction is saved. */
    List<String> getNotices() {
        return notices;
    }

    Set<Path> getDirectories() {
        return rotatedFiles.getDirectories();
    }

    /** Returns the files, other than the live one, whose change needs another scan. */
    List<FileStatus> getExaminedFiles() {
        return examinedFiles;
    }

    /** Returns whether the permission to read a rotated file was denied. Its status does not show when that ends. */
    boolean hasUnreadableFiles() {
        return hasUnreadableFiles;
    }

    void run() throws IOException {
        FileStatus live = observation.live();
        FileStatus previousFile = previous == null ? null : previous.file;
        boolean hadRecords = previous != null && previous.hasRecords;
        boolean isFirstScan = log.rotatedGlobs == null && log.observedNs == 0;
        boolean hasNewNames = !settings.rotatedGlobs().equals(log.rotatedGlobs)
                || (live != null && !live.path().equals(log.realPath));
        if (previous != null && observation.lastSize() >= 0 && previous.file.isSameFile(live)) {
            previous.size = observation.lastSize();
            matcher.detachFile(previous);
        }
        liveFiles.addOpenedFiles();
        for (Generation member : table.listMembers(log)) {
            locateMember(member);
        }
        Generation current = live == null ? null : matcher.findByInode(live);
        boolean hasSameFile = previousFile != null && !log.isAbsent && previousFile.isSameFile(live);
        boolean isReplaced =
                live == null ? !log.isAbsent : log.isAbsent || current == null || !current.equals(previous);
        // Without a record, no fingerprint shows that the file was filled, copied and truncated.
        boolean canBeRefilled = live != null && previousFile != null && !hadRecords && !previousFile.isUnchanged(live);
        if (!isFirstScan
                && (isReplaced
                        || canBeRefilled
                        || (live == null
                                && (!isRunning || !observation.renamedPaths().isEmpty())))) {
            long startNs = Math.max(
                    log.observedNs, Objects.requireNonNullElse(observation.lastPollNs(), 0L) - CLOCK_TOLERANCE_NS);
            long endNs = Math.max(FileStatus.readClockNs(), live == null ? 0 : live.modifiedNs());
            log.addInterval(new Interval(startNs, endNs, log.liveId, !hasSameFile));
        }

        // A file that was empty or had only a header can have become a copy.
        boolean needsDecision = current == null
                || current.status != Status.ACTIVE
                || (canBeRefilled && current.equals(previous) && current.getResumeOffset(null) == 0);
        if (live != null && needsDecision) {
            Generation continued = liveFiles.continueInLiveFile(live, current);
            needsDecision = Objects.equals(continued, current);
            current = continued;
        }
        rotatedFiles.learnNames();
        listUndecidedFiles();
        assignSuccessors(hasSameFile && isReplaced);
        assignSuccessorsByTime();
        rotatedFiles.learnNames();
        if (isReplaced && !log.isAbsent) {
            liveFiles.resumePreviousFile();
        }
        if (live != null && needsDecision) {
            current = liveFiles.resolveLiveFile(live, current);
        }
        if (live != null && current != null && isFirstScan && settings.startsAtEnd()) {
            try (LogFile content = LogFile.open(live)) {
                current.startOffset = content.findLineStart(live.size());
            }
        }
        long excludedBeforeNs = isFirstScan
                ? members.getTakenOverNs()
                : hasNewNames ? Math.min(log.observedNs, log.droppedIntervalsStartNs) : 0;
        log.liveId = current == null ? log.liveId : current.id;
        log.isAbsent = live == null;
        if (isReplaced && previous != null && previous.hasVanished && previous.status == Status.ACTIVE) {
            previous.hasUnknownEnd = !isRunning;
            if (isRunning && live != null && previous.hasRecords) {
                notices.add(
                        log.path
                                + " was truncated or replaced, and no rotated file has its content. The new content counts from its start");
            }
        }
        for (Map.Entry<FileStatus, @Nullable Generation> entry : List.copyOf(undecided.entrySet())) {
            classifyFile(entry.getKey(), entry.getValue(), entry.getKey().modifiedNs() < excludedBeforeNs, current);
        }

        if (current != null && (isReplaced || canBeRefilled || !current.logIds.contains(log.id))) {
            current.sequence = 0;
            members.addMember(current);
        }
        for (Generation member : table.listMembers(log)) {
            if (member.status == Status.HELD && member.unprovenSinceNs != 0 && rotatedFiles.isOfOtherLog(member.file)) {
                members.removeMember(member); // Nothing showed that when it was held.
            } else if (member.hasVanished) {
                member.hasVanished = false;
                table.put(member);
            }
        }
        matcher.checkLocatedFiles();
        if (isFirstScan || isReplaced || canBeRefilled || hasNewNames || !isRunning) {
            log.observedNs = live != null
                    ? live.modifiedNs()
                    : Math.max(log.observedNs, FileStatus.readClockNs() - FileStatus.TICK_NS);
            log.realPath = live == null ? log.realPath : live.path();
            log.rotatedGlobs = settings.rotatedGlobs();
            table.put(log);
        }
    }

    /** Finds the file of {@code member}, and withdraws a decision that its new content contradicts. */
    private void locateMember(Generation member) throws IOException {
        FileStatus before = member.file;
        boolean isUncompared =
                member.status == Status.ACTIVE && !member.hasRecords && member.getResumeOffset(null) == 0;
        LogFile open = observation.openGenerations().get(member);
        if (!matcher.locate(member) && open != null) {
            matcher.readVanishedFile(member, open);
        }
        if (member.isGone || before.isUnchanged(member.file) || before.size() < 0) {
            return;
        }
        boolean isArchive = member.size == Generation.UNKNOWN_SIZE || RotationNames.isArchive(member.file.path());
        if (member.status == Status.EXCLUDED && !isArchive && member.file.size() > before.size()) {
            members.setStatus(
                    member, Status.HELD, "it is named like an older rotation of " + log.path + ", but it grows", 0);
        } else if (isUncompared && member.hasRecords && !member.file.isSameFile(observation.live())) {
            matcher
                    .listMatches(member.file, other -> other.status == Status.ACTIVE && !members.isForeign(other))
                    .stream()
                    .filter(match -> match.isTimed() && match.isCopy())
                    .findFirst()
                    .ifPresent(match -> members.setStatus(member, Status.HELD, match.describe(), 0));
        }
    }

    private void listUndecidedFiles() throws IOException {
        long searchStartNs = table.listMembers(log).stream()
                .filter(member -> member.hasVanished || (member.isGone && member.hasUnknownEnd))
                .mapToLong(member -> member.file.modifiedNs() - CLOCK_TOLERANCE_NS)
                .min()
                .orElse(Long.MAX_VALUE);
        for (FileStatus listed : rotatedFiles.listFiles(other -> other.modifiedNs() >= searchStartNs
                || rotatedFiles.isRotated(other)
                || table.listByInode(other.inode()).stream().anyMatch(known -> known.logIds.contains(log.id))
                || rotatedFiles.canBeRotated(other))) {
            // The listing is older than the search for the members, one of which this file can have replaced since.
            FileStatus file = FileStatus.read(listed.path());
            boolean isRotated = rotatedFiles.isRotated(listed);
            if (file == null || file.inode() != listed.inode()) {
                throw new NoSuchFileException(listed.path().toString());
            }
            hasUnreadableFiles |= isRotated && !Files.isReadable(file.path());
            Generation own = matcher.findByInode(file);
            if (own != null && table.listLogs(own).isEmpty() && isRotated) {
                members.addMember(own);
            }
            if (isRotated || (own != null && own.logIds.contains(log.id))) {
                examinedFiles.add(file);
            }
            if (own == null || !own.isDecided()) {
                undecided.put(file, own);
            }
        }
    }

    /** Gives each generation whose file is gone the archive, the copy or the restored file that has its content. */
    private void assignSuccessors(boolean isTruncated) throws IOException {
        var matches = new ArrayList<Match>();
        for (Map.Entry<FileStatus, @Nullable Generation> entry : undecided.entrySet()) {
            FileStatus file = entry.getKey();
            Generation own = entry.getValue();
            if (Files.isReadable(file.path()) && rotatedFiles.findPlainSibling(file) == null) {
                matches.addAll(matcher.listMatches(file, other -> other.isGone && (own == null || other.isDecided())));
            }
        }
        matches.sort(Comparator.<Match, Boolean>comparing(
                        match -> !match.generation().isDecided())
                .thenComparing(match -> members.isForeign(match.generation()))
                .thenComparing(
                        match -> !rotatedFiles.isRotated(match.file()) && !rotatedFiles.resemblesLog(match.file()))
                .thenComparing(Match::relation)
                .thenComparing(match -> !match.isDistinctive() && !match.file().hasTimeOf(match.generation().file))
                .thenComparing(
                        match -> !match.isDistinctive() && !match.generation().equals(previous))
                .thenComparingLong(match -> match.isDistinctive() ? -match.size() : 0)
                .thenComparing(match -> undecided.get(match.file()) != null)
                .thenComparing(match ->
                        match.file().modifiedNs() < match.generation().file.modifiedNs())
                .thenComparingLong(match -> match.file().modifiedNs()));
        Path copyPath = null;
        for (Match match : matches) {
            Generation generation = match.generation();
            FileStatus file = match.file();
            boolean wasLive = (generation.equals(previous) && (generation.hasVanished || generation.hasUnknownEnd))
                    || (generation.hasVanished && rotatedFiles.isLivePath(generation.file.path()))
                    || rotatedFiles.appearedAfter(generation, file, undecided.get(file));
            boolean isNamed = rotatedFiles.isRotated(file) || rotatedFiles.canBeRotated(file);
            // copytruncate loses the lines that are written after its copy, so the copy can be the shorter one.
            boolean isSuccessor = match.relation() == Relation.PREFIX
                    ? isNamed && wasLive && isTruncated
                    : match.relation() == Relation.CONTAINS
                            && (match.isDistinctive()
                                    || (isNamed
                                            && !members.isForeign(generation)
                                            && (wasLive
                                                    || file.hasTimeOf(generation.file)
                                                    || (generation.hasVanished
                                                            && (!rotatedFiles.canBeNew(file)
                                                                    || (!match.hasRecords()
                                                                            && match.size() == generation.size))))));
            if (isSuccessor
                    && generation.isGone
                    && !members.awaitsOtherScan(generation)
                    && undecided.containsKey(file)) {
                if (match.size() < generation.size
                        && generation.hasUnshippedLines(null)
                        && generation.size != Generation.UNKNOWN_SIZE) {
                    notices.add(log.path + " was truncated after it was copied to " + file.path()
                            + ". Lines between the two can be lost");
                }
                matcher.continueGeneration(match, undecided.remove(file));
                if (wasLive && isTruncated) {
                    copyPath = file.path();
                }
                if (table.listLogs(generation).isEmpty()
                        || (rotatedFiles.hasOwnName(file) && members.isAbandoned(generation))) {
                    members.takeOver(generation);
                }
            }
        }
        for (Match match : matches) {
            // The copy was held before the truncation, and has been compressed since.
            if (match.file().path().equals(copyPath)
                    && match.relation() == Relation.CONTAINS
                    && match.generation().status == Status.HELD
                    && match.generation().hasVanished) {
                table.remove(match.generation().id);
            }
        }
    }

    /** A generation that vanished unread or empty has no fingerprint. Only its modification time identifies its archive. */
    private void assignSuccessorsByTime() throws IOException {
        for (Generation member : table.listMembers(log)) {
            boolean isSought = member.isUnread() || (member.fingerprint.isEmpty() && member.hasVanished);
            for (FileStatus file : isSought ? List.copyOf(undecided.keySet()) : List.<FileStatus>of()) {
                if (member.isGone
                        && file.hasTimeOf(member.file)
                        && rotatedFiles.isRotated(file)
                        && (member.isUnread() || isEmptyArchive(file))) {
                    matcher.continueUnreadGeneration(member, file, undecided.remove(file));
                }
            }
        }
    }

    private static boolean isEmptyArchive(FileStatus file) throws IOException {
        try (LogFile content = LogFile.open(file)) {
            return content.isCompressed() && content.readFingerprint(1).isEmpty();
        } catch (AccessDeniedException e) {
            return false;
        }
    }

    /** @param predatesNames whether the file is from before the path, or its present names, were followed */
    private void classifyFile(
            FileStatus file, @Nullable Generation own, boolean predatesNames, @Nullable Generation current)
            throws IOException {
        boolean isRotated = rotatedFiles.isRotated(file);
        boolean isSettled = own != null
                && (own.status == Status.HELD ? own.unprovenSinceNs == 0 : own.hasRecords && !canOutgrow(own));
        if (isSettled
                || (!isRotated && !rotatedFiles.canBeRotated(file))
                || rotatedFiles.findPlainSibling(file) != null) {
            return;
        }
        Interval proof = rotatedFiles.findProof(file, own);
        // The pattern has just found the archive. It counts whatever its time is, as a plain file does.
        boolean isNewArchive = isNewPathOfPattern
                && RotationNames.differOnlyInCompression(file.path(), Directories.resolveDirectory(log.path));
        boolean isOld = predatesNames && proof == null && !isNewArchive && (own == null || own.status != Status.HELD);
        String readProblem = findReadProblem(file);
        if (readProblem != null) {
            // An archive in another format has the time of the generation that it replaces.
            if (table.listMembers(log).stream()
                    .noneMatch(member -> !member.equals(own) && file.hasTimeOf(member.file))) {
                decide(file, own, isOld ? Status.EXCLUDED : Status.HELD, readProblem, true);
            }
            return;
        }
        for (Match match :
                matcher.listMatches(file, other -> other.status != Status.COPY && (other.isDecided() || own == null))) {
            Generation other = match.generation();
            if (members.isForeign(other)
                    && (!match.isDistinctive() || !isRotated || isOld || rotatedFiles.hasOwnName(file))) {
                continue;
            }
            boolean isOfLiveFile = other.equals(current);
            boolean canBeCopy = match.relation() != Relation.DIVERGES && match.size() <= other.size;
            if (match.isCopy() && !canBeCopy && !other.isGone && !table.isLive(other)) {
                FileStatus shorter = other.file;
                matcher.continueGeneration(match, own);
                if (proof != null && rotatedFiles.isRotated(shorter)) {
                    decide(shorter, null, Status.HELD, "it starts like " + file.path() + ", but is shorter", false);
                }
                return;
            } else if (match.isCopy() && canBeCopy) {
                // While nothing watched, the live file can have been truncated and have repeated its lines.
                boolean canBeNew = members.isForeign(other)
                        || (own == null
                                && isRotated
                                && (isOfLiveFile ? !isRunning || isAfterRename(proof) : proof != null || other.isGone));
                decide(file, own, canBeNew && !isOld ? Status.HELD : Status.COPY, match.describe(), false);
                return;
            } else if (canBeCopy && isOfLiveFile && !match.hasRecords() && !isAfterRename(proof)) {
                decide(file, own, Status.COPY, match.describe(), false); // It is compared again when it has records.
                return;
            } else if (!isOld
                    && (match.isTimed()
                            || (match.hasRecords() && canBeRepeated(match, canBeCopy, isOfLiveFile, proof)))) {
                decide(file, own, Status.HELD, match.describe(), false);
                return;
            }
        }
        if (proof == null && !isOld && file.size() > 0 && rotatedFiles.canReplaceMember(file)) {
            decide(file, own, Status.HELD, "it can be the edited copy of a file that has vanished", false);
            return;
        }
        Generation replaced = proof == null ? null : table.getGeneration(proof.previousId());
        if (replaced != null && replaced.isGone && !replaced.hasRecords) {
            replaced.hasUnknownEnd = false; // It had no fingerprint by which to find it.
            replaced.size = Math.min(replaced.size, replaced.getResumeOffset(null));
            table.put(replaced);
        }
        // An empty file can be a copy that has just been started, or get the late writes of a renamed log.
        if (RotationNames.isArchive(file.path())
                ? file.size() >= InputDecoder.MAGIC_LENGTH
                : (file.size() > 0 || isAfterRename(proof))) {
            Status status = proof != null || (isNewArchive && own == null)
                    ? Status.ACTIVE
                    : isOld ? Status.EXCLUDED : Status.HELD;
            decide(
                    file,
                    own,
                    status,
                    isRotated
                            ? "nothing proves that it is a new rotation of " + log.path
                            : "it can be a rotation of " + log.path + ", but --rotated does not name it",
                    true);
        }
    }

    /** Returns whether a file with few or constant lines can be the generation that it matches. */
    private boolean canBeRepeated(Match match, boolean canBeCopy, boolean isOfLiveFile, @Nullable Interval proof) {
        if (match.generation().isGone) {
            return match.relation() == Relation.CONTAINS && match.generation().hasVanished;
        }
        return canBeCopy && (proof == null || (isOfLiveFile && !isAfterRename(proof)));
    }

    /** Returns whether the log is rotated by rename, which makes no copy of the live file. */
    private boolean isAfterRename(@Nullable Interval interval) {
        Generation renamed =
                interval == null || !interval.isRename() ? null : table.getGeneration(interval.previousId());
        return renamed != null && !renamed.isGone;
    }

    /** A copy is compared again while it is written. */
    private boolean canOutgrow(Generation copy) {
        return copy.file.modifiedNs()
                        >= Objects.requireNonNullElse(observation.lastPollNs(), log.observedNs) - CLOCK_TOLERANCE_NS
                && copy.size != Generation.UNKNOWN_SIZE;
    }

    private static @Nullable String findReadProblem(FileStatus file) throws IOException {
        try (LogFile content = LogFile.open(file)) {
            try (InputStream input = content.openContent(content.findStart().offset())) {
                byte[] head = input.readNBytes(LogFile.SAMPLE_SIZE);
                InputDecoder.checkIsText(head, head.length);
                return null;
            }
        } catch (AccessDeniedException e) {
            return Generation.PERMISSION_PROBLEM;
        } catch (InvalidContentException e) {
            return e.getMessage();
        }
    }

    private void decide(FileStatus file, @Nullable Generation own, Status status, String problem, boolean isUnproven)
            throws IOException {
        Generation generation = own == null ? matcher.addGeneration(file, status) : own;
        generation.intervalEndNs = own == null ? rotatedFiles.getNewIntervalEndNs() : own.intervalEndNs;
        if (status == Status.HELD && generation.fingerprint.isEmpty() && findReadProblem(file) == null) {
            table.remove(generation.id); // An empty archive has no line to decide about.
            return;
        } else if (own != null && own.status == status && (status != Status.HELD || problem.equals(own.problem))) {
            return;
        } else if (status == Status.EXCLUDED && (log.rotatedGlobs != null || isNewPathOfPattern)) {
            notices.add(
                    file.path()
                            + " is left out, as it is older than the followed log. If it has not been counted, ship it without --follow");
        }
        members.setStatus(
                generation,
                status,
                problem,
                !isUnproven
                        ? 0
                        : generation.unprovenSinceNs != 0 ? generation.unprovenSinceNs : FileStatus.readClockNs());
    }
}
