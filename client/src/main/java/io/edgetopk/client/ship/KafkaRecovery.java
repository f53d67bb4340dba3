package io.edgetopk.client.ship;

import io.edgetopk.client.ship.KafkaCluster.Range;
import io.edgetopk.client.ship.KafkaCommits.Commit;
import io.edgetopk.client.ship.KafkaCommits.Kind;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;

/** Continues a partition whose position Kafka no longer has, because of retention, a truncation, or a new topic without an id. */
record KafkaRecovery(KafkaTopic topic, KafkaCommits commits, ShipSettings settings) {
    /**
     * Returns where the consumer must continue, or nothing if the partition must be opened again. The partition must have no added records.
     *
     * @param range was read after {@code failure}
     */
    Optional<OffsetAndMetadata> recoverPosition(
            KafkaPartition partition, Range range, OffsetOutOfRangeException failure) {
        long offset = partition.getReadOffset();
        OffsetAndMetadata divergence = failure instanceof LogTruncationException truncation
                ? truncation.divergentOffsets().get(partition.id)
                : null;
        if (isRecreated(partition, range)) {
            settings.reportNotice(
                    partition.id + ": the topic was deleted and created again, and the new one is counted");
            partition.advanceTo(KafkaPosition.RESTART);
            partition.rewindTo(0);
            return Optional.of(new OffsetAndMetadata(0));
        } else if (divergence != null) {
            String notice = "Kafka has lost the offsets " + divergence.offset() + " to " + (offset - 1)
                    + " after they were read. The records that replace them count too";
            // A broker gives its first offset for a divergence that retention has deleted.
            if (divergence.offset() == 0 || divergence.offset() > range.startOffset()) {
                settings.reportNotice(partition.id + ": " + notice);
            } else if (!recordGap(partition, notice + ", but retention may have deleted some")) {
                return Optional.empty();
            }
            partition.rewindTo(divergence.offset());
            return Optional.of(divergence);
        } else if (offset < range.startOffset()) {
            long unreadOffset = Math.max(offset, partition.checkpoints.getRejectedOffset());
            String notice = "Kafka has deleted the offsets " + unreadOffset + " to " + (range.startOffset() - 1)
                    + " before they were shipped";
            if (unreadOffset < range.startOffset() && !recordGap(partition, notice)) {
                return Optional.empty();
            }
            partition.setReadOffset(Optional.empty(), range.startOffset());
        } else if (offset > range.endOffset() || !(failure instanceof LogTruncationException)) {
            String notice = "Kafka has lost records before offset " + offset
                    + ", and no leader epoch shows which. Some records that replace them may not count";
            if (!recordGap(partition, notice)) {
                return Optional.empty();
            }
            partition.rewindTo(Math.min(offset, range.endOffset()));
        } // Otherwise the broker keeps no epochs, as with an old message format.
        return Optional.of(new OffsetAndMetadata(partition.getReadOffset()));
    }

    /** Flags the answers. The stream must pass the gap only after this has returned true, or a crash could lose the flag. */
    boolean recordGap(KafkaPartition partition, String notice) {
        partition.checkpoints.markGap();
        if (!commits.writeAndWait(Map.of(partition.id, new Commit(Kind.SHIPPED, partition.checkpoints)))) {
            return false;
        }
        settings.reportNotice(partition.id + ": " + notice + ". " + KafkaCommits.GAP_REMEDY);
        return true;
    }

    /** Only a new leader truncates a partition, so an end before the position belongs to another topic. Its id would show that earlier. */
    private boolean isRecreated(KafkaPartition partition, Range range) {
        KafkaPosition position = partition.getReadPosition();
        return partition.streamId.equals(topic.getStreamIdWithoutTopicId(partition.id))
                && range.leaderEpoch().isPresent()
                && KafkaPosition.RESTART.isAfter(position)
                && position.moveTo(Optional.of(0), position.getOffset()).isAfter(range.getEndPosition());
    }
}
