package io.edgetopk.coordinator.replication;

import java.util.Optional;
import java.util.function.Function;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/** Ends a gRPC call at its first request for which {@code findRefusal} returns a reason. */
record RequestFilter(Function<Object, Optional<String>> findRefusal) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            private boolean isRefused;

            @Override
            public void onMessage(Q request) {
                if (isRefused) {
                    return;
                }
                Optional<String> refusal = findRefusal.apply(request);
                isRefused = refusal.isPresent();
                refusal.ifPresentOrElse(
                        reason -> call.close(Status.UNAVAILABLE.withDescription(reason), new Metadata()),
                        () -> super.onMessage(request));
            }

            @Override
            public void onHalfClose() {
                if (!isRefused) {
                    super.onHalfClose();
                }
            }
        };
    }
}
