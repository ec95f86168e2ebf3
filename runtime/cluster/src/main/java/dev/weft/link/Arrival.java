package dev.weft.link;

import dev.weft.net.Network;
import dev.weft.wire.In;
import org.jspecify.annotations.Nullable;

/** A channel that has arrived, until its first frame says whose it is. */
final class Arrival implements Network.Receiver {
    private final ReliableLinks links;
    private final Trunk.Channel connection;
    private Network.@Nullable Receiver link;

    Arrival(ReliableLinks links, Trunk.Channel connection) {
        this.links = links;
        this.connection = connection;
    }

    @Override
    public void received(In frame) {
        if (link != null) {
            link.received(frame);
            return;
        }
        PeerLink peer = readHello(frame);
        if (peer == null) {
            connection.release();
        } else {
            link = peer.accept(connection);
        }
    }

    @Override
    public void closed(String reason) {
        if (link != null) {
            link.closed(reason);
        }
    }

    private @Nullable PeerLink readHello(In frame) {
        try {
            return frame.i32() == Wire.HELLO ? links.greet(frame.varint(), frame.varint(), frame.varint()) : null;
        } catch (IllegalArgumentException malformed) {
            return null;
        }
    }
}
