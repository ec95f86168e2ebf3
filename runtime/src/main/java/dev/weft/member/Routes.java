package dev.weft.member;

import dev.weft.config.ClusterConfig;
import dev.weft.model.Address;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** Where a process listens if nobody has said. */
public final class Routes {
    private Routes() {}

    /** This machine's address on its route to the controllers: loopback if they are on loopback. */
    public static InetAddress facing(ClusterConfig config) throws IOException {
        Address controller = config.controllers().getFirst();
        // Connecting a datagram socket looks up the route and sends nothing.
        try (DatagramSocket socket = new DatagramSocket()) {
            socket.connect(new InetSocketAddress(controller.host(), controller.port()));
            return socket.getLocalAddress();
        }
    }

    /** The name of the machine with this address. */
    public static String machine(InetAddress host) {
        return host.isLoopbackAddress() ? "localhost" : host.getHostAddress();
    }
}
