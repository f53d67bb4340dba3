package io.edgetopk.workload.load;

import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.RankingSpec;
import io.edgetopk.workload.check.RankingModel;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads which rankings a cluster has. */
final class RankingDefinitions {
    private RankingDefinitions() {}

    /** Returns the definitions by name, without k and {@code exact_counts}, which change no count. */
    static NavigableMap<String, RankingSpec> fetchDefinitions(TopKReader reader) throws IOException {
        NavigableMap<String, RankingSpec> definitions = new TreeMap<>();
        reader.listRankings()
                .rankings()
                .forEach(ranking -> definitions.put(ranking.name(), normalizeSpec(ranking.definition())));
        return definitions;
    }

    private static RankingSpec normalizeSpec(RankingSpec spec) {
        boolean isDefault = "all".equals(spec.window())
                && RankingModel.parseSpec(spec)
                        .filter(model -> !model.needsRecords() && !model.isRegional())
                        .isPresent();
        return isDefault
                ? RankingModel.DEFAULT_SPEC
                : new RankingSpec(
                        spec.key(),
                        spec.separator(),
                        spec.where(),
                        spec.weight(),
                        spec.window(),
                        spec.step(),
                        spec.timeZone(),
                        null,
                        null,
                        spec.sites(),
                        null);
    }
}
