package io.edgetopk.cli;

import static java.util.Objects.requireNonNull;

import io.edgetopk.client.api.QuerySpec;
import io.edgetopk.client.api.RankingList;
import io.edgetopk.client.api.RankingSpec;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "explain", description = "Break a ranking's key down by other fields, over a past interval.")
final class ExplainCommand implements Callable<Integer> {
    @Parameters(paramLabel = "KEY", description = "The key, which need not be ranked.")
    private String key;

    @Option(
            names = "--by",
            required = true,
            split = ",",
            paramLabel = "FIELD",
            description = "Retained fields, such as client,referer,status. Each is ranked by itself.")
    private List<String> fields;

    @Option(
            names = "--ranking",
            paramLabel = "NAME",
            description = "The ranking whose key fields, conditions, weight and sites apply. Default: default.")
    private String rankingName = RankingDefinition.DEFAULT_NAME;

    @Option(
            names = "--where",
            paramLabel = "CONDITION",
            description = "A further condition, such as 'status>=500'. Repeatable.")
    private List<String> conditions = List.of();

    @Mixin
    private QueryOptions options;

    @Override
    public Integer call() throws IOException {
        RankingSpec ranking =
                options.getCoordinators().createClient().get("/v1/rankings", RankingList.class).rankings().stream()
                        .filter(listed -> listed.name().equals(rankingName))
                        .findAny()
                        .orElseThrow(() -> new IOException("there is no ranking '" + rankingName + "'"))
                        .definition();
        var match = new QuerySpec.Match(requireNonNull(ranking.key()), ranking.separator(), key);
        List<String> where = Stream.concat(requireNonNull(ranking.where()).stream(), conditions.stream())
                .toList();
        return options.runQueries(fields.stream()
                .map(field -> new RankingSpec(
                        List.of(field),
                        null,
                        where,
                        ranking.weight(),
                        null,
                        null,
                        null,
                        null,
                        null,
                        ranking.sites(),
                        null))
                .map(projection -> options.createQuery(projection, List.of(match)))
                .toList());
    }
}
