package io.edgetopk.workload.check;

import java.util.ArrayList;
import java.util.List;

/** Collects violations. One fault can break every later version, so only the first few of each promise are kept. */
public final class Violations {
    private static final int MAX_KEPT_PER_PROMISE = 10;

    private final List<Violation> kept = new ArrayList<>();

    public synchronized void add(Promise promise, String message) {
        if (kept.stream().filter(violation -> violation.promise() == promise).count() < MAX_KEPT_PER_PROMISE) {
            kept.add(new Violation(promise, message));
        }
    }

    void add(Violation violation) {
        add(violation.promise(), violation.message());
    }

    void addAll(List<Violation> violations) {
        violations.forEach(this::add);
    }

    public synchronized List<Violation> toList() {
        return List.copyOf(kept);
    }
}
