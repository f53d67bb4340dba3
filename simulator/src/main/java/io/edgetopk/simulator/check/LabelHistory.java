package io.edgetopk.simulator.check;

import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The labels with which one site's processes have started. It decides membership without the product's code. */
final class LabelHistory {
    private final List<Map<String, String>> labelsByStart = new ArrayList<>();

    void recordStart(Map<String, String> labels) {
        labelsByStart.add(labels);
    }

    boolean isSelectedNow(RankingDefinition definition) {
        return hasLabels(getLatest(), definition);
    }

    Map<String, String> getLatest() {
        return labelsByStart.isEmpty() ? Map.of() : labelsByStart.get(labelsByStart.size() - 1);
    }

    boolean wasEverSelected(RankingDefinition definition) {
        return isSelectedNow(definition) || labelsByStart.stream().anyMatch(labels -> hasLabels(labels, definition));
    }

    boolean wasAlwaysSelected(RankingDefinition definition) {
        return isSelectedNow(definition) && labelsByStart.stream().allMatch(labels -> hasLabels(labels, definition));
    }

    static boolean hasLabels(Map<String, String> labels, RankingDefinition definition) {
        return definition.siteLabels().entrySet().stream()
                .allMatch(label -> label.getValue().equals(labels.get(label.getKey())));
    }
}
