package io.edgetopk.site.storage.disk;

import java.io.IOException;

/** Acknowledged data is damaged or missing. Retrying does not help, and the data is never skipped. */
public final class CorruptDataException extends IOException {
    private static final long serialVersionUID = 1L;

    public CorruptDataException(String cause) {
        super("saved data is corrupt: " + cause
                + ". Restore the data directory from a mirror, or empty it and run `edgetopk sites reset`");
    }

    static CorruptDataException forInvalidBlock(String fileName, long offset) {
        return new CorruptDataException("file " + fileName + " has no valid block at offset=" + offset);
    }
}
