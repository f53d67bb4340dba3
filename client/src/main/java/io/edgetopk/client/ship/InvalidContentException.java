package io.edgetopk.client.ship;

import java.io.IOException;

/** The input could be read, but it is corrupt, incomplete or not text. */
final class InvalidContentException extends IOException {
    private static final long serialVersionUID = 1;

    InvalidContentException(String message) {
        super(message);
    }
}
