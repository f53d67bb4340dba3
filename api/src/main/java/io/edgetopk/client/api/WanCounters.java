package io.edgetopk.client.api;

/** Traffic on the links between sites and coordinators since process start. Bytes include TLS. */
public record WanCounters(long messagesSent, long messagesReceived, long bytesSent, long bytesReceived) {}
