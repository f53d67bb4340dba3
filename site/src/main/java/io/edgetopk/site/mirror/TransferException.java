package io.edgetopk.site.mirror;

/** A failure that ends one connection and leaves the local log usable, such as a bad message or a full disk. */
final class TransferException extends Exception {
    private static final long serialVersionUID = 1L;

    private final String reason;

    TransferException(String reason) {
        super(reason);
        this.reason = reason;
    }

    TransferException(String action, Exception cause) {
        this(action + ": " + cause.getMessage());
        initCause(cause);
    }

    static TransferException forUnexpected(MirrorMessage message) {
        return new TransferException("unexpected message " + message.getClass().getSimpleName());
    }

    String getReason() {
        return reason;
    }

    /** Tells the peer the reason, and closes {@code connection}. */
    void closeConnection(Connection connection) {
        connection.send(MirrorMessageCodec.encode(new MirrorMessage.Failure(reason)));
        connection.close(reason);
    }
}
