package io.holdfast.node;

import io.holdfast.control.CommandException;
import io.holdfast.platform.NodeId;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects a host name that resolves to a loopback address on its own host, as in Debian's default /etc/hosts. */
final class BindAddressCheck {
    private static final Logger LOG = LoggerFactory.getLogger(BindAddressCheck.class);

    private BindAddressCheck() {}

    /** Throws a {@link CommandException} if {@code bindHost} is such a name and a peer is on another host. */
    static void checkBindHost(
            NodeId nodeId, String bindHost, List<String> nodeHosts, Function<String, InetSocketAddress> resolver) {
        InetSocketAddress bindAddress = resolver.apply(bindHost);
        if (bindAddress.isUnresolved() || isRemote(bindAddress)) {
            return;
        }
        String ipAddress = bindAddress.getAddress().getHostAddress();
        boolean isExplicitLoopback =
                bindHost.equals(ipAddress) || bindHost.contains(":") || bindHost.equalsIgnoreCase("localhost");
        if (isExplicitLoopback) {
            return;
        }
        String cause = bindHost + " resolves to the loopback address " + ipAddress + " on this host";
        String remedy = "correct /etc/hosts, or set bind_host of " + nodeId + " to an IP address";
        for (String host : nodeHosts) {
            if (isRemote(resolver.apply(host))) {
                throw new CommandException(
                        CommandException.INVALID_INPUT,
                        cause + ", so the nodes on " + host + " could not connect to " + nodeId + "; " + remedy);
            }
        }
        LOG.warn("{}, so no other host can connect; to change that, {}", cause, remedy);
    }

    private static boolean isRemote(InetSocketAddress address) {
        return !address.isUnresolved() && !address.getAddress().isLoopbackAddress();
    }
}
