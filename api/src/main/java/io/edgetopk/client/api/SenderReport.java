package io.edgetopk.client.api;

import org.jspecify.annotations.Nullable;

/**
 * The body of {@code PUT /v1/senders/ID}, by which a shipper tells its site how current one followed log is.
 *
 * @param name the host and the path of the log
 * @param process the same for all logs of one running shipper
 * @param lagMs the time since the log was last shipped to its end, or null if this process has not reached its end yet
 */
public record SenderReport(
        String name, String process, @Nullable Long lagMs) {}
