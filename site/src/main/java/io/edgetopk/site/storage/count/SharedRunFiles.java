package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.run.Run;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The files that a {@link SpillGroup} has written for several runs. A run is dropped only when no recovery can open it, so
 * such a file is deleted with the last of its runs.
 */
public final class SharedRunFiles {
    public static final String PREFIX = "shared-";

    private Set<String> usedNames = Set.of();

    /** {@code position} is that of the spill's snapshot. */
    static String formatName(long position, int groupIndex) {
        return formatPrefix(position) + StoreDirectory.formatNumber(groupIndex);
    }

    /** Deletes what a failed attempt has written, because the next one may form other groups. */
    static void deleteFilesOfSpill(StoreDirectory directory, long position) throws IOException {
        for (String name : directory.listFiles(formatPrefix(position))) {
            directory.getDisk().deleteFile(name);
        }
    }

    /** Deletes the files that a run had at the previous call, and that none of {@code runs} has. */
    void deleteUnusedFiles(StoreDirectory directory, List<Run> runs) {
        Set<String> names = new TreeSet<>();
        runs.stream()
                .map(Run::getDataName)
                .filter(name -> name.startsWith(PREFIX))
                .forEach(names::add);
        directory.deleteInBackground(
                usedNames.stream().filter(name -> !names.contains(name)).toList());
        usedNames = names;
    }

    private static String formatPrefix(long position) {
        return PREFIX + StoreDirectory.formatNumber(position) + "-";
    }
}
