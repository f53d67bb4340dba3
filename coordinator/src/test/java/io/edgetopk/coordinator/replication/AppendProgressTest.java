package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerStreamTracer;
import org.junit.jupiter.api.Test;

class AppendProgressTest {
    private final AppendProgress progress = new AppendProgress();
    private final ServerStreamTracer stream = progress.newServerStreamTracer(
            RaftServerProtocolServiceGrpc.getAppendEntriesMethod().getFullMethodName(), new Metadata());

    @Test
    void oneSlowAppendIsProgress() {
        assertThatCode(() -> receiveBytes(false)).doesNotThrowAnyException();
    }

    @Test
    void heartbeatsAreNoProgress() {
        assertThatThrownBy(() -> receiveBytes(true)).hasMessageContaining("has stayed at appliedIndex=5");
    }

    private void receiveBytes(boolean areSeparateMessages) {
        var watchdog = new ProgressWatchdog();
        for (int second = 0; second < 120; second++) {
            if (second == 0 || areSeparateMessages) {
                stream.inboundMessage(second);
            }
            stream.inboundWireSize(100);
            watchdog.checkProgress(5, progress.takeMaxBytes(), 9, 1000L * second);
        }
    }
}
