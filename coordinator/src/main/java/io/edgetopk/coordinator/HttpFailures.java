package io.edgetopk.coordinator;

import io.edgetopk.coordinator.replication.Futures;
import io.edgetopk.coordinator.replication.UnavailableException;
import io.edgetopk.transport.http.HttpException;
import java.util.concurrent.CompletableFuture;

/** Turns failures of the replica into HTTP errors. */
final class HttpFailures {
    private HttpFailures() {}

    /** Returns {@code future} with an {@link UnavailableException} replaced by the given error response. */
    static <T> CompletableFuture<T> mapUnavailable(CompletableFuture<T> future, int status, String code) {
        return future.exceptionallyCompose(error -> CompletableFuture.failedFuture(
                Futures.unwrapError(error) instanceof UnavailableException cause
                        ? new HttpException(status, code, String.valueOf(cause.getMessage()))
                        : error));
    }
}
