package io.edgetopk.simulator.check;

/** Thrown by a check that the product has failed. The message starts with the name of the promise. */
public final class PromiseViolation extends RuntimeException {
    private static final long serialVersionUID = 1;

    public PromiseViolation(String message) {
        super(message);
    }
}
