package io.edgetopk.benchmarks.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.protocol.KeyCount;
import io.edgetopk.workload.stream.RecordFields;
import io.edgetopk.workload.stream.SiteStream;
import io.edgetopk.workload.stream.Workload;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The lines of one site, in which all seven fields vary, and the true counts of the benchmark's queries. */
final class AccessLog {
    static final int LINES_PER_SECOND = 200_000;

    private static final int LINES_PER_BODY = 2000;
    private static final double SINGLE_USE_SHARE = 0.1;
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("dd/MMM/yyyy:HH:mm:ss +0000", Locale.US).withZone(ZoneOffset.UTC);

    private final Workload workload;
    private final SiteStream stream;
    private final SplittableRandom random;
    private final long[] keyCounts;
    /** For the most popular key, and the first others of the stream. */
    private final Map<String, Map<String, Long>> clientCountsByKey = new LinkedHashMap<>();

    private final int queriedKeyCount;
    private long position;

    AccessLog(long seed, int queriedKeyCount) {
        this.queriedKeyCount = queriedKeyCount;
        workload = new Workload(
                WorkloadSettings.of(WorkloadKind.ZIPF, seed, LINES_PER_SECOND, WorkloadSettings.DEFAULT_KEY_COUNT)
                        .withRecords(SINGLE_USE_SHARE),
                1,
                100);
        stream = workload.openStream(0);
        random = new SplittableRandom(seed);
        keyCounts = new long[workload.getKeyIdLimit()];
        clientCountsByKey.put(workload.getKeyFormat().getKey(0), new HashMap<>());
    }

    List<byte[]> createSecond(long timeMs) {
        String time = TIME.format(Instant.ofEpochMilli(timeMs));
        return Stream.generate(() -> createBody(time))
                .limit(LINES_PER_SECOND / LINES_PER_BODY)
                .toList();
    }

    Map<String, Map<String, Long>> getClientCountsByKey() {
        return clientCountsByKey;
    }

    /** Single-use keys are far below rank {@code k}, so they are left out. */
    List<KeyCount> rankKeys(int k) {
        long[] sorted = keyCounts.clone();
        Arrays.sort(sorted);
        return Layout.rankCounts(
                IntStream.range(0, keyCounts.length)
                        .filter(id -> keyCounts[id] >= sorted[sorted.length - k])
                        .boxed()
                        .collect(Collectors.toMap(workload.getKeyFormat()::getKey, id -> keyCounts[id])),
                k);
    }

    private byte[] createBody(String time) {
        var keyIds = new int[LINES_PER_BODY];
        stream.readKeyIds(position, keyIds, LINES_PER_BODY);
        RecordFields fields = workload.getRecordFields(0);
        var keyBytes = new byte[workload.getKeyFormat().getMaxWriteLength()];
        var body = new StringBuilder();
        for (int keyId : keyIds) {
            String key = new String(keyBytes, 0, stream.writeLine(keyId, position, keyBytes, 0) - 1, UTF_8);
            String client = RecordFields.formatClient(fields.getClient(position));
            countRecord(keyId, key, client);
            int agent = drawRank(11);
            body.append("cdn" + drawRank(8) + ".example.com " + client + " - - [" + time + "] \"GET " + key
                            + " HTTP/1.1\" ")
                    .append(fields.getStatus(position) + " " + fields.getBytes(keyId, position) + " \"")
                    .append(
                            random.nextInt(3) == 0
                                    ? "-"
                                    : "https://www.example.org/articles/"
                                            + Integer.toHexString(drawRank(17) * 0x9E3779B1))
                    .append("\" \"Mozilla/5.0 (Linux; Android " + agent % 7 + "; Model " + agent
                            + ") AppleWebKit/537.36 (KHTML, like Gecko) Chrome/" + (120 + agent % 23)
                            + ".0.0.0 Safari/537.36\"\n");
            position++;
        }
        return body.toString().getBytes(UTF_8);
    }

    private void countRecord(int keyId, String key, String client) {
        if (keyId != SiteStream.SINGLE_USE) {
            keyCounts[keyId]++;
        }
        if (clientCountsByKey.size() < queriedKeyCount) {
            clientCountsByKey.putIfAbsent(key, new HashMap<>());
        }
        Map<String, Long> counts = clientCountsByKey.get(key);
        if (counts != null) {
            counts.merge(client, 1L, Long::sum);
        }
    }

    /** Each power of two below {@code 2^bitCount} has the same share, which approximates Zipf with exponent 1. */
    private int drawRank(int bitCount) {
        int base = 1 << random.nextInt(bitCount);
        return base + random.nextInt(base);
    }
}
