package io.edgetopk.protocol.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import io.edgetopk.protocol.certificate.Verifier;
import io.edgetopk.protocol.planner.Targets.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NamingPolicyTest {
    private static final Locators FUNCTION = new Locators(1, 4);

    /** Each further name would cost a plan, also at rest. */
    @Test
    void onlyTheLargestNameUnderAMarkedLocatorTakesItsTarget() {
        Key locator = FUNCTION.computeLocator(Key.of("/videos/0"));
        List<Key> names = IntStream.range(0, 1000)
                .mapToObj(index -> Key.of("/videos/" + index))
                .filter(name -> FUNCTION.computeLocator(name).equals(locator))
                .limit(5)
                .toList();
        List<Bounds> candidates = new ArrayList<>(List.of(new Bounds(locator, 100, 0, 100, 0)));
        names.forEach(name -> candidates.add(new Bounds(name, 100 - candidates.size(), 50, 100, 0)));
        PlannerInput input =
                createInput(new VerificationResult(1, candidates, true, Set.of(locator), 0, null, 6, false));
        var planner = new Planner(tasks -> tasks.forEach(Runnable::run));
        var policy = new NamingPolicy();
        var targets = new Targets(
                new Limits(1, 100, false), Map.of(locator, new Target(SlackLevel.EXACT, null, 0)), Map.of());
        assertThat(policy.completeTargets(input, planner, targets, FUNCTION).markedLocators())
                .contains(locator);

        for (int update = 0; update < 3; update++) {
            policy.prepareUpdate(input, planner, FUNCTION);
        }

        assertThat(planner.refreshTargets().watchList()).containsOnlyKeys(names.get(0));
    }

    private static PlannerInput createInput(VerificationResult result) {
        var keys = new Verifier(new DormantKeys(), FUNCTION).getKeyTable();
        return new PlannerInput(List.of(), keys, result, result, false, 100, 0, true, Map.of(), 1, 1000, 0);
    }
}
