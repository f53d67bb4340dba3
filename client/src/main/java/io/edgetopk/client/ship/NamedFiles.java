package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileMatcher.Match;
import io.edgetopk.client.ship.FileMatcher.Relation;
import io.edgetopk.client.ship.Generation.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the generation of a file that a command names. Where a follower would hold the file, this refuses it. */
final class NamedFiles {
    private NamedFiles() {}

    /**
     * Returns the active generation to ship from {@code file}, or null if it has nothing of its own. Call it in a transaction.
     *
     * @param again whether the file counts whatever is known of it
     */
    static @Nullable Generation findGeneration(FileTable table, FileStatus file, boolean again, ShipSettings settings)
            throws IOException {
        var matcher = new FileMatcher(table, settings.format(), new Directories(), true);
        Generation own = matcher.findByInode(file);
        Generation generation = own;
        if (own == null
                || own.status == Status.COPY
                || (own.status != Status.HELD && own.status != Status.IGNORED && !isInUse(own))) {
            for (Match match : matcher.listMatches(file, other -> other.status != Status.COPY && isInUse(other))) {
                Generation other = match.generation();
                boolean isSameLog = RotationNames.isSameLog(file.path(), other.file.path());
                boolean isCopy = !other.isGone
                        && match.relation() != Relation.DIVERGES
                        && ((match.isDistinctive() && RotationNames.areGenerations(file.path(), other.file.path()))
                                || isArchivePair(file, other.file));
                boolean isSuccessor = other.isGone
                        && (match.isDistinctive()
                                ? isSameLog || !hasArchive(other.file)
                                : isSameLog && canBeRotation(file, other.file));
                // copytruncate has left a copy without the last lines that were shipped.
                boolean isShortCopy = match.relation() == Relation.PREFIX
                        && match.hasRecords()
                        && match.size() <= ReadPosition.FINGERPRINT_LENGTH
                        && isSameLog
                        && other.file.inode() == FileStatus.NO_INODE
                        && !other.file.path().equals(file.path());
                if (match.relation() == Relation.CONTAINS && (isCopy || isSuccessor)) {
                    if (!other.file.path().equals(file.path())) {
                        settings.reportNotice(
                                file.path() + " begins with the lines that were shipped as " + other.file.path());
                    }
                    if (other.isGone || (match.size() > other.size && !table.isLive(other))) {
                        matcher.continueGeneration(match, own);
                    }
                    generation = other;
                    break;
                } else if (isCopy && !again) {
                    settings.reportNotice(file.path() + " is left out, as it is a partial copy of " + other.file.path()
                            + " (--again counts it)");
                    return null;
                } else if ((match.isCopy() || match.isTimed() || isShortCopy) && !again) {
                    throw new IOException(
                            match.describe() + ", so its lines can have been counted; --again counts all of it");
                }
            }
        }
        generation = generation == null ? matcher.addGeneration(file, Status.ACTIVE) : generation;
        if (generation.status == Status.HELD && !again) {
            throw new IncompleteLogException(List.of(String.valueOf(generation.describeProblem(null))));
        } else if (generation.status == Status.IGNORED && !again) {
            settings.reportNotice(file.path() + " is left out, as it was ignored (--again counts it)");
            return null;
        } else if (generation.status != Status.ACTIVE || generation.problem != null) {
            generation.status = Status.ACTIVE;
            generation.problem = null;
            table.put(generation);
        }
        return generation;
    }

    /** Returns whether lines of {@code generation} have been sent, or a follower is responsible for them. */
    private static boolean isInUse(Generation generation) {
        return generation.status != Status.EXCLUDED
                && (!generation.logIds.isEmpty()
                        || !generation.legacyPositions.isEmpty()
                        || generation.progress.values().stream()
                                .anyMatch(progress -> progress.sentOffset > 0 && progress.format != null));
    }

    /** Numbered files of a spool directory can repeat a few lines, and are no rotations of each other. */
    private static boolean canBeRotation(FileStatus file, FileStatus original) {
        String originalName = RotationNames.removeCompression(RotationNames.getName(original.path()));
        Path livePath = Directories.resolveName(file.path(), RotationNames.findLiveName(file.path()));
        return file.hasTimeOf(original)
                || originalName.equals(RotationNames.removeCompression(RotationNames.getName(file.path())))
                || RotationNames.listLogNames(RotationNames.getName(file.path()))
                        .contains(originalName)
                || (RotationNames.parseIndex(file.path()) > 0
                        && RotationNames.areGenerations(file.path(), original.path())
                        && Files.exists(livePath));
    }

    private static boolean hasArchive(FileStatus file) throws IOException {
        return new Directories()
                .listFiles(file.getDirectory()).stream()
                        .anyMatch(other -> !other.path().equals(file.path()) && isArchivePair(file, other));
    }

    private static boolean isArchivePair(FileStatus first, FileStatus second) {
        return RotationNames.differOnlyInCompression(first.path(), second.path());
    }
}
