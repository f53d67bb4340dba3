package io.edgetopk.site.storage;

import io.edgetopk.site.storage.disk.BackgroundTask;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.Sections;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.table.KeyDictionary;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds the keys of a log that is being replayed to their dictionary, in the background. Events refer to keys only by id, so
 * their replay need not wait. Nothing else may use the dictionary until {@link #finish}.
 */
final class KeyReplay {
    private static final int CHUNK_BYTES = 256 << 10;

    /** One task adds its chunk while the others decompress theirs. */
    private static final int MAX_TASK_COUNT = 3;

    private record Section(int keyCount, ByteReader keys) {}

    private final KeyDictionary dictionary;
    private final StoreDirectory directory;
    private final Deque<BackgroundTask<Boolean>> tasks = new ArrayDeque<>();
    private final ByteWriter chunk = new ByteWriter();

    KeyReplay(KeyDictionary dictionary, StoreDirectory directory) {
        this.dictionary = dictionary;
        this.directory = directory;
        dictionary.startLoading();
    }

    /** Consumes a section with the next {@code keyCount} keys from {@code input}. */
    void addSection(ByteReader input, int keyCount) throws IOException {
        chunk.writeVarint(keyCount);
        Sections.copySection(input, chunk);
        if (chunk.getSize() >= CHUNK_BYTES) {
            if (tasks.size() == MAX_TASK_COUNT) {
                tasks.removeFirst().getResult();
            }
            var task = new Task(new ByteReader(chunk.toByteArray(), 0, chunk.getSize()), tasks.peekLast());
            tasks.add(directory.startTask(task::addKeys));
            chunk.clear();
        }
    }

    /** Returns when the dictionary has all keys, and can find them. */
    void finish() throws IOException {
        new Task(chunk.toReader(), tasks.peekLast()).addKeys();
        dictionary.finishLoading();
    }

    private final class Task {
        private final ByteReader input;

        /** Cleared after use, or the latest task would keep all chunks in memory. */
        private @Nullable BackgroundTask<Boolean> previous;

        Task(ByteReader input, @Nullable BackgroundTask<Boolean> previous) {
            this.input = input;
            this.previous = previous;
        }

        boolean addKeys() throws IOException {
            List<Section> sections = new ArrayList<>();
            while (input.hasRemaining()) {
                sections.add(new Section(input.readVarintAsInt(), Sections.readSection(input)));
            }
            if (previous != null) {
                previous.getResult();
                previous = null;
            }
            sections.forEach(section -> dictionary.readKeys(section.keys(), section.keyCount()));
            return true;
        }
    }
}
