package io.edgetopk.coordinator.replication.patch;

import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * Makes the vote of an empty log count while {@code isFenceTrusted}. Ratis ignores such a vote, because the replica may have
 * lost committed entries, and counts any whose reply omits the voter's last entry.
 */
public record EmptyLogVoter(BooleanSupplier isFenceTrusted) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        ServerCall<Q, R> interceptedCall = new SimpleForwardingServerCall<>(call) {
            @Override
            @SuppressWarnings("unchecked") // R is RequestVoteReplyProto.
            public void sendMessage(R reply) {
                if (reply instanceof RequestVoteReplyProto vote
                        && vote.getLastEntry().getTerm() == 0
                        && isFenceTrusted.getAsBoolean()) {
                    super.sendMessage((R) vote.toBuilder().clearLastEntry().build());
                } else {
                    super.sendMessage(reply);
                }
            }
        };
        return next.startCall(interceptedCall, headers);
    }
}
