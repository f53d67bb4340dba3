package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks every answer of one ranking, in all scopes and the current view, and measures their delays at the connected sites. */
final class RankingMonitor {
    private final Traffic traffic;
    private final String name;
    private final BitSet sites;
    private final int warmUpSeconds;
    private final double createdAtSeconds;
    private final AnswerChecker mainChecker;
    private final AnswerChecker reachableChecker;
    private final AnswerChecker prefixChecker;
    private final AnswerChecker currentChecker;
    private final DelayRecorder mainDelays;
    private final DelayRecorder currentDelays;
    private final DelayRecorder prefixDelays;
    private final Set<Answer.BlockedReason> blockedReasons = EnumSet.noneOf(Answer.BlockedReason.class);
    private double firstProofSeconds = Double.NaN;
    private Answer.@Nullable BlockedReason blockedReason;
    private int sampleCount;
    private int blockedSampleCount;
    private int unreachableSiteCount;

    /**
     * The figures of one ranking. Those without a time in their description are for the measured part of the run.
     *
     * @param firstProofSeconds from its creation to the first answer with events of every connected site, or NaN
     * @param currentDelays to the current view, unless that shows only a prefix
     * @param blockedShare of the seconds at whose end the main answer was blocked
     * @param unreachableSiteCount the most connected sites that one answer called unreachable
     * @param truncatedSearchShare of the sites' searches that went below the modelled keys, in the whole run
     */
    record Result(
            String name,
            double firstProofSeconds,
            DelayRecorder delays,
            DelayRecorder currentDelays,
            DelayRecorder prefixDelays,
            double blockedShare,
            Set<Answer.BlockedReason> blockedReasons,
            int unreachableSiteCount,
            long checkedAnswerCount,
            double truncatedSearchShare) {}

    RankingMonitor(
            Traffic traffic, Scenario scenario, String name, RankingDefinition definition, double createdAtSeconds) {
        this.traffic = traffic;
        this.name = name;
        this.createdAtSeconds = createdAtSeconds;
        sites = scenario.findConnectedSites(definition);
        warmUpSeconds = scenario.warmUpSeconds;
        mainChecker = new AnswerChecker(traffic, name);
        reachableChecker = new AnswerChecker(traffic, name);
        prefixChecker = new AnswerChecker(traffic, name);
        currentChecker = new AnswerChecker(traffic, name);
        mainDelays = new DelayRecorder(sites, createdAtSeconds, warmUpSeconds);
        currentDelays = new DelayRecorder(sites, createdAtSeconds, warmUpSeconds);
        prefixDelays = new DelayRecorder(sites, createdAtSeconds, warmUpSeconds);
    }

    /** {@code status} was made from the log entry stamped at {@code stampSeconds}, and is visible at {@code nowSeconds}. */
    void checkAnswers(RankingStatus status, double stampSeconds, double nowSeconds) {
        Answer answer = status.answer();
        if (answer != null && mainChecker.check(answer, stampSeconds)) {
            mainChecker.recordDelays(mainDelays, nowSeconds);
            if (Double.isNaN(firstProofSeconds) && mainChecker.coversSites(sites)) {
                firstProofSeconds = Math.max(0, nowSeconds - createdAtSeconds);
            }
            recordStatus(answer, nowSeconds);
        }
        if (status.reachableAnswer() != null) {
            reachableChecker.check(status.reachableAnswer(), stampSeconds);
        }
        Answer current = status.currentAnswer();
        if (current != null && currentChecker.check(current, stampSeconds) && current.scope() != Answer.Scope.PREFIX) {
            currentChecker.recordDelays(currentDelays, nowSeconds);
        }
        if (status.prefixAnswer() != null && prefixChecker.check(status.prefixAnswer(), stampSeconds)) {
            prefixChecker.recordDelays(prefixDelays, nowSeconds);
        }
    }

    /** Call at the end of each measured second. */
    void sampleStatus() {
        sampleCount++;
        if (blockedReason != null) {
            blockedSampleCount++;
            blockedReasons.add(blockedReason);
        }
    }

    Result finish(double nowSeconds) {
        List.of(mainDelays, currentDelays, prefixDelays).forEach(delays -> delays.addOverdueEvents(nowSeconds));
        var counters = traffic.getSites().stream()
                .flatMap(site -> site.findRanking(name).stream())
                .toList();
        return new Result(
                name,
                firstProofSeconds,
                mainDelays,
                currentDelays,
                prefixDelays,
                (double) blockedSampleCount / Math.max(1, sampleCount),
                blockedReasons,
                unreachableSiteCount,
                mainChecker.getCheckedCount()
                        + currentChecker.getCheckedCount()
                        + reachableChecker.getCheckedCount()
                        + prefixChecker.getCheckedCount(),
                (double) counters.stream()
                                .mapToLong(counter -> counter.getTruncatedSearchCount())
                                .sum()
                        / (double) Math.max(
                                1,
                                counters.stream()
                                        .mapToLong(counter -> counter.getSearchCount())
                                        .sum()));
    }

    private void recordStatus(Answer answer, double nowSeconds) {
        blockedReason = answer.blockedReason();
        if (nowSeconds >= warmUpSeconds) {
            if (blockedReason != null) {
                blockedReasons.add(blockedReason);
            }
            long count = answer.sites().stream()
                    .filter(site -> !site.reachable() && sites.get(Traffic.getSiteIndex(site.id())))
                    .count();
            unreachableSiteCount = Math.max(unreachableSiteCount, (int) count);
        }
    }
}
