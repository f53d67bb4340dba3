package io.edgetopk.coordinator.history;

import io.edgetopk.client.api.KeyHistory;
import io.edgetopk.client.api.TopK;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/**
 * The stored answers of one hour, by key and by site instead of by time, so that each name is stored once and each
 * number as a small difference. The {@link Sections} are:
 *
 * <ol>
 *   <li>the times;
 *   <li>an index: each answer's scope, and the first key and the size of each block of keys;
 *   <li>for each block, its keys in order, deflated; and for each of them, its length in bytes, the answers that rank
 *       it, and its ranks and counts in them;
 *   <li>deflated, each answer's other fields as JSON, and the number of its sites that lack events;
 *   <li>deflated, the {@link HourSites}. A key's history does not read them.
 * </ol>
 *
 * <p>Format versions 1 and 2 have the sites in place of those numbers. Version 1 has one block, and no index. Its answers have no scope,
 * and are over all sites.
 */
final class HourCodec {
    /** A key's entry in the answer at {@code index}. */
    private record Occurrence(int index, TopK.Entry value) {}

    /** A query for one key inflates one block of each hour. Smaller blocks compress less well. */
    private static final int KEYS_PER_BLOCK = 128;

    /** The order is part of the format. */
    private static final List<TopK.Scope> SCOPES = List.of(TopK.Scope.ALL, TopK.Scope.REACHABLE, TopK.Scope.PREFIX);

    private HourCodec() {}

    /** @param answers by time, not empty */
    static byte[] encodeAnswers(SortedMap<Long, TopK> answers) throws IOException {
        return encodeHour(Hour.of(answers));
    }

    static byte[] encodeHour(Hour hour) throws IOException {
        List<TopK> values = List.copyOf(hour.answers().values());
        var keys = collectOccurrences(values);
        var bytes = new ByteArrayOutputStream();
        var file = new DataOutputStream(bytes);
        file.writeByte(Sections.FORMAT_VERSION);
        Sections.writeSection(file, false, output -> {
            output.writeUInt32NoTag(values.size());
            Sections.writeSeries(
                    output,
                    2,
                    hour.answers().keySet().stream().mapToLong(Long::longValue).toArray());
        });
        writeBlocks(file, values, keys);
        Sections.writeSection(file, true, output -> {
            Sections.writeJson(
                    output,
                    values.stream()
                            .map(answer -> Hour.replaceLists(answer, List.of(), List.of()))
                            .toList());
            Sections.writeSeries(output, 1, hour.sites().countIncompleteSites(values.size()));
        });
        Sections.writeSection(file, true, hour.sites()::write);
        return bytes.toByteArray();
    }

    static long[] readTimes(InputStream file) throws IOException {
        Sections.readVersion(file);
        return readTimeSection(file);
    }

    /** Returns the key's point in each answer that tells its rank. */
    static List<KeyHistory.Point> readPoints(InputStream file, String key) throws IOException {
        int formatVersion = Sections.readVersion(file);
        long[] times = readTimeSection(file);
        var entries = new TopK.Entry[times.length];
        if (formatVersion == 1) {
            findEntries(file, key, entries);
        } else {
            searchBlocks(file, key, entries);
        }
        CodedInputStream input = Sections.readSection(file, true);
        List<TopK> headers = Sections.readJson(input, TopK.class);
        long[] incompleteCounts = formatVersion < 3
                ? HourSites.read(input).countIncompleteSites(times.length)
                : Sections.readSeries(input, 1, times.length);
        var points = new ArrayList<KeyHistory.Point>();
        for (int row = 0; row < times.length; row++) {

            KeyHistory.Point.create(
                            Instant.ofEpochMilli(times[row]),
                            headers.get(row),
                            (int) incompleteCounts[row],
                            entries[row])
                    .ifPresent(points::add);
        }
        return points;
    }

    /** Returns the answers by time. A site's {@code lagMs} is not stored, and is -1. */
    static NavigableMap<Long, TopK> readAnswers(InputStream file) throws IOException {
        Hour hour = readHour(file);
        var answers = new TreeMap<>(hour.answers());
        answers.replaceAll((timeMs, answer) -> hour.getAnswer(timeMs));
        return answers;
    }

    static Hour readHour(InputStream file) throws IOException {
        int formatVersion = Sections.readVersion(file);
        long[] times = readTimeSection(file);
        List<List<TopK.Entry>> rankings = createLists(times.length);
        int blockCount =
                formatVersion == 1 ? 1 : Sections.readSection(file, false).readUInt32();
        for (int block = 0; block < blockCount; block++) {
            List<String> keys = Sections.readStrings(Sections.readSection(file, true));
            CodedInputStream input = Sections.readSection(file, false);
            input.readUInt32();
            for (String key : keys) {
                readEntries(input, key)
                        .forEach(entry -> rankings.get(entry.index()).add(entry.value()));
            }
        }
        CodedInputStream input = Sections.readSection(file, true);
        List<TopK> headers = Sections.readJson(input, TopK.class);
        var answers = new TreeMap<Long, TopK>();
        for (int index = 0; index < times.length; index++) {
            rankings.get(index).sort(Comparator.comparingInt(TopK.Entry::rank));
            answers.put(times[index], Hour.replaceLists(headers.get(index), rankings.get(index), List.of()));
        }
        return new Hour(answers, HourSites.read(formatVersion < 3 ? input : Sections.readSection(file, true)));
    }

    private static long[] readTimeSection(InputStream file) throws IOException {
        CodedInputStream input = Sections.readSection(file, false);
        return Sections.readSeries(input, 2, input.readUInt32());
    }

    private static void writeBlocks(DataOutputStream file, List<TopK> answers, SortedMap<String, List<Occurrence>> keys)
            throws IOException {
        List<String> names = List.copyOf(keys.keySet());
        var blocks = new TreeMap<String, byte[]>();
        for (int start = 0; start < names.size(); start += KEYS_PER_BLOCK) {
            var rest = keys.tailMap(names.get(start));
            int end = start + KEYS_PER_BLOCK;
            blocks.put(names.get(start), encodeBlock(end < names.size() ? rest.headMap(names.get(end)) : rest));
        }
        Sections.writeSection(file, false, output -> {
            output.writeUInt32NoTag(blocks.size());
            for (TopK answer : answers) {
                output.writeUInt32NoTag(SCOPES.indexOf(Objects.requireNonNullElse(answer.scope(), TopK.Scope.ALL)));
            }
            for (var block : blocks.entrySet()) {
                output.writeStringNoTag(block.getKey());
                output.writeUInt32NoTag(block.getValue().length);
            }
        });
        for (byte[] block : blocks.values()) {
            file.write(block);
        }
    }

    /** Reads the index and the one block that can have {@code key}, and skips the other blocks. */
    private static void searchBlocks(InputStream file, String key, TopK.Entry[] entries) throws IOException {
        CodedInputStream index = Sections.readSection(file, false);
        int blockCount = index.readUInt32();
        for (int row = 0; row < entries.length; row++) {
            index.readUInt32(); // The scope, which the answer's other fields repeat.
        }
        long precedingBytes = 0;
        long blockBytes = 0;
        long followingBytes = 0;
        for (int block = 0; block < blockCount; block++) {
            if (index.readString().compareTo(key) <= 0) {
                precedingBytes += blockBytes;
                blockBytes = index.readUInt32();
            } else {
                followingBytes += index.readUInt32();
            }
        }
        Sections.skipSections(file, precedingBytes);
        if (blockBytes > 0) {
            findEntries(file, key, entries);
        }
        Sections.skipSections(file, followingBytes);
    }

    /** Reads one block, and sets the entry of {@code key} in each answer that ranks it. */
    private static void findEntries(InputStream file, String key, TopK.Entry[] entries) throws IOException {
        int keyIndex = Sections.readStrings(Sections.readSection(file, true)).indexOf(key);
        CodedInputStream input = Sections.readSection(file, false);
        if (keyIndex >= 0) {
            input.readUInt32();
            for (int skippedCount = 0; skippedCount < keyIndex; skippedCount++) {
                input.skipRawBytes(input.readUInt32());
            }
            readEntries(input, key).forEach(found -> entries[found.index()] = found.value());
        }
    }

    private static byte[] encodeBlock(SortedMap<String, List<Occurrence>> keys) throws IOException {
        var bytes = new ByteArrayOutputStream();
        var block = new DataOutputStream(bytes);
        Sections.writeSection(block, true, output -> Sections.writeStrings(output, keys.keySet()));
        Sections.writeSection(block, false, output -> {
            output.writeUInt32NoTag(keys.size());
            for (List<Occurrence> entries : keys.values()) {
                output.writeBytesNoTag(encodeEntries(entries));
            }
        });
        return bytes.toByteArray();
    }

    private static ByteString encodeEntries(List<Occurrence> entries) throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        var output = CodedOutputStream.newInstance(bytes, 0);
        Sections.writeIndexes(
                output, entries.stream().mapToInt(Occurrence::index).toArray());
        writeField(output, 1, entries, TopK.Entry::rank);
        writeField(output, 2, entries, TopK.Entry::countMin);
        writeField(output, 1, entries, entry -> entry.countMax() - entry.countMin());
        output.flush();
        return bytes.toByteString();
    }

    private static List<Occurrence> readEntries(CodedInputStream input, String key) throws IOException {
        input.readUInt32(); // The length in bytes.
        int[] indexes = Sections.readIndexes(input);
        long[] ranks = Sections.readSeries(input, 1, indexes.length);
        long[] counts = Sections.readSeries(input, 2, indexes.length);
        long[] widths = Sections.readSeries(input, 1, indexes.length);
        return IntStream.range(0, indexes.length)
                .mapToObj(row -> new Occurrence(
                        indexes[row], new TopK.Entry((int) ranks[row], key, counts[row], counts[row] + widths[row])))
                .toList();
    }

    private static SortedMap<String, List<Occurrence>> collectOccurrences(List<TopK> answers) {
        var occurrences = new HashMap<String, List<Occurrence>>();
        for (int index = 0; index < answers.size(); index++) {
            for (TopK.Entry entry : answers.get(index).ranking()) {
                occurrences
                        .computeIfAbsent(entry.key(), key -> new ArrayList<>())
                        .add(new Occurrence(index, entry));
            }
        }
        return new TreeMap<>(occurrences);
    }

    private static void writeField(
            CodedOutputStream output, int order, List<Occurrence> occurrences, ToLongFunction<TopK.Entry> getField)
            throws IOException {
        Sections.writeSeries(
                output,
                order,
                occurrences.stream().map(Occurrence::value).mapToLong(getField).toArray());
    }

    private static <T> List<List<T>> createLists(int count) {
        return Stream.<List<T>>generate(ArrayList::new).limit(count).toList();
    }
}
