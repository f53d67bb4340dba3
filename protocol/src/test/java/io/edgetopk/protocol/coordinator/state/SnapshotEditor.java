package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.io.ByteArrayOutputStream;

/** Creates snapshots of states that a test could not reach in its time. */
public final class SnapshotEditor {
    private SnapshotEditor() {}

    /** Returns {@code snapshot} with another certificate of one site in the built-in ranking. */
    public static byte[] replaceCertificate(byte[] snapshot, String siteId, Certificate certificate) {
        ReplicatedState state = SnapshotCodec.decode(snapshot);
        RankingState ranking = state.rankings.get(RankingCatalog.BUILT_IN_ID);
        ranking.setCertificate(ranking.getSite(siteId), certificate);
        ByteArrayOutputStream edited = new ByteArrayOutputStream();
        SnapshotCodec.startEncoding(state).forEach(edited::writeBytes);
        return edited.toByteArray();
    }

    /** Returns the sequence number of that certificate. */
    public static long readSequence(byte[] snapshot, String siteId) {
        return SnapshotCodec.decode(snapshot)
                .rankings
                .get(RankingCatalog.BUILT_IN_ID)
                .getSite(siteId)
                .getSequence();
    }
}
