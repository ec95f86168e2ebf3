package dev.weft.controller.lease;

import dev.weft.controller.state.Registration;
import dev.weft.membership.protocol.FromController;
import dev.weft.net.Network;
import org.jspecify.annotations.Nullable;

/** One connection from a member, a joiner or a tool. */
final class Session {
    final Network.Connection connection;

    /** The member that it speaks for, once a renewal has been granted on it. */
    @Nullable
    Registration member;

    /** The member has this epoch, or will once it has read all that was sent. 0 if it has no view. */
    long sentEpoch;

    /** A follower sends changes until it has sent this epoch. The leader sends them all. */
    long wantedEpoch;

    /** The last {@link FromController.Noticed} that was sent. */
    long sentNoticed;

    Session(Network.Connection connection) {
        this.connection = connection;
    }

    void send(FromController message) {
        connection.send(message);
    }
}
