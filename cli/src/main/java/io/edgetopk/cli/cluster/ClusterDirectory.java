package io.edgetopk.cli.cluster;

import static java.util.stream.Collectors.joining;

import io.edgetopk.files.Directories;
import io.edgetopk.files.PrivateDirectories;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The locked data directory of a local cluster, and the commands of its nodes. It holds one directory per node, named
 * by the node's id, {@code logs/} and {@code tls/}.
 */
public final class ClusterDirectory implements AutoCloseable {
    private static final String LINK_OPTION = "--link-kbit";

    /** Pacing new keys to a wide-area link would only delay the answer on loopback. */
    private static final String LOOPBACK_KILOBITS_PER_SECOND = "8000";

    private final Path root;
    private final ClusterCertificates certificates;
    private final FileChannel lockChannel;
    private ClusterLayout layout;

    private ClusterDirectory(Path root, FileChannel lockChannel, ClusterLayout layout) {
        this.root = root;
        this.certificates = new ClusterCertificates(root.resolve("tls"));
        this.lockChannel = lockChannel;
        this.layout = layout;
    }

    /** Creates or reopens the directory, checks that its ports are free, and issues any missing certificates. */
    public static ClusterDirectory open(ClusterSettings settings) throws IOException {
        Path root = settings.dataDirectory();
        PrivateDirectories.createOrRestrict(root);
        FileChannel lockChannel =
                FileChannel.open(root.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (!tryLock(lockChannel)) {
                throw new IOException("data directory " + root + " is locked by another running cluster");
            }
            ClusterLayout layout = ClusterLayout.resolve(settings);
            Ports.checkAvailable(layout.getAllPorts());
            var directory = new ClusterDirectory(root, lockChannel, layout);
            Files.deleteIfExists(directory.getManifestFile());
            Directories.createIfAbsent(root.resolve("logs"));
            directory.certificates.issueMissing(
                    NodeRole.COORDINATOR, listAll(layout.coordinatorCount(), ClusterDirectory::getCoordinatorId));
            directory.certificates.issueMissing(
                    NodeRole.SITE, listAll(layout.siteCount(), ClusterDirectory::getSiteId));
            directory.certificates.issueMissing(
                    NodeRole.MIRROR,
                    directory.getMirrors().stream().map(NodeSpec::id).toList());
            layout.withStoredArguments(root).saveTo(root);
            return directory;
        } catch (IOException | RuntimeException e) {
            lockChannel.close();
            throw e;
        }
    }

    public List<NodeSpec> getCoordinators() {
        List<String> prefix = JavaCommand.createPrefix("coordinator");
        String peers =
                joinPerCoordinator(index -> getCoordinatorId(index) + "=" + toAddress(layout.getRaftPort(index)));
        return listAll(layout.coordinatorCount(), index -> {
            var arguments = new ArrayList<>(List.of("--site-listen", toAddress(layout.getSiteLinkPort(index))));
            arguments.addAll(List.of("--peers", peers, "--k", Integer.toString(layout.k())));
            arguments.addAll(layout.coordinatorArguments());
            if (layout.exactCounts() && !arguments.contains("--exact-counts")) {
                arguments.add("--exact-counts");
            }
            return createSpec(prefix, getCoordinatorId(index), layout.getCoordinatorPort(index), arguments);
        });
    }

    public List<NodeSpec> getSites() {
        List<String> prefix = JavaCommand.createPrefix("site");
        String coordinators = joinPerCoordinator(index -> toAddress(layout.getSiteLinkPort(index)));
        return listAll(layout.siteCount(), index -> {
            var arguments = new ArrayList<>(List.of("--coordinators", coordinators));
            for (int mirrorIndex = 0; mirrorIndex < layout.mirrorCount(); mirrorIndex++) {
                arguments.addAll(List.of("--mirror", toAddress(layout.getMirrorLinkPort(index, mirrorIndex))));
            }
            if (layout.siteArguments().stream().noneMatch(argument -> argument.startsWith(LINK_OPTION))) {
                arguments.addAll(List.of(LINK_OPTION, LOOPBACK_KILOBITS_PER_SECOND));
            }
            arguments.addAll(layout.siteArguments());
            return createSpec(prefix, getSiteId(index), layout.getSitePort(index), arguments);
        });
    }

    public List<NodeSpec> getMirrors() {
        List<String> prefix = JavaCommand.createPrefix("mirror");
        return listAll(layout.siteCount() * layout.mirrorCount(), index -> {
            int siteIndex = index / layout.mirrorCount();
            int mirrorIndex = index % layout.mirrorCount();
            return createSpec(
                    prefix,
                    getSiteId(siteIndex) + ".m" + (mirrorIndex + 1),
                    layout.getMirrorPort(siteIndex, mirrorIndex),
                    List.of("--site-listen", toAddress(layout.getMirrorLinkPort(siteIndex, mirrorIndex))));
        });
    }

    boolean isInitialized() {
        return layout.initialized();
    }

    void markInitialized() throws IOException {
        layout = layout.toInitialized();
        layout.saveTo(root);
    }

    void writeManifest(ClusterManifest manifest) throws IOException {
        JsonFiles.writeJsonAtomically(getManifestFile(), manifest);
    }

    /** Deletes the manifest, whose process ids are no longer valid, and releases the lock. */
    @Override
    public void close() throws IOException {
        try (lockChannel) {
            Files.deleteIfExists(getManifestFile());
        }
    }

    private Path getManifestFile() {
        return root.resolve(ClusterManifest.FILE_NAME);
    }

    private NodeSpec createSpec(List<String> prefix, String id, int httpPort, List<String> arguments) {
        Path dataDirectory = root.resolve(id);
        var command = new ArrayList<>(prefix);
        command.addAll(List.of("--id", id, "--data-dir", dataDirectory.toString(), "--listen", toAddress(httpPort)));
        command.addAll(List.of("--tls-dir", certificates.getNodeDirectory(id).toString()));
        command.addAll(arguments);
        Path logFile = root.resolve("logs").resolve(id + ".log");
        return new NodeSpec(id, URI.create("http://" + toAddress(httpPort)), dataDirectory, logFile, command);
    }

    private String joinPerCoordinator(IntFunction<String> formatter) {
        return IntStream.range(0, layout.coordinatorCount()).mapToObj(formatter).collect(joining(","));
    }

    private static <T> List<T> listAll(int count, IntFunction<T> factory) {
        return IntStream.range(0, count).mapToObj(factory).toList();
    }

    private static String getCoordinatorId(int index) {
        return "c" + (index + 1);
    }

    private static String getSiteId(int index) {
        return "s" + (index + 1);
    }

    private static String toAddress(int port) {
        return Ports.HOST + ":" + port;
    }

    private static boolean tryLock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        }
    }
}
