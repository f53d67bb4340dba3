package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.link.KeyNames;
import io.edgetopk.protocol.link.Lane;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Defers the decoding of one session's keys. The routine frames are decoded in order before any other use of the session's
 * {@link KeyNames}, so the deferral changes no frame.
 */
final class ReportKeyDecoder {
    /** The keys of one frame. */
    final class Keys {
        private final Supplier<List<Key>> source;
        private @Nullable List<Key> decoded;

        private Keys(Supplier<List<Key>> source) {
            this.source = source;
        }

        boolean isDecoded() {
            return decoded != null || error != null;
        }

        /** Returns null if this frame or one that was decoded before it is malformed. See {@link #getError}. */
        @Nullable
        List<Key> decode() {
            if (!isDecoded()) {
                decodeRoutineFrames();
                decodeFrame();
            }
            return decoded;
        }

        private void decodeFrame() {
            try {
                decoded = isDecoded() ? decoded : source.get();
            } catch (MalformedDataException exception) {
                error = String.valueOf(exception.getMessage());
            }
        }
    }

    private final KeyNames names;
    private final Queue<Keys> routineFrames = new ArrayDeque<>(1);
    private @Nullable String error;

    ReportKeyDecoder(KeyNames names) {
        this.names = names;
    }

    /** Returns the names, with those of every routine frame so far. */
    KeyNames getNames() {
        decodeRoutineFrames();
        return names;
    }

    @Nullable
    String getError() {
        return error;
    }

    /** Takes the keys of the next frame of {@code lane}. */
    Keys addFrame(byte[] keyNames, Lane lane) {
        if (lane == Lane.BULK) {
            return new Keys(getNames().deferBulkKeys(keyNames));
        } else if (keyNames.length == 0) {
            return new Keys(List::of);
        }
        Keys keys = new Keys(() -> names.decodeKeys(keyNames, lane));
        routineFrames.add(keys);
        return keys;
    }

    private void decodeRoutineFrames() {
        while (!routineFrames.isEmpty()) {
            routineFrames.remove().decodeFrame();
        }
    }
}
