package dev.weft.membership.client;

import dev.weft.membership.protocol.Peer;
import dev.weft.net.Network;
import dev.weft.wire.In;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The members that an evicted process must reach before it may join again, and its attempts to reach them. */
final class Accusers {
    private static final int PATIENCE_TICKS = 6;

    private final Network network;
    private final Set<Long> reached = new LinkedHashSet<>();
    private final Map<Long, Attempt> attempts = new LinkedHashMap<>();

    Accusers(Network network) {
        this.network = network;
    }

    List<Long> reached() {
        return List.copyOf(reached);
    }

    void reach(List<Peer> accusers) {
        for (Peer accuser : accusers) {
            if (!reached.contains(accuser.incarnation())) {
                attempts.computeIfAbsent(accuser.incarnation(), _ -> new Attempt(accuser));
            }
        }
    }

    void tick() {
        List.copyOf(attempts.values()).forEach(Attempt::tick);
    }

    void reset() {
        List.copyOf(attempts.values()).forEach(Attempt::end);
        reached.clear();
    }

    /** A finished handshake shows that packets pass both ways, and that the other process runs. */
    private final class Attempt implements Network.Receiver {
        private final long accuser;
        private final Network.Connection connection;
        private int ticks;

        Attempt(Peer peer) {
            accuser = peer.incarnation();
            connection = network.connect(peer.address(), this);
        }

        void tick() {
            if (++ticks > PATIENCE_TICKS) {
                end();
            }
        }

        void end() {
            connection.close();
            attempts.remove(accuser);
        }

        @Override
        public void opened() {
            reached.add(accuser);
            end();
        }

        @Override
        public void received(In frame) {}

        @Override
        public void closed(String reason) {
            end();
        }
    }
}
