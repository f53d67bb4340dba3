package io.edgetopk.client.ship;

import io.edgetopk.client.api.StreamPositions;
import io.edgetopk.records.LogFormat;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/**
 * The last acknowledgements of one partition by one log of a site. If that log is lost, and the cluster keeps its counts up to a watermark, they
 * give the offset that the partition had then. They are the metadata of the group's committed offset, so they follow the partition to any shipper.
 *
 * <p>Format: {@code LOG_ID FORMAT_HASH FLOOR}, then a {@code WATERMARK OFFSET} for each acknowledgement, oldest first.
 */
final class KafkaCheckpoints {
    /** 12 s of a busy partition, against the 2 s by which a report can lag. The text stays below a broker's default limit of 4 KiB. */
    static final int MAX_COUNT = 60;

    private static final Pattern TEXT =
            Pattern.compile("[0-9a-f]+ -?[0-9]{1,10} [0-9]{1,18}( [0-9]{1,18} [0-9]{1,18}){1," + MAX_COUNT + "}");

    /** The log had the partition up to {@code offset} from {@code watermark} on. */
    private record Checkpoint(long watermark, long offset) {}

    private final String logId;

    /** The offset at which the log started. */
    private final long floor;

    /** Never empty. */
    private final Deque<Checkpoint> checkpoints = new ArrayDeque<>();

    /** Of the options with which records were last counted, or 0. */
    private int formatHash;

    KafkaCheckpoints(String logId, long floor) {
        this.logId = logId;
        this.floor = floor;
        addCheckpoint(0, floor);
    }

    /** Returns nothing for other metadata, as after an operator's reset of the group's offsets. */
    static Optional<KafkaCheckpoints> parse(String text) {
        if (!TEXT.matcher(text).matches()) {
            return Optional.empty();
        }
        String[] words = text.split(" ", -1);
        var result = new KafkaCheckpoints(words[0], Long.parseLong(words[2]));
        result.formatHash = (int) Long.parseLong(words[1]);
        result.checkpoints.clear();
        for (int index = 3; index < words.length; index += 2) {
            result.checkpoints.add(new Checkpoint(Long.parseLong(words[index]), Long.parseLong(words[index + 1])));
        }
        return Optional.of(result);
    }

    /**
     * Returns the checkpoints of the log that {@code site} has now, in which the partition is at {@code position}.
     *
     * @param endOffset returns the partition's end in Kafka. It is called only after a lost log.
     * @param noticeListener is told if records of a lost log are not sent again, or can count twice
     */
    KafkaCheckpoints continueAt(
            StreamPositions site,
            StreamPositions.Position position,
            LongSupplier endOffset,
            Consumer<String> noticeListener) {
        KafkaCheckpoints next = this;
        if (!site.logId().equals(logId)) {
            long keptWatermark = site.keptLogs().getOrDefault(logId, 0L);
            if (keptWatermark > checkpoints.getLast().watermark() && endOffset.getAsLong() > getResumeOffset()) {
                noticeListener.accept("no acknowledgement of the site's earlier log is known from offset "
                        + getResumeOffset()
                        + " on. Those records are sent, and count twice if it had reported them");
            }
            next = new KafkaCheckpoints(site.logId(), findKeptOffset(keptWatermark, noticeListener));
            next.formatHash = formatHash;
        }
        next.checkpoints.removeIf(checkpoint -> checkpoint.offset() >= position.offset());
        next.addCheckpoint(position.watermark(), position.offset() > 0 ? position.offset() : next.floor);
        return next;
    }

    /** Returns the offset of the first record that the log lacks. */
    long getResumeOffset() {
        return checkpoints.getLast().offset();
    }

    void addCheckpoint(long watermark, long offset) {
        if (checkpoints.size() == MAX_COUNT) {
            checkpoints.removeFirst();
        }
        checkpoints.add(new Checkpoint(watermark, offset));
    }

    boolean hasFormat(LogFormat format) {
        return formatHash == format.toQuery().hashCode();
    }

    void setFormat(LogFormat format) {
        formatHash = format.toQuery().hashCode();
    }

    String formatText() {
        var text = new StringBuilder(logId)
                .append(' ')
                .append(formatHash)
                .append(' ')
                .append(floor);
        checkpoints.forEach(checkpoint ->
                text.append(' ').append(checkpoint.watermark()).append(' ').append(checkpoint.offset()));
        return text.toString();
    }

    /** If the checkpoints do not reach back to {@code keptWatermark}, it prefers a gap to a second count. */
    private long findKeptOffset(long keptWatermark, Consumer<String> noticeListener) {
        if (keptWatermark > 0
                && checkpoints.getFirst().offset() > floor
                && checkpoints.getFirst().watermark() > keptWatermark) {
            noticeListener.accept("the site's earlier log counts up to watermark " + keptWatermark
                    + ", which is before the oldest checkpoint. Records between the two are not sent again");
            return checkpoints.getFirst().offset();
        }
        return checkpoints.stream()
                .filter(checkpoint -> keptWatermark > 0 && checkpoint.watermark() <= keptWatermark)
                .mapToLong(Checkpoint::offset)
                .reduce(floor, Math::max);
    }
}
