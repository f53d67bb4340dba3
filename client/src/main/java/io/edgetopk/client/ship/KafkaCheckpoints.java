package io.edgetopk.client.ship;

import io.edgetopk.client.api.StreamPositions;
import io.edgetopk.records.LogFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The last acknowledgements of one partition by one log of a site that a report can end at. If that log is lost, and the cluster keeps its counts up to a watermark, they
 * give the position that the partition had then. They are the metadata of the group's committed offset, so they follow the partition to any shipper.
 *
 * <p>Format: {@code LOG_ID FORMAT_HASH FLOOR HAS_GAP IDLE_WATERMARK REJECTED_OFFSET}, then a {@code WATERMARK,POSITION} for each acknowledgement, oldest first, as
 * the differences from the previous one. Numbers have base 36. A semicolon instead of the comma marks {@link Checkpoint#followsUnknown}.
 */
final class KafkaCheckpoints {
    /** One for each of the site's reports of two minutes, which it can send to a dead link. The text stays below a broker's default limit of 4 KiB. */
    static final int MAX_COUNT = 120;

    private static final int RADIX = 36;
    private static final String NUMBER = "-?[0-9a-z]{1,12}";
    private static final Pattern TEXT = Pattern.compile("[0-9a-f-]+ " + NUMBER + " " + NUMBER + " [01] " + NUMBER + " "
            + NUMBER + "( " + NUMBER + "[,;]" + NUMBER + "){1," + MAX_COUNT + "}");

    /** That of release 0.5: {@code LOG_ID FORMAT_HASH FLOOR}, then pairs of {@code WATERMARK OFFSET}, all decimal. */
    private static final Pattern LEGACY_TEXT =
            Pattern.compile("[0-9a-f-]+ -?[0-9]{1,10} [0-9]{1,18}( [0-9]{1,18} [0-9]{1,18}){1,60}");

    /**
     * The log had the partition up to {@code position} from {@code watermark} on.
     *
     * @param followsUnknown whether the log can have acknowledged other batches since the previous checkpoint
     */
    private record Checkpoint(long watermark, KafkaPosition position, boolean followsUnknown) {}

    private final String logId;

    /** The position at which the log started, if that is known. */
    private @Nullable KafkaPosition floor;

    /** Never empty. */
    private final List<Checkpoint> checkpoints = new ArrayList<>();

    /** The log has no batch of the partition after the last checkpoint and up to this watermark. */
    private long idleWatermark;

    /** Of the options with which records were last counted, or 0. */
    private int formatHash;

    /** The site has rejected all lines from the last checkpoint up to this offset. */
    private long rejectedOffset;

    private boolean hasGap;

    /** Creates those of a log that starts at {@code floor}. */
    KafkaCheckpoints(String logId, KafkaPosition floor) {
        this(logId);
        this.floor = floor;
        addCheckpoint(0, floor, false);
    }

    private KafkaCheckpoints(String logId) {
        this.logId = logId;
    }

    /** Creates those of a log of which only the current {@code position} is known. */
    static KafkaCheckpoints fromPosition(String logId, StreamPositions.Position position) {
        var result = new KafkaCheckpoints(logId);
        result.addCheckpoint(position.watermark(), new KafkaPosition(position.offset()), true);
        return result;
    }

    /** Returns nothing for a text that {@link #formatText} has not written. */
    static Optional<KafkaCheckpoints> parse(String text) {
        if (!TEXT.matcher(text).matches()) {
            return Optional.empty();
        }
        String[] words = text.split(" ", -1);
        var result = new KafkaCheckpoints(words[0]);
        result.formatHash = (int) Long.parseLong(words[1], RADIX);
        long floorValue = Long.parseLong(words[2], RADIX);
        result.floor = floorValue < 0 ? null : new KafkaPosition(floorValue);
        result.hasGap = words[3].equals("1");
        long watermark = 0;
        long value = 0;
        for (int index = 6; index < words.length; index++) {
            String[] differences = words[index].split("[,;]", -1);
            watermark += Long.parseLong(differences[0], RADIX);
            value += Long.parseLong(differences[1], RADIX);
            result.addCheckpoint(watermark, new KafkaPosition(value), words[index].contains(";"));
        }
        result.idleWatermark = Long.parseLong(words[4], RADIX);
        result.rejectedOffset = Long.parseLong(words[5], RADIX);
        return Optional.of(result);
    }

    /** Returns nothing for a text that release 0.5 has not written. */
    static Optional<KafkaCheckpoints> parseLegacy(String text) {
        if (!LEGACY_TEXT.matcher(text).matches()) {
            return Optional.empty();
        }
        String[] words = text.split(" ", -1);
        var result = new KafkaCheckpoints(words[0]);
        result.formatHash = (int) Long.parseLong(words[1]);
        result.floor = new KafkaPosition(Long.parseLong(words[2]));
        for (int index = 3; index < words.length; index += 2) {
            result.addCheckpoint(
                    Long.parseLong(words[index]), new KafkaPosition(Long.parseLong(words[index + 1])), false);
        }
        return Optional.of(result);
    }

    /**
     * Returns the checkpoints of the log that {@code site} has now, in which the partition is at {@code position}.
     *
     * @param recordedFloor the position at which that log says that it started
     * @param noticeListener is told if records of a lost log are not sent again, or can count twice
     */
    KafkaCheckpoints continueAt(
            StreamPositions site,
            StreamPositions.Position position,
            Optional<KafkaPosition> recordedFloor,
            KafkaCluster.Range range,
            Consumer<String> noticeListener) {
        KafkaCheckpoints next = this;
        if (!site.logId().equals(logId)) {
            KafkaPosition keptPosition = findKeptPosition(site, range, noticeListener);
            next = new KafkaCheckpoints(site.logId(), recordedFloor.orElse(keptPosition));
            next.formatHash = formatHash;
            next.hasGap = hasGap;
        }
        next.floor = recordedFloor.orElse(next.floor);
        var current = new KafkaPosition(position.offset());
        next.rejectedOffset = current.equals(next.getResumePosition()) ? next.rejectedOffset : 0;
        if (position.offset() > 0) {
            next.checkpoints.removeIf(checkpoint -> checkpoint.position().isAfter(current));
            if (next.checkpoints.isEmpty() || current.isAfter(next.getResumePosition())) {
                next.addCheckpoint(position.watermark(), current, true);
            }
        } else { // A backup from before the first batch.
            KafkaPosition start = next.floor == null ? next.skipToOldest(noticeListener) : next.floor;
            next.checkpoints.clear();
            next.addCheckpoint(0, start, false);
            next.floor = start;
        }
        next.idleWatermark = 0;
        return next;
    }

    /** Returns the position of the first record that the log lacks. */
    KafkaPosition getResumePosition() {
        return getLast().position();
    }

    Optional<KafkaPosition> getFloor() {
        return Optional.ofNullable(floor);
    }

    void addCheckpoint(long watermark, KafkaPosition position, boolean followsUnknown) {
        if (checkpoints.size() == MAX_COUNT) {
            checkpoints.remove(0);
        }
        checkpoints.add(new Checkpoint(watermark, position, followsUnknown));
    }

    /**
     * Adds the checkpoint of a batch. It replaces those after {@code cutWatermark}: no report has covered them, and a later one covers this batch
     * too. So a site without a leader uses up no checkpoints.
     */
    void addBatch(long watermark, KafkaPosition position, long cutWatermark, boolean hasParts) {
        boolean followsUnknown = hasParts;
        while (checkpoints.size() > 1 && getLast().watermark() > cutWatermark) {
            followsUnknown |= checkpoints.remove(checkpoints.size() - 1).followsUnknown();
        }
        addCheckpoint(watermark, position, followsUnknown);
    }

    /** Notes a range without records, such as a transaction's marker. Consecutive ones share a checkpoint. */
    void addEmptyRange(KafkaPosition position) {
        long watermark = getLast().watermark();
        int count = checkpoints.size();
        if (count > 1 && checkpoints.get(count - 2).watermark() == watermark) {
            checkpoints.remove(count - 1);
        }
        addCheckpoint(watermark, position, false);
    }

    /** Notes that the log has reached {@code watermark} while no batch of this partition was unacknowledged. */
    void setIdleWatermark(long watermark) {
        idleWatermark = getResumePosition().isInsideRecord() ? 0 : watermark;
    }

    long getRejectedOffset() {
        return rejectedOffset;
    }

    void setRejectedOffset(long offset) {
        rejectedOffset = offset;
    }

    /** Returns whether some records of the partition will never count. A reset of the group's offsets ends that state. */
    boolean hasGap() {
        return hasGap;
    }

    void markGap() {
        hasGap = true;
    }

    boolean hasFormat(LogFormat format) {
        return formatHash == format.toQuery().hashCode();
    }

    void setFormat(LogFormat format) {
        formatHash = format.toQuery().hashCode();
    }

    String formatText() {
        var text = new StringBuilder(logId);
        for (long number : new long[] {
            formatHash, floor == null ? -1 : floor.value(), hasGap ? 1 : 0, idleWatermark, rejectedOffset
        }) {
            text.append(' ').append(Long.toString(number, RADIX));
        }
        var previous = new Checkpoint(0, KafkaPosition.ZERO, false);
        for (Checkpoint checkpoint : checkpoints) {
            text.append(' ')
                    .append(Long.toString(checkpoint.watermark() - previous.watermark(), RADIX))
                    .append(checkpoint.followsUnknown() ? ';' : ',')
                    .append(Long.toString(
                            checkpoint.position().value() - previous.position().value(), RADIX));
            previous = checkpoint;
        }
        return text.toString();
    }

    private Checkpoint getLast() {
        return checkpoints.get(checkpoints.size() - 1);
    }

    /** Returns the position after the records that the cluster keeps of this log, which the site has lost. */
    private KafkaPosition findKeptPosition(
            StreamPositions site, KafkaCluster.Range range, Consumer<String> noticeListener) {
        long keptWatermark = site.keptLogs().getOrDefault(logId, 0L);
        int keptCount = (int) checkpoints.stream()
                .filter(checkpoint -> checkpoint.watermark() <= keptWatermark)
                .count();
        if (keptWatermark == 0 || keptCount == 0) {
            boolean hasNoKeptRecord =
                    keptWatermark == 0 || checkpoints.get(0).position().equals(floor);
            return floor != null && hasNoKeptRecord ? floor : skipToOldest(noticeListener);
        }
        Checkpoint kept = checkpoints.get(keptCount - 1);
        long offset = kept.position().getOffset();
        boolean isNextUnknown = keptCount < checkpoints.size()
                ? checkpoints.get(keptCount).followsUnknown()
                : keptWatermark > idleWatermark && range.endOffset() != offset;
        if (isNextUnknown && keptWatermark > kept.watermark()) {
            noticeListener.accept("no acknowledgement of the site's earlier log is known from offset " + offset
                    + " on. Those records are sent, and count twice if it had reported them");
        }
        return kept.position();
    }

    /** Returns the oldest checkpoint, for a log that lacks an unknown part of the records before it. A gap is preferred to a second count. */
    private KafkaPosition skipToOldest(Consumer<String> noticeListener) {
        KafkaPosition oldest = checkpoints.get(0).position();
        hasGap = true;
        noticeListener.accept("no checkpoint shows which records before offset " + oldest.getOffset()
                + " the cluster still counts, so they are not sent again. " + KafkaCommits.GAP_REMEDY);
        return oldest;
    }
}
