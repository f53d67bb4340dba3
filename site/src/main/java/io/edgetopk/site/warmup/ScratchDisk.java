package io.edgetopk.site.warmup;

import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Files on the heap, for one thread. */
final class ScratchDisk implements Disk {
    private final Map<String, DiskFile> files = new TreeMap<>();

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public DiskFile createFile(String name) throws IOException {
        files.put(name, new ScratchFile());
        return openFile(name);
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        DiskFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        files.put(targetName, openFile(sourceName));
        deleteFile(sourceName);
    }

    @Override
    public void deleteFile(String name) {
        files.remove(name);
    }

    @Override
    public void syncDirectory() {}

    @Override
    public long getUsableBytes() {
        return Integer.MAX_VALUE;
    }

    @Override
    public void close() {}

    private static final class ScratchFile implements DiskFile {
        private ByteWriter content = new ByteWriter();

        @Override
        public long getSize() {
            return content.getSize();
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            if (position + length > getSize()) {
                throw new EOFException("the file ends before position=" + (position + length));
            }
            System.arraycopy(content.getBytes(), (int) position, target, offset, length);
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) {
            content.reserve(Math.toIntExact(Math.max(0, position + length - getSize())));
            System.arraycopy(source, offset, content.getBytes(), (int) position, length);
        }

        @Override
        public void truncate(long size) {
            byte[] kept = Arrays.copyOf(content.getBytes(), (int) Math.min(size, getSize()));
            content = new ByteWriter();
            content.writeBytes(kept, 0, kept.length);
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
