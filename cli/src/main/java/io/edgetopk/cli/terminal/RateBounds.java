package io.edgetopk.cli.terminal;

import static io.edgetopk.cli.terminal.TerminalText.formatCompact;

/** Bounds on a mean rate per second. */
record RateBounds(double min, double max) {
    /** Returns {@code 69.0 ±5.0}, or only the upper bound if the error is over half of the value. */
    String format() {
        double error = (max - min) / 2;
        if (error > min) {
            return "<" + formatCompact(max);
        }
        return formatCompact(min + error) + (error == 0 ? "" : " ±" + formatCompact(error));
    }
}
