package io.edgetopk.cli.fault;

import io.edgetopk.cli.cluster.NodeSpec;
import io.edgetopk.cli.cluster.Ports;
import io.edgetopk.cli.fault.ProxyRoute.Direction;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Puts a {@link ProxyRoute} between every pair of nodes that talk to each other. HTTP clients are not affected.
 *
 * <p>Replicas must agree on each other's addresses, so a proxy cannot simply have another port. Instead, coordinator
 * {@code c1} is called {@code c1.test}, and each node has its own hosts file. That file maps the node's own name to
 * 127.0.0.1, and all other names to a loopback address of that node's own, where its proxies listen on the real ports.
 */
final class ProxyNetwork implements Closeable {
    /** What the nodes set on site links. Raft connections have none. */
    private static final Duration LINK_USER_TIMEOUT = Duration.ofSeconds(4);

    private static final Pattern ADDRESS = Pattern.compile(Pattern.quote(Ports.HOST) + ":(\\d+)");
    private static final List<String> ADDRESS_OPTIONS = List.of("--peers", "--site-listen", "--coordinators");

    private record Endpoint(String coordinatorId, boolean isRaft) {}

    private record NodePair(String source, String target) {}

    private record Route(NodePair nodes, ProxyRoute proxy) {}

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Map<Integer, Endpoint> endpointsByPort = new LinkedHashMap<>();
    private final Map<NodePair, Direction> directions = new HashMap<>();
    private final List<Route> routes = new ArrayList<>();
    private final Path hostsDirectory;
    private int nodeCount;

    ProxyNetwork(Path hostsDirectory, List<NodeSpec> coordinators) {
        this.hostsDirectory = hostsDirectory;
        for (NodeSpec coordinator : coordinators) {
            String id = coordinator.id();
            endpointsByPort.put(findPort(coordinator, "--site-listen", ""), new Endpoint(id, false));
            endpointsByPort.put(findPort(coordinator, "--peers", id + "="), new Endpoint(id, true));
        }
    }

    /** Opens the proxies of {@code node}, and returns a spec whose command uses them. */
    NodeSpec connectNode(NodeSpec node) {
        try {
            InetAddress proxyHost = InetAddress.getByAddress(new byte[] {127, 1, 0, (byte) ++nodeCount});
            var hosts = new StringBuilder(Ports.HOST + " localhost " + node.id() + ".test\n");
            for (var entry : endpointsByPort.entrySet()) {
                Endpoint endpoint = entry.getValue();
                if (!endpoint.coordinatorId.equals(node.id())) {
                    hosts.append(proxyHost.getHostAddress() + " " + endpoint.coordinatorId + ".test\n");
                    openRoute(node.id(), endpoint, new InetSocketAddress(proxyHost, entry.getKey()));
                }
            }
            Path hostsFile = Files.writeString(hostsDirectory.resolve(node.id() + ".hosts"), hosts);
            List<String> command = replaceAddresses(node.command());
            command.add(1, "-Djdk.net.hosts.file=" + hostsFile);
            return node.withCommand(command);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Holds what {@code sources} send to {@code targets}, and leaves the other direction open. */
    void blockOneWay(Collection<String> sources, Collection<String> targets) {
        sources.forEach(source -> targets.forEach(target -> getDirection(source, target).blocked = true));
    }

    /** Drops the datagrams that {@code sources} send to {@code targets}. {@link #healAll} does not end that. */
    void setDatagramsBlocked(Collection<String> sources, Collection<String> targets, boolean isBlocked) {
        sources.forEach(source -> targets.forEach(target -> getDirection(source, target).blocksDatagrams = isBlocked));
    }

    void partitionNodes(Collection<String> side, Collection<String> otherSide) {
        blockOneWay(side, otherSide);
        blockOneWay(otherSide, side);
    }

    /** Delays each byte that {@code source} sends to {@code targets} by one to two times {@code delay}. */
    void delayTraffic(String source, Collection<String> targets, Duration delay) {
        targets.forEach(target -> getDirection(source, target).delay = delay);
    }

    /** Silently drops the open connections that {@code source} made. New ones work. Returns their number. */
    int dropConnections(String source) {
        return routes.stream()
                .filter(route -> route.nodes.source.equals(source))
                .mapToInt(route -> route.proxy.dropConnections())
                .sum();
    }

    /** Gives the datagrams of {@code source} new source ports, as a NAT does that has lost its mappings. */
    void changeDatagramAddresses(String source) {
        routes.stream()
                .filter(route -> route.nodes.source.equals(source))
                .forEach(route -> route.proxy.changeDatagramAddresses());
    }

    /** Ends all partitions and delays. Held bytes arrive, late. */
    void healAll() {
        for (Direction direction : directions.values()) {
            direction.blocked = false;
            direction.delay = Duration.ZERO;
        }
    }

    @Override
    public void close() throws IOException {
        for (Route route : routes) {
            route.proxy.close();
        }
        executor.shutdownNow();
    }

    private void openRoute(String source, Endpoint endpoint, InetSocketAddress address) throws IOException {
        String target = endpoint.coordinatorId;
        var proxy = new ProxyRoute(
                address,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), address.getPort()),
                getDirection(source, target),
                getDirection(target, source),
                endpoint.isRaft ? ChronoUnit.FOREVER.getDuration() : LINK_USER_TIMEOUT,
                executor);
        routes.add(new Route(new NodePair(source, target), proxy));
    }

    private Direction getDirection(String source, String target) {
        return directions.computeIfAbsent(new NodePair(source, target), pair -> new Direction());
    }

    private List<String> replaceAddresses(List<String> command) {
        var result = new ArrayList<>(command);
        for (int index = 1; index < command.size(); index++) {
            if (ADDRESS_OPTIONS.contains(command.get(index - 1))) {
                result.set(index, ADDRESS.matcher(command.get(index)).replaceAll(match -> {
                    int port = Integer.parseInt(match.group(1));
                    return endpointsByPort.get(port).coordinatorId + ".test:" + port;
                }));
            }
        }
        return result;
    }

    private static int findPort(NodeSpec node, String option, String prefix) {
        String value = node.command().get(node.command().indexOf(option) + 1);
        Matcher matcher = Pattern.compile(prefix + ADDRESS.pattern()).matcher(value);
        if (!matcher.find()) {
            throw new IllegalArgumentException(option + "=" + value + " has no address of " + node.id());
        }
        return Integer.parseInt(matcher.group(1));
    }
}
