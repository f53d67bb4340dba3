package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.codec.RangeCoder;
import io.edgetopk.protocol.codec.WireAccounting;
import io.edgetopk.protocol.codec.WireAccounting.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The encoding of a report's diffs, each relative to the certificate that it extends. A report has:
 *
 * <ol>
 *   <li>for each diff, its {@link DiffLayout}: everything but the due counts;
 *   <li>bits of the new certificates' digests: the padding, and one more byte if there are counts. A digest covers its
 *       whole stream, so a divergence fails this check in every later report too;
 *   <li>the due counts of all diffs in one arithmetic code. They need no index.
 * </ol>
 */
public final class DiffCodec {
    /**
     * One report of one ranking.
     *
     * @param base the previous certificate, after it has adopted the plans
     * @param draft the same, advanced to the diff's cut
     */
    public record Step(Certificate base, Certificate draft, CertificateDiff diff, Certificate certificate) {
        public CertificateUpdate toUpdate() {
            return diff.createUpdate(draft, certificate);
        }
    }

    private DiffCodec() {}

    /** Encodes {@code steps}. Those of the same events should be adjacent. */
    public static Payload encode(List<Step> steps) {
        return encode(steps, index -> WireAccounting.NO_LISTENER);
    }

    /** {@code accounts} gives the listener to tell of the next bits of the step at an index. */
    public static Payload encode(List<Step> steps, IntFunction<WireAccounting.Listener> accounts) {
        BitWriter writer = new BitWriter();
        List<Key> keys = new ArrayList<>();
        List<DiffLayout> layouts = new ArrayList<>();
        CoverageCodec.NewEvents previous = null;
        for (Step step : steps) {
            layouts.add(DiffLayout.write(writer, step, previous, keys, accounts.apply(layouts.size())));
            previous = layouts.get(layouts.size() - 1).getNewEvents();
        }
        int digest = 0;
        for (Step step : steps) {
            digest = addToDigest(digest, step.certificate());
        }
        writer.writeBits(digest, getMinCheckWidth(layouts) + writer.getPaddingWidth());
        RangeCoder.Encoder encoder = new RangeCoder.Encoder();
        long[] accountedBits = {0};
        new DueCountCoder().codeReport(encoder, layouts, index -> {
            DiffLayout layout = layouts.get(index);
            long bitCount = Math.round(encoder.getBitCount());
            Cause cause = layout.draft.expiredShare() > 0 ? Cause.EXPIRY : Cause.EXACT_COUNT;
            accounts.apply(index).addBits(cause, bitCount - accountedBits[0], layout.counts.getDueCount());
            accountedBits[0] = bitCount;
        });
        writer.writeTrailingBytes(encoder.finish());
        return new Payload(writer.toByteArray(), keys);
    }

    /** Like {@link DiffDecoder#decode}, for {@code bases} that have adopted their plans. The results are immutable. */
    public static List<CertificateUpdate> decode(List<Certificate> bases, Payload payload) {
        return new DiffDecoder(RowPool.NONE)
                .decode(
                        bases.stream()
                                .map(base -> new DiffDecoder.Base(base, List.of()))
                                .toList(),
                        payload);
    }

    /** Returns the order of the exponential Golomb code for values near {@code typicalValue}. */
    static int getOrder(long typicalValue) {
        return Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(typicalValue));
    }

    static int addToDigest(int digest, Certificate certificate) {
        return 31 * digest + CertificateCodec.computeDigest(certificate);
    }

    static int getMinCheckWidth(List<DiffLayout> layouts) {
        for (DiffLayout layout : layouts) {
            if (layout.hasCounts()) {
                return Byte.SIZE;
            }
        }
        return 0;
    }
}
