package io.edgetopk.workload.check;

/** Evidence that a promise was broken. */
public record Violation(Promise promise, String message) {
    @Override
    public String toString() {
        return promise + ": " + message;
    }
}
