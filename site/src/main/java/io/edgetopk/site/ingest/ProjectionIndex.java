package io.edgetopk.site.ingest;

import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.KeyFields;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.site.storage.ActiveProjections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Some projections, grouped so that each field of a record is tested, weighed
 * and joined into a key once, however many of them use it. A projection's bit in a mask is its index here. Immutable.
 */
final class ProjectionIndex {

    private record Cached(Set<RecordProjection> projections, ProjectionIndex index) {}

    /** A process has one site, whose projections change only with its rankings. */
    private static volatile @Nullable Cached latest;

    private final List<RecordProjection> projections;
    private final List<FieldConditions> conditions;
    private final List<String> fieldNames;
    private final Map<KeyFields, long[]> usersByKey = new LinkedHashMap<>();
    private final Map<String, long[]> usersByWeightField = new LinkedHashMap<>();

    ProjectionIndex(List<RecordProjection> projections) {
        this.projections = projections;
        conditions = projections.stream()
                .flatMap(projection -> projection.conditions().stream())
                .map(Condition::field)
                .distinct()
                .map(field -> new FieldConditions(field, projections))
                .toList();
        for (int index = 0; index < projections.size(); index++) {
            RecordProjection projection = projections.get(index);
            addUser(usersByKey, projection.key(), index);
            if (projection.weightField() != null) {
                addUser(usersByWeightField, projection.weightField(), index);
            }
        }
        Set<String> names = new LinkedHashSet<>(usersByWeightField.keySet());
        usersByKey.keySet().forEach(key -> names.addAll(key.names()));
        conditions.forEach(field -> names.add(field.getFieldName()));
        fieldNames = List.copyOf(names);
    }

    /** Returns the index of {@code active} without {@link RecordProjection#KEY}, which every batch supplies. */
    static ProjectionIndex getFor(ActiveProjections active) {
        Cached cached = latest;
        if (cached == null || !cached.projections().equals(active.projections())) {
            cached = new Cached(
                    active.projections(),
                    new ProjectionIndex(active.projections().stream()
                            .filter(projection -> !projection.equals(RecordProjection.KEY))
                            .toList()));
            latest = cached;
        }
        return cached.index();
    }

    List<RecordProjection> getProjections() {
        return projections;
    }

    /** Returns the fields that a record must be parsed with. */
    List<String> getFieldNames() {
        return fieldNames;
    }

    List<FieldConditions> getConditions() {
        return conditions;
    }

    Map<KeyFields, long[]> getUsersByKey() {
        return usersByKey;
    }

    Map<String, long[]> getUsersByWeightField() {
        return usersByWeightField;
    }

    private <K> void addUser(Map<K, long[]> users, K key, int index) {
        Masks.setBit(users.computeIfAbsent(key, unused -> Masks.createEmpty(projections.size())), index);
    }
}
