package dev.weft.member;

import dev.weft.config.ClusterConfig;
import dev.weft.model.Address;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** Where a process listens if nobody has said. */
public final class Routes {
    private Routes() {}

    /**
     * This machine's address on its route to the controllers: loopback if they are on loopback. Any one controller will
     * do, since a stopped host can lose its name and its route.
     */
    public static InetAddress facing(ClusterConfig config) throws IOException {
        List<String> failures = new ArrayList<>();
        for (Address controller : config.controllers()) {
            // Connecting a datagram socket looks up the route and sends nothing.
            try (DatagramSocket socket = new DatagramSocket()) {
                socket.connect(new InetSocketAddress(InetAddress.getByName(controller.host()), controller.port()));
                return socket.getLocalAddress();
            } catch (IOException e) {
                failures.add(controller + " (" + e.getMessage() + ")");
            }
        }
        throw new IOException("this machine has no route to any controller: " + String.join(", ", failures));
    }

    /** The name of the machine with this address. */
    public static String machine(InetAddress host) {
        return host.isLoopbackAddress() ? "localhost" : host.getHostAddress();
    }
}
