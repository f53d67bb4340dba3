package io.edgetopk.cli;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a ranking or a query takes from each record, and at which sites. */
final class ProjectionOptions {
    @Option(
            names = "--key",
            split = ",",
            paramLabel = "FIELD",
            description =
                    "The fields that form the key, such as host,path, client, or client/24 for its network. Default: key.")
    List<String> key;

    @Option(names = "--separator", paramLabel = "TEXT", description = "Joins the fields of --key. Default: none.")
    String separator;

    @Option(
            names = "--where",
            paramLabel = "CONDITION",
            description =
                    "Count only records that meet it, such as 'status>=500', 'path^=/video/', 'path$=.mp4', 'path!*=live' or 'host in a,b'. Repeatable.")
    List<String> where;

    @Option(names = "--weight", paramLabel = "FIELD", description = "Sum this field, such as bytes, in place of 1.")
    String weight;

    @Option(
            names = "--sites",
            split = ",",
            paramLabel = "LABEL=VALUE",
            description = "Rank only the sites with all of these labels, such as region=asia. Default: all sites.")
    List<String> siteLabels;

    /** Returns null without {@code --sites}. */
    @Nullable
    Map<String, String> getSites() {
        return siteLabels == null ? null : parseLabels(siteLabels);
    }

    /** A repeated name is an error: keeping its last value would silently rank one region in place of two. */
    private static Map<String, String> parseLabels(List<String> texts) {
        var labels = new TreeMap<String, String>();
        for (String text : texts) {
            String[] parts = text.split("=", 2);
            if (parts.length < 2 || labels.put(parts[0], parts[1]) != null) {
                throw new IllegalArgumentException(
                        "--sites has '" + text + "'; expected LABEL=VALUE, with each label once");
            }
        }
        return labels;
    }
}
