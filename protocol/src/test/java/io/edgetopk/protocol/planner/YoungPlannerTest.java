package io.edgetopk.protocol.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import io.edgetopk.protocol.certificate.Verifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class YoungPlannerTest {
    private static final int K = 2;
    private static final long KTH_COUNT = 900;
    private static final long TIED_COUNT = 700;

    private final YoungPlanner planner = new YoungPlanner();
    private Targets targets = Targets.NONE;

    /** Otherwise the seventh and the eighth key would replace each other in every round. */
    @Test
    void roundKeepsTheKeysThatThePreviousOneHasResolved() {
        runPlanner(7);
        assertThat(targets.watchList()).hasSize(3 * K);
        runPlanner(7);
        assertThat(verifyKeys(8).unprovedKeys()).containsExactly(createKey(7));

        runPlanner(8);

        assertThat(verifyKeys(8).unprovedKeys()).isEmpty();
    }

    private void runPlanner(int keyCount) {
        VerificationResult result = verifyKeys(keyCount);
        var keys = new Verifier(new DormantKeys(), Locators.createForCluster(1)).getKeyTable();
        var input = new PlannerInput(List.of(), keys, result, result, false, 100, 0, true, Map.of(), 1, 1000, 0);
        targets =
                planner.chooseTargets(input, targets, new Limits(1, 100, false)).orElseThrow();
    }

    /** The keys after rank k are tied. A watched key is exact, and the upper bound of any other exceeds the k-th count. */
    private VerificationResult verifyKeys(int keyCount) {
        List<Bounds> candidates = new ArrayList<>();
        Set<Key> unprovedKeys = new HashSet<>();
        for (int index = 0; index < keyCount; index++) {
            Key key = createKey(index);
            long count = index < K ? KTH_COUNT * (K - index) : TIED_COUNT;
            boolean isWatched = targets.watchList().containsKey(key);
            candidates.add(new Bounds(key, count, count, isWatched ? count : count + KTH_COUNT / 2, 0));
            if (!isWatched) {
                unprovedKeys.add(key);
            }
        }
        return new VerificationResult(K, candidates, true, unprovedKeys, 0, null, keyCount, false);
    }

    private static Key createKey(int index) {
        return Key.of("/videos/channel-" + index + "/playlist.m3u8");
    }
}
