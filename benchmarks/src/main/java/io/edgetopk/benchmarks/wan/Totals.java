package io.edgetopk.benchmarks.wan;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Named counters that only grow. A run keeps a copy of them for each second. */
final class Totals {
    /** Of the connected sites, in both directions. IP bytes include the headers, and payload only the frames. */
    static final String MESSAGES = "messages";

    static final String IP_BYTES = "IP bytes";
    static final String UDP_BYTES = "UDP bytes";
    static final String PACKETS = "packets";
    static final String DATAGRAMS = "datagrams";
    static final String UP_BYTES = "payload up";
    static final String DOWN_BYTES = "payload down";

    /** What the frames would cost beyond their payload if no packet were lost, each as a datagram if it fits in one. */
    static final String PACKET_HEADER_BYTES = "packet headers";

    /** Of the cluster. */
    static final String ROUNDS = "rounds";

    static final String PLANS = "plans";
    static final String TICKS = "ticks";
    static final String BUSY_SECONDS = "busy seconds";

    /** The entries at the end of each second, summed over the seconds. */
    static final String ENTRY_SECONDS = "entry seconds";

    private final Map<String, Double> values = new TreeMap<>();

    double get(String name) {
        return values.getOrDefault(name, 0.0);
    }

    void add(String name, double amount) {
        values.merge(name, amount, Double::sum);
    }

    void set(String name, double value) {
        values.put(name, value);
    }

    /** Returns the rest of each name that starts with {@code prefix}, in order. */
    List<String> listSuffixes(String prefix) {
        return values.keySet().stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()))
                .toList();
    }

    Totals subtract(Totals earlier) {
        var difference = new Totals();
        values.forEach((name, value) -> difference.set(name, value - earlier.get(name)));
        return difference;
    }

    Totals copy() {
        return subtract(new Totals());
    }
}
