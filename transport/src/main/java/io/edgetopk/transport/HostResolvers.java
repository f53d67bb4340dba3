package io.edgetopk.transport;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Resolves host names away from the I/O threads. A lookup blocks for many seconds while DNS is unreachable, and would
 * otherwise stall every link of its thread, such as those to a site's mirrors during a WAN outage.
 */
final class HostResolvers extends AddressResolverGroup<InetSocketAddress> {
    /** One for each coordinator replica, mirror and relay that a site can be connecting to. */
    private static final int MAX_CONCURRENT_LOOKUPS = 8;

    interface Lookup {
        InetAddress findAddress(String host) throws UnknownHostException;
    }

    private final Executor executor = ThreadPools.createOnDemandPool("resolver", MAX_CONCURRENT_LOOKUPS);
    private final Lookup lookup;

    HostResolvers(Lookup lookup) {
        this.lookup = lookup;
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
        return new InetNameResolver(loop) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> result) {
                InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
                if (literal != null) {
                    result.setSuccess(literal);
                } else {
                    executor.execute(() -> runLookup(host, result));
                }
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> result) {
                throw new UnsupportedOperationException("a bootstrap resolves only one address");
            }
        }.asAddressResolver();
    }

    private void runLookup(String host, Promise<InetAddress> result) {
        try {
            result.setSuccess(lookup.findAddress(host));
        } catch (UnknownHostException e) {
            result.setFailure(e);
        }
    }
}
