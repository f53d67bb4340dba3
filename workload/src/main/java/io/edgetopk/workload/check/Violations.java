package io.edgetopk.workload.check;

import java.util.ArrayList;
import java.util.List;

/** Collects violations. One fault can break every later version, so only the first few of each promise are kept. */
public final class Violations {
    private static final int MAX_KEPT_PER_PROMISE = 10;

    private final List<Violation> kept;
    private final String prefix;

    public Violations() {
        this(new ArrayList<>(), "");
    }

    private Violations(List<Violation> kept, String prefix) {
        this.kept = kept;
        this.prefix = prefix;
    }

    /** Returns a view that adds to this collection, with {@code newPrefix} before each message. */
    Violations withPrefix(String newPrefix) {
        return new Violations(kept, newPrefix);
    }

    public void add(Promise promise, String message) {
        synchronized (kept) {
            if (kept.stream()
                            .filter(violation -> violation.promise() == promise)
                            .count()
                    < MAX_KEPT_PER_PROMISE) {
                kept.add(new Violation(promise, prefix + message));
            }
        }
    }

    void add(Violation violation) {
        add(violation.promise(), violation.message());
    }

    void addAll(List<Violation> violations) {
        violations.forEach(this::add);
    }

    public List<Violation> toList() {
        synchronized (kept) {
            return List.copyOf(kept);
        }
    }
}
