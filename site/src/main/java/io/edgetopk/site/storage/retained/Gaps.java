package io.edgetopk.site.storage.retained;

import io.edgetopk.protocol.certificate.Coverage.Gap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Operations on lists of gaps, which are ordered by position and do not overlap. */
final class Gaps {
    private Gaps() {}

    /** Returns true if one of {@code gaps} has all of the positions {@code first..last}. */
    static boolean containsRange(List<Gap> gaps, long first, long last) {
        return gaps.stream().anyMatch(gap -> gap.first() <= first && last <= gap.last());
    }

    /** Returns the union of both lists, in which adjacent gaps are one. */
    static List<Gap> mergeGaps(List<Gap> first, List<Gap> second) {
        List<Gap> sorted = Stream.concat(first.stream(), second.stream())
                .sorted(Comparator.comparingLong(Gap::first))
                .toList();
        return joinGaps(sorted, 0);
    }

    /** Returns at most {@link Gap#MAX_COUNT} gaps, which also have the shortest ranges between those of {@code gaps}. */
    static List<Gap> limitGaps(List<Gap> gaps) {
        if (gaps.size() <= Gap.MAX_COUNT) {
            return gaps;
        }
        long[] distances = IntStream.range(1, gaps.size())
                .mapToLong(
                        index -> gaps.get(index).first() - gaps.get(index - 1).last() - 1)
                .sorted()
                .toArray();
        return joinGaps(gaps, distances[gaps.size() - Gap.MAX_COUNT - 1]);
    }

    private static List<Gap> joinGaps(List<Gap> sorted, long maxDistance) {
        List<Gap> joined = new ArrayList<>();
        for (Gap gap : sorted) {
            Gap previous = joined.isEmpty() ? null : joined.get(joined.size() - 1);
            if (previous == null || gap.first() - previous.last() - 1 > maxDistance) {
                joined.add(gap);
            } else {
                long untilMs = Math.max(previous.untilMs(), gap.untilMs());
                joined.set(
                        joined.size() - 1, new Gap(previous.first(), Math.max(previous.last(), gap.last()), untilMs));
            }
        }
        return List.copyOf(joined);
    }
}
