package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** Sends the requests of several partitions to the site concurrently. */
record KafkaRequests(ExecutorService executor) {
    interface Task<T> {
        void run(T target) throws IOException;
    }

    /** Returns the refusals of the site, once every task has ended. Any other failure is thrown. */
    <T> Map<T, ApiException> runConcurrently(Collection<T> targets, Task<T> task) throws IOException {
        Map<T, ApiException> refusals = new ConcurrentHashMap<>();
        List<Callable<Boolean>> calls = targets.stream()
                .<Callable<Boolean>>map(target -> () -> {
                    try {
                        task.run(target);
                    } catch (ApiException e) {
                        refusals.put(target, e);
                    }
                    return true;
                })
                .toList();
        try {
            for (Future<Boolean> call : executor.invokeAll(calls)) {
                call.get();
            }
        } catch (ExecutionException | InterruptedException e) {
            throw Shipper.convertFailure(e);
        }
        return refusals;
    }
}
