package io.edgetopk.site.mirror;

import io.edgetopk.site.storage.Disk;
import io.edgetopk.site.storage.DiskFile;
import java.io.IOException;
import java.util.List;

/** The files of {@code disk} whose names start with {@code prefix}, as a disk of their own. */
record PrefixedDisk(Disk disk, String prefix) implements Disk {
    @Override
    public List<String> listFiles() throws IOException {
        return disk.listFiles().stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()))
                .toList();
    }

    @Override
    public DiskFile createFile(String name) throws IOException {
        return disk.createFile(prefix + name);
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        return disk.openFile(prefix + name);
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        disk.renameFile(prefix + sourceName, prefix + targetName);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        disk.deleteFile(prefix + name);
    }

    @Override
    public void syncDirectory() throws IOException {
        disk.syncDirectory();
    }

    @Override
    public long getUsableBytes() throws IOException {
        return disk.getUsableBytes();
    }

    /** Leaves {@code disk} open. */
    @Override
    public void close() {}
}
