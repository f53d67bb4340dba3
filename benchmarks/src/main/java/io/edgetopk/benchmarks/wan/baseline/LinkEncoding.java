package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.KeyTable;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.DiffCodec;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.link.KeyNames;
import io.edgetopk.protocol.link.Lane;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Codes the key names and counts of one site in the product's wire format, together for all rankings that use this
 * instance. Unlike the product, it never forgets a name, and compresses all new names of a tick as one list.
 */
final class LinkEncoding {
    private final KeyTable keys;
    private final KeyNames names = new KeyNames(UnaryOperator.identity());
    private final BitSet knownKeys = new BitSet();
    private final List<Key> newKeys = new ArrayList<>();
    private final List<Supplier<DiffCodec.Step>> reporters = new ArrayList<>();
    private int knownKeyCount;

    LinkEncoding(KeyTable keys) {
        this.keys = keys;
    }

    /** {@code reporter} is called at the end of each tick. */
    void addReporter(Supplier<DiffCodec.Step> reporter) {
        reporters.add(reporter);
    }

    /** Sends the name of {@code key} in this tick. Returns false, and sends nothing, if it has crossed the link before. */
    boolean addName(int key) {
        if (knownKeys.get(key)) {
            return false;
        }
        knownKeys.set(key);
        knownKeyCount++;
        return newKeys.add(keys.getKey(key));
    }

    /** Sends the name of {@code key}, or writes its index to {@code message} if it has one. */
    void writeKey(BitWriter message, int key) {
        if (!addName(key)) {
            message.writeBits(0, Integer.SIZE - Integer.numberOfLeadingZeros(knownKeyCount));
        }
    }

    /** Returns the bytes of this tick's names and counts. */
    int finishTick(long nowEpochMs) {
        int nameBytes = names.encodeKeys(newKeys, Lane.BULK, true, nowEpochMs).length;
        newKeys.clear();
        // A ranking in which nothing expires predicts the counts of those after it.
        List<DiffCodec.Step> reports = reporters.stream()
                .map(Supplier::get)
                .sorted(Comparator.comparing(report -> report.draft().expiredShare() > 0))
                .toList();
        return nameBytes + DiffCodec.encode(reports).bytes().length;
    }
}
