package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** An open bug: a follower exits while the leader's copies of a slow append fill its link. The test asserts that symptom. */
final class KnownSlowAppendTest {
    private static final int LINK_BYTES_PER_SECOND = 62_500;
    private static final int COPY_SECONDS = 40;

    /** The leader repeats an append after 30 s, so its copies arrive before the next entry. */
    @Test
    void knownBugCopiesOfASlowAppendEndTheFollower() {
        var watchdog = new ProgressWatchdog();
        assertThatThrownBy(() -> {
                    for (long second = 0; second < 3 * COPY_SECONDS; second++) {
                        watchdog.checkProgress(5, second % COPY_SECONDS * LINK_BYTES_PER_SECOND, 9, second * 1_000);
                    }
                })
                .hasMessageContaining("appliedIndex=5");
    }
}
