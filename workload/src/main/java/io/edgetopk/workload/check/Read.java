package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;

/**
 * An answer that a reader received.
 *
 * @param readerId names one sequential reader: a polling loop or a subscription
 * @param startedAtMs when the request was sent; for an event of a stream, when the stream was requested
 * @param completedAtMs when the answer arrived
 */
public record Read(String readerId, long startedAtMs, long completedAtMs, TopK answer) {}
