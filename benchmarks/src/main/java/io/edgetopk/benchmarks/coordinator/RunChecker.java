package io.edgetopk.benchmarks.coordinator;

import com.fasterxml.jackson.databind.MappingIterator;
import io.edgetopk.benchmarks.coordinator.AnswerRecorder.ReceivedAnswer;
import io.edgetopk.benchmarks.coordinator.CutRecorder.SealedCut;
import io.edgetopk.benchmarks.wan.AnswerChecker;
import io.edgetopk.benchmarks.wan.DelayRecorder;
import io.edgetopk.benchmarks.wan.traffic.SiteTraffic;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.benchmarks.wan.traffic.TrafficSpec;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.Answer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Samples the sites' traffic again from their cuts, checks every recorded version against it, and times the events. */
final class RunChecker {
    /** The cuts are repeated in steps of this length, each on all cores. It also covers the difference between two machines' clocks. */
    private static final int STEP_MS = 1000;

    private final FleetPlan plan;
    private final Traffic traffic;
    private final List<Deque<SealedCut>> cutsByThread;
    private final Map<String, AnswerChecker> checkers = new HashMap<>();
    private final Map<String, DelayRecorder> delays = new HashMap<>();
    private final Map<String, Long> firstLiveEpochMs = new HashMap<>();
    private long connectedEpochMs;
    private long repeatedUntilEpochMs = Long.MAX_VALUE;
    private long checkedCount;

    /** @throws RuntimeException if an answer is wrong */
    RunChecker(FleetPlan plan, List<Path> cutFiles, Path answerFile) throws IOException {
        if (cutFiles.size() != plan.processCount()) {
            throw new IllegalArgumentException(
                    "the plan has processCount=" + plan.processCount() + ", but there are cut files=" + cutFiles);
        }
        this.plan = plan;
        traffic = plan.createTraffic(thread -> true, TrafficSpec.CutListener.NONE, Integer.MAX_VALUE);
        cutsByThread = Stream.<Deque<SealedCut>>generate(ArrayDeque::new)
                .limit(plan.countThreads())
                .toList();
        for (Path file : cutFiles) {
            addCuts(file);
        }
        try (MappingIterator<ReceivedAnswer> answers = Json.MAPPER
                .readerFor(ReceivedAnswer.class)
                .readValues(new GZIPInputStream(Files.newInputStream(answerFile)))) {
            long lastEpochMs = 0;
            while (answers.hasNextValue()) {
                ReceivedAnswer received = answers.nextValue();
                checkAnswer(received);
                lastEpochMs = received.epochMs();
            }
            for (DelayRecorder recorder : delays.values()) {
                recorder.addOverdueEvents(traffic.toRunSeconds(lastEpochMs));
            }
        }
    }

    long getCheckedCount() {
        return checkedCount;
    }

    /** Returns the time at which the last process connected its sites. */
    long getConnectedEpochMs() {
        return connectedEpochMs;
    }

    long getEndEpochMs() {
        return repeatedUntilEpochMs;
    }

    /** Returns the time by which each of the rankings had a live answer over all sites, or infinity, in seconds after {@code epochMs}. */
    double getSecondsUntilLive(Collection<String> rankingNames, long epochMs) {
        return rankingNames.stream()
                .map(firstLiveEpochMs::get)
                .mapToDouble(
                        liveEpochMs -> liveEpochMs == null ? Double.POSITIVE_INFINITY : (liveEpochMs - epochMs) / 1e3)
                .max()
                .orElseThrow();
    }

    /** Returns the longest delay of the events of these whole seconds, in any ranking from its first live answer on. */
    double getMaxDelaySeconds(long fromEpochMs, long toEpochMs) {
        return delays.values().stream()
                .mapToDouble(recorder -> recorder.getMaxSeconds(
                        (int) traffic.toRunSeconds(fromEpochMs) - 1, (int) traffic.toRunSeconds(toEpochMs) - 1))
                .max()
                .orElse(Double.NaN);
    }

    private void addCuts(Path file) throws IOException {
        List<SealedCut> cuts = new ArrayList<>();
        int processIndex = CutRecorder.readCuts(file, cuts);
        for (SealedCut cut : cuts) {
            if (cut.site() == CutRecorder.ALL_SITES) {
                traffic.advanceSites(cut.epochMs(), thread -> thread / plan.threadsPerProcess() == processIndex);
                connectedEpochMs = Math.max(connectedEpochMs, cut.epochMs());
                repeatedUntilEpochMs = Math.min(repeatedUntilEpochMs, cut.epochMs());
            } else {
                cutsByThread.get(cut.site() % plan.countThreads()).add(cut);
            }
        }
    }

    private void repeatCutsUntil(long epochMs) {
        while (repeatedUntilEpochMs < epochMs + STEP_MS) {
            long limitEpochMs = repeatedUntilEpochMs += STEP_MS;
            cutsByThread.parallelStream().forEach(cuts -> {
                while (!cuts.isEmpty() && cuts.getFirst().epochMs() < limitEpochMs) {
                    SealedCut cut = cuts.removeFirst();
                    SiteTraffic site = traffic.getSites().get(cut.site());
                    if (cut.rankingName().equals(TrafficSpec.CutListener.NO_RANKING)) {
                        site.pollWatermark(cut.epochMs());
                    } else {
                        site.sealCut(cut.rankingName(), cut.windowStartMs(), cut.epochMs());
                    }
                }
            });
        }
    }

    private void checkAnswer(ReceivedAnswer received) {
        repeatCutsUntil(received.epochMs());
        String name = received.rankingName();
        TopK answer = received.answer();
        AnswerChecker checker = checkers.computeIfAbsent(name, unused -> new AnswerChecker(traffic, name));
        checker.check(convertAnswer(answer), traffic.toRunSeconds(answer.asOf().toEpochMilli()));
        checkedCount++;
        for (TopK.Site site : answer.sites()) {
            traffic.getSites()
                    .get(Traffic.getSiteIndex(site.id()))
                    .findRanking(name)
                    .orElseThrow()
                    .releaseCutsBefore(site.watermark());
        }
        double nowSeconds = traffic.toRunSeconds(received.epochMs());
        if (!delays.containsKey(name) && AnswerRecorder.isLiveAtAllSites(answer, plan.siteCount())) {
            var sites = new BitSet();
            sites.set(0, plan.siteCount());
            delays.put(name, new DelayRecorder(sites, nowSeconds, 0));
            firstLiveEpochMs.put(name, received.epochMs());
        }
        if (delays.containsKey(name)) {
            checker.recordDelays(delays.get(name), nowSeconds);
        }
    }

    /** Converts the fields that the checker reads. */
    private static Answer convertAnswer(TopK answer) {
        List<Answer.RankedKey> ranking = answer.ranking().stream()
                .map(entry -> new Answer.RankedKey(Key.of(entry.key()), entry.countMin(), entry.countMax()))
                .toList();
        List<Answer.Site> sites = answer.sites().stream()
                .map(site -> new Answer.Site(
                        site.id(),
                        site.generation(),
                        site.watermark(),
                        site.stale(),
                        site.reachable(),
                        Answer.SiteState.ACTIVE,
                        site.lagMs(),
                        false,
                        0,
                        site.first(),
                        site.windowStart() == null
                                ? Coverage.NO_WINDOW
                                : site.windowStart().toEpochMilli(),
                        null,
                        0))
                .toList();
        TopK.BlockedReason reason = answer.blockedReason();
        return new Answer(
                answer.version(),
                answer.k(),
                Answer.Status.valueOf(answer.status().name()),
                0,
                List.of(),
                reason == null ? null : Answer.BlockedReason.valueOf(reason.name()),
                ranking,
                sites,
                List.of(),
                answer.total(),
                null);
    }
}
