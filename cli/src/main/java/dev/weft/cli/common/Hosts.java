package dev.weft.cli.common;

import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.member.Routes;
import dev.weft.model.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.util.Optional;

/** Checks and defaults for the address on which a process listens. */
public final class Hosts {
    public static final String LOOPBACK = "127.0.0.1";

    private Hosts() {}

    static InetAddress resolve(String host) {
        return find(host)
                .orElseThrow(() ->
                        new UserError("cannot find the host \"" + host + "\"; check its name, or give its address"));
    }

    /** Empty if the name does not resolve now, as a stopped container's does not. */
    public static Optional<InetAddress> find(String host) {
        try {
            return Optional.of(InetAddress.getByName(host));
        } catch (UnknownHostException e) {
            return Optional.empty();
        }
    }

    /** Refuses an address that this process cannot listen on, or that the cluster's other machines cannot call. */
    public static void requireUsable(Address address, ClusterConfig config) {
        InetAddress host = resolve(address.host());
        if (host.isAnyLocalAddress() || (host.isLoopbackAddress() && !isOnLoopback(config))) {
            throw new UserError("other machines cannot reach " + address.host()
                    + "; give an address of this machine that they can, such as " + facing(config));
        }
        if (!canBind(host, 0)) {
            throw new UserError(address.host() + " is not an address of this machine; give one that is");
        }
        if (!canBind(host, address.port())) {
            throw new UserError("port " + address.port() + " of " + address.host()
                    + " is in use or reserved; stop the process that has it, or choose another port");
        }
    }

    public static String facing(ClusterConfig config) {
        try {
            return Routes.facing(config).getHostAddress();
        } catch (IOException e) {
            throw new UserError(e.getMessage() + "; check their names and the network", e);
        }
    }

    public static String defaultMachine(String host) {
        return Routes.machine(resolve(host));
    }

    private static boolean isOnLoopback(ClusterConfig config) {
        return resolve(facing(config)).isLoopbackAddress();
    }

    private static boolean canBind(InetAddress host, int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, host)) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
