package dev.weft.controller.lease;

import dev.weft.controller.state.Registration;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.Incarnation;
import dev.weft.net.Network;
import org.jspecify.annotations.Nullable;

/** One connection from a member, a joiner or a tool. */
final class Session {
    final Network.Connection connection;

    /** The member that it speaks for, once this controller knows the one that it follows. */
    @Nullable
    Registration member;

    @Nullable
    Incarnation follows;

    /** The member has this epoch, or will once it has read all that was sent. 0 if it has no view. */
    long sentEpoch;

    /** A follower sends changes until it has sent this epoch. The leader sends them all. */
    long wantedEpoch;

    /** Up to this epoch, it sends large ones too. */
    long insistedEpoch;

    /** Of views, since the member's last receipt. */
    long unconfirmedBytes;

    Session(Network.Connection connection) {
        this.connection = connection;
    }

    void send(FromController message) {
        connection.send(message);
    }
}
