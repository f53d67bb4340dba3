package io.edgetopk.workload.check;

/** The events of one log that follow the first {@code start} events, up to the watermark {@code end}. */
public record EventRange(long start, long end) {}
