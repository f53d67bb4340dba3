import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.site.mirror.MirrorProtocol;
import io.edgetopk.site.mirror.Replica;
import io.edgetopk.site.storage.*;
import java.io.ByteArrayOutputStream;
import java.nio.file.*;
import java.util.*;

/**
 * Wrote the files beside it with release 0.1.0: {@code java -cp edgetopk.jar WriteFixture.java .}
 *
 * <p>{@code site} has 40 batches. {@code mirror} has the first 20, and {@code frames} holds the log from there on.
 * {@code log-only} has the first 4, and no snapshot of them.
 */
public class WriteFixture {
    public static void main(String[] args) throws Exception {
        Path root = Path.of(args[0]);
        var settings = new StoreSettings(4 << 20, 48, 512, 1024);
        try (var disk = FileDisk.open(root.resolve("site"));
                SiteStore store = SiteStore.open(disk, settings, Runnable::run, new SplittableRandom(1))) {
            store.saveRegistrationAndSync(new SiteLog.Registration(0x1122334455667788L, 3, false));
            // The lowest two of these 4,098 ranges are dropped.
            var sparse = new EventBatch();
            sparse.reset("sparse".getBytes(UTF_8));
            for (int index = 0; index < 4098; index++) {
                sparse.addKey(0, 6);
                sparse.setLastEventSource("sparse.log", 2 * index, 2 * index + 1);
            }
            store.append(sparse, AppendResult.Saved.class::cast);
            store.commit();
            store.maintain();
            long position = 0;
            for (int batchIndex = 0; batchIndex < 40; batchIndex++) {
                if (batchIndex == 20) {
                    position = store.getEnd().position();
                    store.retainFrames(position);
                    copyToMirror(store, root.resolve("mirror"), settings);
                }
                if (batchIndex % 7 == 0) {
                    store.sealCut();
                }
                store.append(createBatch(batchIndex), AppendResult.Saved.class::cast);
                store.commit();
                store.maintain();
            }
            var frames = new ByteArrayOutputStream();
            while (position + frames.size() < store.getEnd().position()) {
                frames.writeBytes(store.readFrames(position + frames.size(), 1 << 20).orElseThrow());
            }
            Files.write(root.resolve("frames"), frames.toByteArray());
        }
        try (var disk = FileDisk.open(root.resolve("log-only"));
                SiteStore store = SiteStore.open(
                        disk, new StoreSettings(4 << 20, 1000, 2048, 1 << 20), Runnable::run, new SplittableRandom(1))) {
            store.saveRegistrationAndSync(new SiteLog.Registration(0x1122334455667788L, 3, false));
            for (int batchIndex = 0; batchIndex < 4; batchIndex++) {
                store.append(createBatch(batchIndex), AppendResult.Saved.class::cast);
                store.commit();
            }
        }
    }

    static EventBatch createBatch(int batchIndex) {
        var batch = new EventBatch();
        var text = new StringBuilder();
        for (int index = 0; index < 10; index++) {
            text.append(index < 3 ? "/hot-" + index : "/k%04d".formatted((batchIndex * 7 + index) % 150));
        }
        batch.reset(text.toString().getBytes(UTF_8));
        for (int index = 0; index < 10; index++) {
            batch.addKey(6 * index, 6);
            if (batchIndex % 2 == 1) {
                batch.setLastEventSource("file-" + batchIndex % 6, 10 * batchIndex + index, 10 * batchIndex + index + 1);
            }
        }
        if (batchIndex % 2 == 0) {
            batch.setProducer("producer-" + batchIndex % 10, batchIndex / 10 + 1, 1000 + batchIndex);
        }
        return batch;
    }

    static void copyToMirror(SiteStore store, Path directory, StoreSettings settings) throws Exception {
        Files.createDirectories(directory);
        for (ReplicatedLog.ExportedFile file : store.exportFiles()) {
            byte[] bytes = new byte[(int) file.size()];
            file.file().read(0, bytes, 0, bytes.length);
            Files.write(directory.resolve(file.name()), bytes);
        }
        try (var disk = FileDisk.open(directory);
                Replica replica = Replica.open(disk, settings, Runnable::run, () -> {})) {
            new MirrorProtocol("s1", disk, replica, new SplittableRandom(1)).close();
        }
    }
}
