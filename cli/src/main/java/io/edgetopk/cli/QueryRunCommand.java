package io.edgetopk.cli;

import io.edgetopk.client.api.RankingSpec;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "query", description = "Rank a past interval exactly, by any fields that the sites retain.")
final class QueryRunCommand implements Callable<Integer> {
    @Mixin
    private ProjectionOptions projection;

    @Mixin
    private QueryOptions options;

    @Override
    public Integer call() throws IOException {
        var ranking = new RankingSpec(
                projection.key,
                projection.separator,
                projection.where,
                projection.weight,
                null,
                null,
                null,
                null,
                null,
                projection.getSites(),
                null);
        return options.runQueries(List.of(options.createQuery(ranking, List.of())));
    }
}
