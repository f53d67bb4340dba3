package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/**
 * An immutable list of entries in ascending order of handle, stored by column. The coordinator scans every entry of
 * every site in each tick, and with one object an entry that scan waits for memory.
 */
final class EntryList extends AbstractList<Entry> implements RandomAccess {
    private static final int ANCHOR_FIELDS = 3;
    private static final int RULE_FIELDS = 2;

    private final int[] handles;
    private final Key[] keys;

    /** For each entry: predecessor, then guard and slack. */
    private final int[] rules;

    /** For each entry: watermark, count and slope. */
    private final long[] anchors;

    private EntryList(int[] handles, Key[] keys, int[] rules, long[] anchors) {
        this.handles = handles;
        this.keys = keys;
        this.rules = rules;
        this.anchors = anchors;
    }

    static EntryList copyOf(List<Entry> entries) {
        if (entries instanceof EntryList list) {
            return list;
        }
        int size = entries.size();
        EntryList list = new EntryList(
                new int[size], new Key[size], new int[RULE_FIELDS * size], new long[ANCHOR_FIELDS * size]);
        for (int index = 0; index < size; index++) {
            Entry entry = entries.get(index);
            list.handles[index] = entry.handle();
            list.keys[index] = entry.key();
            list.rules[RULE_FIELDS * index] = entry.rule().predecessor();
            list.rules[RULE_FIELDS * index + 1] =
                    entry.rule().guard() << Width.BITS | entry.rule().slack();
            list.setAnchor(index, entry);
        }
        return list;
    }

    @Override
    public int size() {
        return handles.length;
    }

    @Override
    public Entry get(int index) {
        int widths = rules[RULE_FIELDS * index + 1];
        Rule rule = new Rule(widths >> Width.BITS, rules[RULE_FIELDS * index], widths & ((1 << Width.BITS) - 1));
        int offset = ANCHOR_FIELDS * index;
        return new Entry(handles[index], keys[index], anchors[offset], anchors[offset + 1], anchors[offset + 2], rule);
    }

    /** Returns the index of the entry with {@code handle}, or -1. */
    int findIndex(int handle) {
        return handle == Rule.NO_PREDECESSOR ? -1 : Math.max(-1, Arrays.binarySearch(handles, handle));
    }

    /** Returns a copy with new anchors at {@code watermark}, which shares the other columns. */
    EntryList withAnchors(long watermark, List<CertificateDiff.ExactCount> exactCounts) {
        if (exactCounts.isEmpty()) {
            return this;
        }
        EntryList copy = new EntryList(handles, keys, rules, anchors.clone());
        for (CertificateDiff.ExactCount exact : exactCounts) {
            copy.setAnchor(exact.index(), get(exact.index()).withAnchor(watermark, exact.count()));
        }
        return copy;
    }

    private void setAnchor(int index, Entry entry) {
        anchors[ANCHOR_FIELDS * index] = entry.anchorWatermark();
        anchors[ANCHOR_FIELDS * index + 1] = entry.anchorCount();
        anchors[ANCHOR_FIELDS * index + 2] = entry.slope();
    }
}
