package io.edgetopk.benchmarks.wan;

import java.util.Map;

/** The figures of one scenario and seed. {@code baselines} is empty unless they were run. */
record ScenarioResult(String name, long seed, ProtocolResult protocol, Map<String, Cost> baselines) {}
