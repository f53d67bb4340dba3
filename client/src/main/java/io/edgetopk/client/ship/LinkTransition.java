package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileCursor.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Ships the logs that a directory link has left, in their order, and collects their cursors for the next target, whose
 * files can have been moved or copied from them. Not thread-safe.
 */
final class LinkTransition {
    private final Shipper shipper;
    private final SenderFactory factory;
    private final StateDirectory states;
    private final Set<Path> claimedPaths;

    /** Null until a previous target was found. */
    private @Nullable List<FileCursor> cursors;
    /** The options with which a previous target was shipped. */
    private @Nullable String format;

    LinkTransition(Shipper shipper, SenderFactory factory, StateDirectory states, Set<Path> claimedPaths) {
        this.shipper = shipper;
        this.factory = factory;
        this.states = states;
        this.claimedPaths = claimedPaths;
    }

    /** Ships the targets before {@code path}. {@code isPreviousPathClaimed} is true if the caller has followed the first. */
    void finishPreviousTargets(LinkTargets targets, Path path, boolean isPreviousPathClaimed) throws IOException {
        Path previousPath = targets.getFollowedPath();
        if (previousPath == null || previousPath.equals(path)) {
            return;
        }
        targets.addPendingPath(path);
        StateFile.Content content = states.getFollowState(previousPath).load();
        if (claimedPaths.add(previousPath) || isPreviousPathClaimed) {
            if (content != null) {
                finishTarget(previousPath, List.of());
            } else if (Files.exists(previousPath.resolveSibling("."))) { // The site was unavailable, or has a new log.
                finishTarget(previousPath, new FollowStart(factory, previousPath).loadCursors());
            }
            claimedPaths.remove(previousPath);
        } else if (content != null && content.confirmed() != null) { // The thread of another link follows it.
            cursors = convertForOtherTarget(content.confirmed().cursors());
            format = content.confirmed().format();
        }
        List<Path> pendingPaths = targets.listPendingPaths();
        finishTargets(pendingPaths.subList(0, pendingPaths.indexOf(path)));
    }

    /** Ships {@code pendingPaths}, the targets that the link has had before it returned to the log of {@code follower}. */
    void finishPendingTargets(LinkTargets targets, List<Path> pendingPaths, FileFollower follower, BatchSender sender)
            throws IOException {
        cursors = convertForOtherTarget(follower.listCursors());
        format = sender.getFormat();
        finishTargets(pendingPaths);
        targets.removePendingPaths(pendingPaths);
    }

    /** Returns the cursors with which a target without a state starts, or null if it is the link's first. */
    @Nullable
    List<FileCursor> getCursors() {
        return cursors;
    }

    void configureFollower(FileFollower follower, BatchSender sender) {
        follower.setOtherCursors(cursors == null ? List.of() : cursors);
        sender.inheritFormat(format);
    }

    private void finishTargets(List<Path> paths) throws IOException {
        for (Path path : paths) {
            if (claimedPaths.add(path)) {
                finishTarget(path, cursors == null ? List.of() : cursors);
                claimedPaths.remove(path);
            }
        }
    }

    private void finishTarget(Path path, List<FileCursor> initialCursors) throws IOException {
        factory.settings().reportNotice("the directory's link has moved away from " + path);
        boolean exists = Files.exists(path.resolveSibling("."));
        shipper.runFollower(states, path, initialCursors, (follower, sender) -> {
            configureFollower(follower, sender);
            if (exists) {
                follower.readToEnd();
            }
            shipper.forgetSender(sender);
            addCursors(exists ? convertForOtherTarget(follower.listCursors()) : follower.listCursors());
            format = sender.getFormat();
        });
    }

    /** Keeps the cursors of the earlier targets for the generations that {@code newCursors} lack. */
    private void addCursors(List<FileCursor> newCursors) {
        var merged = new ArrayList<>(convertForOtherTarget(cursors == null ? List.of() : cursors));
        merged.removeIf(earlier -> newCursors.stream()
                .anyMatch(cursor ->
                        cursor.position().head().startsWith(earlier.position().head())));
        merged.addAll(newCursors);
        cursors = merged;
    }

    private static List<FileCursor> convertForOtherTarget(List<FileCursor> cursors) {
        return cursors.stream()
                .filter(cursor -> cursor.position().hasContent())
                .map(cursor -> cursor.kind() == Kind.LIVE ? cursor.withKind(Kind.MISSING) : cursor)
                .toList();
    }
}
