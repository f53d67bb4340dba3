package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.codec.RangeCoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Decodes reports in the format of {@link DiffCodec}, one after another. It reuses its arrays, and takes the rows of the
 * new certificates from a pool, so it allocates nothing for an entry whose key stays. Not thread-safe.
 */
public final class DiffDecoder {
    /**
     * What one diff of a report extends.
     *
     * @param adoptedPlans the plans that the site adopted before it
     */
    public record Base(Certificate certificate, List<Payload> adoptedPlans) {}

    private final RowPool pool;
    private final List<ExactCounts> countsByDiff = new ArrayList<>();
    private final DueCountCoder dueCounts = new DueCountCoder();

    public DiffDecoder(RowPool pool) {
        this.pool = pool;
    }

    /**
     * Returns the result of each diff of a report. Each has one reference to its entries. The bases never change.
     *
     * @throws MalformedDataException if the report is invalid, or the site has derived another certificate
     */
    public List<CertificateUpdate> decode(List<Base> bases, Payload payload) {
        BitReader reader = new BitReader(payload.bytes());
        Iterator<Key> keys = payload.keys().iterator();
        List<CertificateEditor> editors = new ArrayList<>(bases.size());
        List<DiffLayout> layouts = new ArrayList<>(bases.size());
        CoverageCodec.NewEvents previous = null;
        for (Base base : bases) {
            if (countsByDiff.size() == layouts.size()) {
                countsByDiff.add(new ExactCounts());
            }
            CertificateEditor editor = PlanCodec.startEditing(base.certificate(), base.adoptedPlans(), pool);
            DiffLayout layout = DiffLayout.read(reader, editor, previous, keys, countsByDiff.get(layouts.size()));
            editors.add(editor);
            layouts.add(layout);
            previous = layout.getNewEvents();
        }
        int checkWidth = DiffCodec.getMinCheckWidth(layouts) + reader.getPaddingWidth();
        long checkBits = reader.readBits(checkWidth);
        RangeCoder decoder = new RangeCoder.Decoder(reader.readTrailingBytes());
        CertificateUpdate[] updates = new CertificateUpdate[layouts.size()];
        dueCounts.codeReport(
                decoder, layouts, index -> updates[index] = layouts.get(index).applyTo(editors.get(index)));
        int digest = 0;
        for (CertificateUpdate update : updates) {
            digest = DiffCodec.addToDigest(digest, update.certificate());
        }
        if (checkBits != (digest & ((1 << checkWidth) - 1))) {
            throw new MalformedDataException("the site's certificate has another digest: the stream has diverged");
        } else if (keys.hasNext()) {
            throw new MalformedDataException("the report names more keys than it adds");
        }
        reader.checkEnd();
        return Arrays.asList(updates);
    }
}
