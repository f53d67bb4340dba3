package io.edgetopk.site.mirror;

import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.IOException;
import java.util.List;

/** The files of a copy, as a disk of their own. They have a prefix on the real disk until they are installed. */
final class StagedDisk implements Disk {
    static final String PREFIX = "staged-";

    interface Installer {
        void removePrefixes() throws IOException;
    }

    private final Disk disk;
    private String prefix = PREFIX;

    StagedDisk(Disk disk) {
        this.disk = disk;
    }

    /** Holds off the background tasks of a store that is open on this disk while its files change their names. */
    synchronized void install(Installer installer) throws IOException {
        installer.removePrefixes();
        prefix = "";
    }

    @Override
    public synchronized List<String> listFiles() throws IOException {
        return disk.listFiles().stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()))
                .toList();
    }

    @Override
    public synchronized DiskFile createFile(String name) throws IOException {
        return disk.createFile(prefix + name);
    }

    @Override
    public synchronized DiskFile openFile(String name) throws IOException {
        return disk.openFile(prefix + name);
    }

    @Override
    public synchronized void renameFile(String sourceName, String targetName) throws IOException {
        disk.renameFile(prefix + sourceName, prefix + targetName);
    }

    @Override
    public synchronized void deleteFile(String name) throws IOException {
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
