package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a plan that changes only the levels of watched entries. A change is the distance from the last one among the watched
 * entries, and the new level as its index in a list of the levels, to whose front each one moves when it is used.
 *
 * <p>The code can be read with any certificate. With other rules than the encoder assumed, it changes other levels, and both ends
 * still derive the same certificate.
 */
final class LevelChangeCodec {
    private static final int COUNT_ORDER = 3;
    private static final int LEVEL_ORDER = 1;

    /** The most frequent levels first. */
    private static final int[] INITIAL_LEVELS = {
        0, 10, 9, 8, 7, 3, 4, 2, 15, 5, 6, 16, 14, 11, 17, 18, 19, 20, 21, 22, 1, 13, 12, 23, 24
    };

    private LevelChangeCodec() {}

    /** Writes those of {@code assignments} that are such changes to {@code base}, and returns the others. */
    static List<Plan.Assignment> writeChanges(BitWriter writer, List<Plan.Assignment> assignments, Certificate base) {
        List<Plan.Assignment> others = new ArrayList<>();
        IntArrayList positions = new IntArrayList();
        IntArrayList newLevels = new IntArrayList();
        Entry entry = base.createEntryView();
        int entryCount = base.entries().size();
        int index = 0;
        int position = 0;
        for (Plan.Assignment assignment : assignments) {
            for (; index < entryCount && entry.moveTo(index).handle() < assignment.reference(); index++) {
                position += entry.isWatched() ? 1 : 0;
            }
            Rule rule = assignment.rule();
            if (index < entryCount
                    && entry.handle() == assignment.reference()
                    && entry.isWatched()
                    && rule.guard() != SlackLevel.LOCAL
                    && rule.predecessor() == entry.predecessor()
                    && rule.slack() == entry.slack()) {
                positions.add(position);
                newLevels.add(rule.guard());
            } else {
                others.add(assignment);
            }
        }
        writer.writeUnsigned(positions.size(), COUNT_ORDER);
        if (!positions.isEmpty()) {
            int gapOrder = DiffCodec.getOrder(2L * positions.getInt(positions.size() - 1) / (5L * positions.size()));
            writer.writeUnsigned(gapOrder);
            int[] levels = INITIAL_LEVELS.clone();
            for (int change = 0; change < positions.size(); change++) {
                writer.writeUnsigned(
                        positions.getInt(change) - (change == 0 ? 0L : positions.getInt(change - 1) + 1L), gapOrder);
                int levelIndex = 0;
                while (levels[levelIndex] != newLevels.getInt(change)) {
                    levelIndex++;
                }
                writer.writeUnsigned(levelIndex, LEVEL_ORDER);
                moveToFront(levels, levelIndex);
            }
        }
        return others;
    }

    /** Returns a mutable list of the changes to {@code base}, in ascending order of handle. One beyond its watched entries is ignored. */
    static List<Plan.Assignment> readChanges(BitReader reader, Certificate base) {
        List<Plan.Assignment> assignments = new ArrayList<>();
        long changeCount = reader.readUnsigned(COUNT_ORDER);
        if (changeCount == 0) {
            return assignments;
        }
        int gapOrder = reader.readInt("gap order", 0, Integer.SIZE);
        int[] levels = INITIAL_LEVELS.clone();
        Entry entry = base.createEntryView();
        int entryCount = base.entries().size();
        int index = -1;
        for (; changeCount > 0; changeCount--) {
            for (long skipped = reader.readUnsigned(gapOrder); skipped >= 0 && index < entryCount; ) {
                skipped -= ++index < entryCount && entry.moveTo(index).isWatched() ? 1 : 0;
            }
            moveToFront(
                    levels, (int) checkRange("level index", reader.readUnsigned(LEVEL_ORDER), 0, levels.length - 1));
            if (index < entryCount) {
                assignments.add(
                        new Plan.Assignment(entry.handle(), new Rule(levels[0], entry.predecessor(), entry.slack())));
            }
        }
        return assignments;
    }

    private static void moveToFront(int[] levels, int index) {
        int level = levels[index];
        System.arraycopy(levels, 0, levels, 1, index);
        levels[0] = level;
    }
}
