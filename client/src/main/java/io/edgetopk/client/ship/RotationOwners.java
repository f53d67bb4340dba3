package io.edgetopk.client.ship;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells by its name whether a rotated file is of one followed log or of another. One glob serves all followed logs, and one
 * {@code olddir} also has the rotations of logs that are not followed.
 */
final class RotationOwners {
    enum Owner {
        /** The name is the live file's, with an index or a date. */
        THIS_LOG,
        /** It is such a name of another file beside the live file, or of another followed path there. */
        NEIGHBOR,
        /** It is such a name of no known file. */
        UNKNOWN_LOG,
        /** It has no index and no date. */
        NONE
    }

    private final Directories listings;
    private final Set<String> ownNames = new HashSet<>();
    private final Set<String> neighborNames = new HashSet<>();

    RotationOwners(FileTable table, FollowedLog log, Collection<Path> livePaths, Directories listings)
            throws IOException {
        this.listings = listings;
        for (Path path : livePaths) {
            ownNames.add(RotationNames.getName(path));
            if (!path.endsWith(log.path.getFileName())) { // A link can lead to a dated file.
                listLogNames(path).forEach(this::addOwnName);
            }
        }
        Set<Path> directories = livePaths.stream().map(Path::getParent).collect(Collectors.toSet());
        for (Path directory : directories) {
            listings.listFiles(directory).stream()
                    .filter(file -> listLogNames(file.path()).isEmpty()) // A dated file can be a rotation with parts.
                    .forEach(file -> neighborNames.add(RotationNames.getName(file.path())));
        }
        table.getLogs().stream()
                .map(other -> other.realPath)
                .filter(path -> path != null && directories.contains(path.getParent()))
                .forEach(path -> neighborNames.add(RotationNames.getName(path)));
    }

    /** The longest name decides, as {@code access-443-20270110.log} can be of {@code access-443.log} or {@code access.log}. */
    Owner findOwner(Path path) {
        List<String> names = listLogNames(path);
        for (String name : names) {
            if (ownNames.contains(name)) {
                return Owner.THIS_LOG;
            } else if (neighborNames.contains(name) && Collections.disjoint(listings.listLogNames(name), ownNames)) {
                return Owner.NEIGHBOR;
            }
        }
        return names.isEmpty() ? Owner.NONE : Owner.UNKNOWN_LOG;
    }

    /** A name can have several numbers, as the part {@code app-20270110.log.2} of a dated file has. */
    private void addOwnName(String name) {
        if (ownNames.add(name)) {
            listings.listLogNames(name).forEach(this::addOwnName);
        }
    }

    private List<String> listLogNames(Path path) {
        return listings.listLogNames(RotationNames.getName(path));
    }
}
