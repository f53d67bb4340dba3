package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.FakeSite;
import io.edgetopk.client.api.SenderReport;
import io.edgetopk.client.ship.KafkaTestLog.Entry;
import io.edgetopk.client.ship.KafkaTestLog.State;
import io.edgetopk.client.ship.KafkaTestSystem.ShipperProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs seeded histories of faults of Kafka, of the site and of the shippers, and recounts every key. {@code -DfirstSeed} and {@code -Dseeds} select
 * more runs.
 *
 * <ol>
 *   <li>No key counts twice, and none that was aborted or precedes the start.
 *   <li>A report of a lag implies that the older records count, and that the site knows all older partitions.
 *   <li>Once the faults end, every record that Kafka has counts, and exactly the partitions that can lack one are flagged.
 * </ol>
 *
 * <p>Two known bugs are excused, both only with their notice: a lost log that had reported a batch without a committed checkpoint, and one whose
 * kept watermark precedes all checkpoints. So is a third: the keys that a restore has removed, if the disk is lost before the shippers notice.
 */
class KafkaModelTest {
    private static final int OPERATION_COUNT = 200;

    private static final class KilledException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final List<String> history = new ArrayList<>();
    private final Set<String> forbiddenKeys = new HashSet<>();
    private final Set<String> optionalKeys = new HashSet<>();
    private final Set<String> repeatableKeys = new HashSet<>();

    /** The keys that a restore has removed, until every partition has been opened again. */
    private final Set<String> rolledBackKeys = new HashSet<>();

    private final Set<Integer> reportedPartitions = new HashSet<>();
    private final Set<KafkaTestLog> begunLogs = new HashSet<>();
    private KafkaTestSystem system;
    private KafkaTestCluster kafka;
    private Random random;
    private FakeSite.Backup backup;
    private int requestsUntilKill = -1;
    private int checkedReportCount;
    private volatile boolean hasLostAck;

    /** The number of keys that the cluster keeps of lost logs. */
    private int keptKeyCount;

    /** Whether an acknowledgement of the site's current log can lack a committed checkpoint. */
    private boolean hasUnknownAck;

    /** Whether checkpoints of the site's current log have been deleted. */
    private boolean hasDeletedCheckpoints;

    /** Whether the site tells which watermarks it has reported, which release 0.5 does not. */
    private boolean sealsCuts;

    private boolean canLackCheckpoint;
    private boolean isLogUnopened;

    /** Without it, a lost disk holds the partitions or starts them at their ends, as {@code KafkaShipperTest} shows. */
    private boolean isTopicCommitted;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void countsEachRecordOnceOrFlagsIt(long seed) {
        try (var testSystem = new KafkaTestSystem(seed, 2)) {
            system = testSystem;
            kafka = system.kafka;
            random = new Random(seed * 0x9E3779B97F4A7C15L);
            startHistory();
            for (int index = 0; index < OPERATION_COUNT; index++) {
                runOperation();
            }
            settleSystem();
        } catch (IOException | RuntimeException | AssertionError e) {
            throw new AssertionError("-DfirstSeed=" + seed + " -Dseeds=1: " + history + "\n" + system.notices, e);
        }
    }

    private void startHistory() throws IOException {
        kafka.topicId = random.nextInt(4) == 0 ? Uuid.ZERO_UUID : kafka.topicId;
        kafka.requestListener = () -> {
            if (requestsUntilKill-- == 0) {
                throw new KilledException();
            }
        };
        system.site.setMaxBodySize(random.nextInt(3) == 0 ? 9000 : Integer.MAX_VALUE);
        system.startsAtEnd = random.nextBoolean();
        sealsCuts = random.nextBoolean();
        List<String> oldKeys = system.produceKeys(0, 10, State.COMMITTED);
        kafka.logs.get(0).startOffset = random.nextInt(3);
        forbiddenKeys.addAll(oldKeys.subList(0, system.startsAtEnd ? 10 : kafka.logs.get(0).startOffset));
        if (sealsCuts) {
            system.site.sealCut();
        }
        system.startShipper();
        while (random.nextBoolean() || kafka.committed.isEmpty()) {
            system.produceKeys(random.nextInt(2), 2, State.COMMITTED);
            requestsUntilKill = random.nextInt(20);
            runStep();
            if (system.startsAtEnd && kafka.committed.isEmpty() && system.processes.isEmpty()) {
                // The next run is still the first.
                kafka.logs.forEach(log -> log.entries.forEach(entry -> forbiddenKeys.addAll(entry.listKeys())));
                system.startShipper();
            }
        }
        settleSystem();
    }

    private void runOperation() throws IOException {
        int partition = random.nextInt(kafka.logs.size());
        KafkaTestLog log = kafka.logs.get(partition);
        int choice = random.nextInt(100);
        if (choice < 40) {
            runStep();
        } else if (choice < 65 && log.hasLeader) {
            produceRecords(partition, log);
        } else if (choice < 77) {
            injectKafkaFault(partition, log);
        } else if (choice < 91) {
            injectShipperFault();
        } else if (choice < 97) {
            injectSiteFault();
        } else {
            settleSystem();
        }
    }

    private void produceRecords(int partition, KafkaTestLog log) {
        int choice = random.nextInt(12);
        history.add("produce " + partition + " kind " + choice);
        switch (choice) {
            case 0 -> log.append(String.join("\n", system.createKeys(500)), State.COMMITTED, kafka.timeMs);
            case 1, 2 -> system.produceKeys(partition, 3, State.OPEN);
            case 3, 4 -> log.endTransaction(State.COMMITTED, kafka.timeMs);
            case 5 -> {
                log.entries.stream()
                        .filter(entry -> entry.state == State.OPEN)
                        .forEach(entry -> forbiddenKeys.addAll(entry.listKeys()));
                log.endTransaction(State.ABORTED, kafka.timeMs);
            }
            default -> system.produceKeys(partition, 1 + random.nextInt(8), State.COMMITTED);
        }
    }

    private void injectKafkaFault(int partition, KafkaTestLog log) throws IOException {
        int choice = random.nextInt(16);
        history.add("Kafka fault " + choice + " in " + partition);
        switch (choice) {
            case 0, 1, 2, 3 -> log.electLeader(Math.max(log.startOffset, log.entries.size() - random.nextInt(15)));
            case 4, 5 -> log.electLeader(log.entries.size());
            case 6 -> log.hasLeader = false;
            case 7 ->
                log.startOffset = begunLogs.contains(log)
                        ? Math.max(log.startOffset, log.getStableOffset() - random.nextInt(10))
                        : log.startOffset;
            case 8 -> {
                kafka.addPartition();
                isTopicCommitted = false;
            }
            case 9 -> kafka.generation++;
            case 10 -> kafka.hasMetadata = false;
            case 11, 12, 13 -> {
                kafka.hasMetadata = true;
                kafka.refusesCommits = false;
            }
            case 14 -> replaceTopicId();
            default -> resetOffsets();
        }
    }

    /** Upgrades the brokers if they have no topic ids, and otherwise creates the topic again. */
    private void replaceTopicId() throws IOException {
        if (kafka.topicId.equals(Uuid.ZERO_UUID)) {
            kafka.assignTopicId();
            backup = null;
            settleSystem();
        } else if (random.nextBoolean()) {
            if (isLogUnopened) {
                settleSystem(); // Otherwise nothing would show that the topic has been shipped.
            }
            kafka.createTopic(1 + random.nextInt(3));
            system.produceKeys(0, 40, State.COMMITTED);
            isTopicCommitted = false;
        }
    }

    /** That acknowledges the known gaps. */
    private void resetOffsets() throws IOException {
        settleSystem();
        system.stopShippers();
        kafka.logs.forEach(log -> optionalKeys.addAll(listMissingKeys(log, Long.MAX_VALUE)));
        if (random.nextBoolean()) {
            kafka.resetOffsets(random.nextInt(3));
        } else {
            kafka.committed.clear();
        }
        hasDeletedCheckpoints = true;
        isTopicCommitted = false;
    }

    private void injectShipperFault() throws IOException {
        int choice = random.nextInt(8);
        history.add("shipper fault " + choice);
        switch (choice) {
            case 0, 1 -> requestsUntilKill = random.nextInt(15);
            case 2 ->
                system.site.setFaults(() -> {
                    system.site.setFaults(() -> FakeSite.Fault.NONE);
                    hasLostAck = true;
                    return FakeSite.Fault.LOSE_ACK;
                });
            case 3 -> kafka.refusesCommits = true;
            case 4 ->
                system.processes.stream()
                        .findFirst()
                        .ifPresent(process -> process.consumer().leaveGroup());
            case 5 -> {
                requestsUntilKill = -1;
                system.stopShippers();
            }
            default -> {
                if (system.processes.size() < 3) {
                    startShipper();
                }
            }
        }
    }

    private void injectSiteFault() {
        int choice = random.nextInt(6);
        history.add("site fault " + choice);
        if (choice == 0) {
            system.site.restart();
        } else if (!isTopicCommitted) {
            return;
        } else if (choice == 1) {
            backup = system.site.createBackup();
        } else if (choice == 2 && backup != null) {
            List<String> keys = system.site.getKeys();
            system.site.restoreBackup(backup);
            rolledBackKeys.addAll(
                    keys.subList(Math.min(keys.size(), system.site.getKeys().size()), keys.size()));
        } else if (choice > 2) {
            boolean isDiscarded = choice == 3;
            system.site.setResetTimeMs(++kafka.timeMs);
            system.site.resetLog(isDiscarded ? Integer.MAX_VALUE : random.nextInt(4));
            List<String> keys = system.site.getKeys();
            if (!isDiscarded) {
                optionalKeys.addAll(rolledBackKeys);
            }
            rolledBackKeys.clear();
            if (hasUnknownAck) {
                repeatableKeys.addAll(keys.subList(keptKeyCount, keys.size()));
            }
            canLackCheckpoint |= hasDeletedCheckpoints && !isDiscarded;
            keptKeyCount = keys.size();
            hasUnknownAck = false;
            isLogUnopened = true;
            backup = null;
            reportedPartitions.clear();
        }
    }

    private void startShipper() throws IOException {
        try {
            if (kafka.hasMetadata) {
                system.startShipper();
            }
        } catch (KilledException e) {
            history.add("killed at its start");
        }
    }

    private void runStep() throws IOException {
        if (system.processes.isEmpty()) {
            startShipper();
        } else {
            kafka.timeMs += List.of(50, 200, 200, 2000).get(random.nextInt(4));
            runShipper(system.processes.get(random.nextInt(system.processes.size())));
        }
    }

    private void runShipper(ShipperProcess process) throws IOException {
        if (sealsCuts && random.nextInt(4) == 0) {
            history.add("cut");
            system.site.sealCut();
        }
        history.add("step " + system.processes.indexOf(process));
        int keyCount = system.site.getKeys().size();
        hasLostAck = false;
        boolean isFenced = kafka.refusesCommits || process.consumer().isFenced();
        try {
            process.shipper().shipRecords();
        } catch (KilledException | IOException e) {
            history.add("ended by " + e);
            if (e instanceof IOException) {
                assertThat(hasLostAck || e.toString().contains("created again"))
                        .as(e.toString())
                        .isTrue();
            }
            system.killShipper(process);
            isFenced = true;
        }
        // The parts of a large record share one checkpoint.
        hasUnknownAck |= system.site.getKeys().size() > keyCount && (isFenced || hasNotice("HTTP 413"));
        checkCounts();
        checkReports();
    }

    /** Ends all faults, and runs the shippers until they are idle. */
    private void settleSystem() throws IOException {
        history.add("settle");
        requestsUntilKill = -1;
        system.site.setFaults(() -> FakeSite.Fault.NONE);
        kafka.hasMetadata = true;
        kafka.refusesCommits = false;
        kafka.generation++;
        for (KafkaTestLog log : kafka.logs) {
            if (!log.hasLeader) {
                log.electLeader(log.entries.size());
            }
            log.endTransaction(State.COMMITTED, kafka.timeMs);
        }
        long startMs = kafka.timeMs;
        for (int round = 0, idleCount = 0; idleCount < 2; round++) {
            assertThat(round).as("rounds until no partition lags").isLessThan(200);
            if (system.processes.isEmpty()) {
                startShipper();
            }
            kafka.timeMs += Shipper.REPORT_INTERVAL.toMillis();
            int reportCount = checkedReportCount;
            for (ShipperProcess process : List.copyOf(system.processes)) {
                runShipper(process);
            }
            List<SenderReport> reports = system.site.getSenderReports();
            boolean isIdle = kafka.logs.size()
                            == reports.subList(reportCount, reports.size()).stream()
                                    .filter(report -> report.lagMs() != null && kafka.timeMs - report.lagMs() > startMs)
                                    .map(SenderReport::name)
                                    .distinct()
                                    .count()
                    && system.processes.stream()
                            .noneMatch(process -> process.consumer().isFenced());
            idleCount = isIdle ? idleCount + 1 : 0;
        }
        checkFlags();
        begunLogs.addAll(kafka.logs);
        isTopicCommitted = true;
        isLogUnopened = false;
        rolledBackKeys.clear();
    }

    private void checkCounts() {
        Set<String> countedKeys = new HashSet<>();
        for (String key : system.site.getKeys()) {
            boolean isExcused = countedKeys.add(key) || (repeatableKeys.contains(key) && hasNotice("count twice"));
            if (!isExcused || forbiddenKeys.contains(key)) {
                throw new AssertionError("key=" + key + (isExcused ? " must not count" : " counts twice"));
            }
        }
    }

    private void checkReports() {
        List<SenderReport> reports = system.site.getSenderReports();
        List<SenderReport> newReports = reports.subList(checkedReportCount, reports.size());
        checkedReportCount = reports.size();
        newReports.forEach(report -> reportedPartitions.add(KafkaTestSystem.parsePartition(report)));
        for (SenderReport report : newReports) {
            int partition = KafkaTestSystem.parsePartition(report);
            if (report.lagMs() != null && report.incomplete() == null && partition < kafka.logs.size()) {
                long completeAtMs = kafka.timeMs - report.lagMs();
                assertThat(listMissingKeys(kafka.logs.get(partition), completeAtMs).stream()
                                .findFirst())
                        .as("keys before %s", report)
                        .isEmpty();
                for (int other = 0; other < kafka.logs.size(); other++) {
                    boolean isKnown = reportedPartitions.contains(other)
                            || kafka.committed.containsKey(new TopicPartition(KafkaTestCluster.TOPIC, other));
                    assertThat(isKnown || kafka.logs.get(other).createdAtMs >= completeAtMs)
                            .as("partition %d is known at %s", other, report)
                            .isTrue();
                }
            }
        }
    }

    private void checkFlags() {
        Map<Integer, SenderReport> reports = system.getReports();
        for (int partition = 0; partition < kafka.logs.size(); partition++) {
            KafkaTestLog log = kafka.logs.get(partition);
            if (canLackCheckpoint && hasNotice("not sent again")) {
                continue; // The check of each report has required the flag.
            }
            Set<String> missingKeys = listMissingKeys(log, Long.MAX_VALUE);
            log.entries
                    .subList(0, log.startOffset)
                    .forEach(entry -> entry.listKeys().forEach(missingKeys::remove));
            assertThat(missingKeys.stream().findFirst())
                    .as("keys that partition %d still has", partition)
                    .isEmpty();
            if (log.startOffset == 0 || !hasNotice("access-" + partition + ": Kafka has")) {
                assertThat(reports.get(partition).incomplete())
                        .as("flag of partition %d", partition)
                        .isNull();
            }
        }
    }

    /** Leaves out a record that was deleted after it had reused an offset, which no request to Kafka can reveal. */
    private Set<String> listMissingKeys(KafkaTestLog log, long beforeMs) {
        Set<String> keys = new TreeSet<>();
        for (int offset = 0; offset < log.entries.size(); offset++) {
            Entry entry = log.entries.get(offset);
            if (entry.timeMs < beforeMs && !(entry.reusesOffset && offset < log.startOffset)) {
                keys.addAll(entry.listKeys());
            }
        }
        List.of(system.site.getKeys(), forbiddenKeys, optionalKeys).forEach(excluded -> excluded.forEach(keys::remove));
        return keys;
    }

    private boolean hasNotice(String text) {
        return system.notices.stream().anyMatch(notice -> notice.contains(text));
    }
}
