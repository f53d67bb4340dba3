package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Rule;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rules that every site should have. A site's plan is the difference between these and its certificate.
 *
 * @param watchList the most important keys first
 */
public record Targets(Limits limits, Map<Key, Target> watchList) {
    /** A {@link Rule} that names its predecessor by key. */
    public record Target(int guard, @Nullable Key predecessor, int slack) {}
}
