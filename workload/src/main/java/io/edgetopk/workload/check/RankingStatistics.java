package io.edgetopk.workload.check;

/**
 * What a run has shown of one ranking.
 *
 * @param checkedVersionCount the versions that were compared with the oracle
 * @param skippedVersionCount the versions whose window held events of unknown time, such as those of an earlier run
 */
public record RankingStatistics(
        String name, long checkedVersionCount, long skippedVersionCount, DelayStatistics delay) {}
