package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftNodeTest {
    /** This is what a thread sees if it reads the leader's state before a step-down, and the term after it. */
    @Test
    void leaderWhoseTermHasJustEndedReplicatesToNoPeer(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.startGroup("a");
            RaftNode node = group.getNode("a");
            AtomicLong term = group.getTermVariable("a");

            // The lock keeps Ratis from appending an entry with that term.
            synchronized (node.getDivision()) {
                term.incrementAndGet();
                try {
                    assertThat(node.isReplicatingTo("b", Long.MAX_VALUE)).isFalse();
                } finally {
                    term.decrementAndGet();
                }
            }
        }
    }
}
