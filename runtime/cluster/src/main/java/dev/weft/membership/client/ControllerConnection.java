package dev.weft.membership.client;

import dev.weft.loop.log.LoopLog;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.FromController.Grant;
import dev.weft.membership.protocol.ToController;
import dev.weft.model.Address;
import dev.weft.net.Network;
import dev.weft.wire.In;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** A member's connection to one controller, reopened when it breaks or falls silent. Silence is counted in ticks. */
final class ControllerConnection implements Network.Receiver {
    private static final Logger log = LoopLog.of(ControllerConnection.class);

    /** A new connection beats waiting out TCP's back-off after a partition. */
    private static final int LEAST_PATIENCE_TICKS = 5;

    private static final int MOST_PATIENCE_TICKS = 20;
    private static final int FRESH_TICKS = 2;

    final int index;
    private final Address address;
    private final Network network;
    private final Owner owner;

    private Network.@Nullable Connection connection;
    private int unansweredTicks;
    private int patienceTicks = LEAST_PATIENCE_TICKS;
    private boolean opened;

    /** The controller's host has accepted the connection, so a new one would only start the handshake again. */
    private boolean shakingHands;

    /** The last grant on this connection. */
    @Nullable
    Grant grant;

    /** Whether an extra renewal has gone out since the last tick. */
    boolean hurried;

    /** Why the last connection ended. */
    String trouble = "no answer";

    ControllerConnection(int index, Address address, Network network, Owner owner) {
        this.index = index;
        this.address = address;
        this.network = network;
        this.owner = owner;
    }

    /** Called before each round of requests. */
    void tick() {
        hurried = false;
        if (connection != null && !shakingHands && unansweredTicks >= patienceTicks) {
            // A dial that is merely slow must get its time in the end.
            patienceTicks = opened ? LEAST_PATIENCE_TICKS : Math.min(patienceTicks + 2, MOST_PATIENCE_TICKS);
            trouble = "no answer";
            close();
        }
        if (unansweredTicks > 0) {
            unansweredTicks++;
        }
    }

    void connect() {
        if (connection == null) {
            connection = network.connect(address, this);
        }
    }

    /** Sends a message that is always answered, on a new connection if need be. */
    void request(ToController message) {
        connect();
        unansweredTicks = Math.max(1, unansweredTicks);
        send(message);
    }

    /** Sends the message if there is a connection. */
    void send(ToController message) {
        if (connection != null) {
            connection.send(message);
        }
    }

    boolean awaitsAnswer() {
        return unansweredTicks > 0;
    }

    boolean isOpen() {
        return connection != null;
    }

    /** How good this controller is to ask: one that answers, then the newest view, then the leader. */
    long rank() {
        Grant last = grant;
        if (last == null || unansweredTicks > FRESH_TICKS) {
            return isOpen() ? 0 : -1;
        }
        // A leader is never behind for long, though its last grant may be.
        return last.leads() ? Long.MAX_VALUE / 2 + last.epoch() : 1 + last.epoch();
    }

    void close() {
        if (connection != null) {
            connection.close();
        }
        connection = null;
        grant = null;
        opened = false;
        shakingHands = false;
        unansweredTicks = 0;
    }

    /** The network itself limits the handshake. */
    @Override
    public void reached() {
        shakingHands = true;
    }

    @Override
    public void opened() {
        opened = true;
        shakingHands = false;
        unansweredTicks = Math.min(unansweredTicks, 1);
    }

    @Override
    public void received(In frame) {
        FromController message;
        try {
            message = FromController.read(frame);
        } catch (IllegalArgumentException e) {
            log.warn("Dropping the connection to controller {}: {}", address, e.getMessage());
            trouble = String.valueOf(e.getMessage());
            close();
            return;
        }
        unansweredTicks = 0;
        patienceTicks = LEAST_PATIENCE_TICKS;
        owner.received(this, message);
    }

    @Override
    public void closed(String reason) {
        boolean worked = grant != null;
        trouble = reason;
        close();
        if (worked) {
            owner.broke(this);
        }
    }

    @Override
    public String toString() {
        return address + " (" + trouble + ")";
    }

    /** Hears all the connections of one member. */
    interface Owner {
        void received(ControllerConnection controller, FromController message);

        /** A connection that had carried grants is gone. */
        void broke(ControllerConnection controller);
    }
}
