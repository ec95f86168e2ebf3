package dev.weft.controller.quorum;

import dev.weft.controller.quorum.PeerMessage.Beat;
import dev.weft.model.Address;
import dev.weft.net.Network;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The other controllers: a connection to each, for sending only, and the last beat that each has sent on its own. */
public final class Peers {
    private static final int FRESH_TICKS = Ticks.ofMillis(600);
    private static final int RETRY_TICKS = Ticks.ofMillis(100);
    private static final int UNHEARD_TICKS = Ticks.ofMillis(1_250);
    private static final int HANDSHAKE_TICKS = Ticks.ofMillis(3_000);

    private final int self;
    private final Network network;
    private final List<Line> lines = new ArrayList<>();

    public Peers(int self, List<Address> addresses, Network network) {
        this.self = self;
        this.network = network;
        addresses.forEach(address -> lines.add(new Line(address)));
    }

    public int self() {
        return self;
    }

    /** Counts this controller. */
    public int size() {
        return lines.size();
    }

    public int majority() {
        return size() / 2 + 1;
    }

    public Address address(int index) {
        return lines.get(index).address;
    }

    public @Nullable Beat lastBeat(int index) {
        return lines.get(index).beat;
    }

    public boolean hears(int index) {
        return lines.get(index).beatAge <= FRESH_TICKS;
    }

    /** The last beat of each other controller that is being heard, by rising index. */
    public List<Beat> fresh() {
        List<Beat> beats = new ArrayList<>();
        for (Line line : lines) {
            if (line.beat != null && line.beatAge <= FRESH_TICKS) {
                beats.add(line.beat);
            }
        }
        return beats;
    }

    /** Of the others that say they lead, the one that is furthest on. */
    public @Nullable Beat leader() {
        return fresh().stream()
                .filter(beat -> beat.post().leads())
                .max(Comparator.comparingLong(beat -> beat.suspicionReport().epoch()))
                .orElse(null);
    }

    /** Whether this controller and every other hear each other. */
    boolean allInTouch() {
        return fresh().stream().filter(this::hearsMe).count() == size() - 1;
    }

    /** Whether this controller hears enough others for a majority, and each of those hears it. */
    boolean majorityInTouch() {
        List<Beat> heard = fresh();
        return heard.size() + 1 >= majority() && heard.stream().allMatch(this::hearsMe);
    }

    /** {@code arrival} numbers the incoming connections, so that a dead process's last beats cannot follow its successor's. */
    public void heard(Beat beat, long arrival) {
        if (beat.index() >= size() || beat.index() == self) {
            throw new IllegalArgumentException("the peer says that it is controller " + beat.index()
                    + ": give every controller the same list of controllers, and an index of its own");
        }
        Line line = lines.get(beat.index());
        if (arrival >= line.arrival) {
            line.arrival = arrival;
            line.beat = beat;
            line.beatAge = 0;
            line.isConnected = true;
        }
    }

    /** How many of the others have a connection to this controller, however long their main loops have been silent on it. */
    int connected() {
        return (int) lines.stream().filter(line -> line.isConnected).count();
    }

    public boolean arrivedBy(int index, long arrival) {
        return lines.get(index).arrival == arrival;
    }

    public void closed(long arrival) {
        for (Line line : lines) {
            if (line.arrival == arrival) {
                line.beatAge = FRESH_TICKS + 1L;
                line.isConnected = false;
            }
        }
    }

    public void send(int index, PeerMessage message) {
        Network.Connection connection = lines.get(index).connection;
        if (connection != null) {
            connection.send(message);
        }
    }

    public void sendToAll(PeerMessage message) {
        for (int index = 0; index < size(); index++) {
            send(index, message);
        }
    }

    public void tick() {
        for (int index = 0; index < size(); index++) {
            if (index != self) {
                lines.get(index).tick();
            }
        }
    }

    private boolean hearsMe(Beat beat) {
        return beat.hears().contains((long) self);
    }

    private final class Line implements Network.Receiver {
        final Address address;
        Network.@Nullable Connection connection;
        boolean opened;

        /** Ticks since the connection was made, closed, or last known to work. */
        long idleTicks = RETRY_TICKS;

        @Nullable
        Beat beat;

        long beatAge = FRESH_TICKS + 1L;
        long arrival;
        boolean isConnected;

        Line(Address address) {
            this.address = address;
        }

        void tick() {
            beatAge++;
            idleTicks++;
            if (connection == null) {
                if (idleTicks >= RETRY_TICKS) {
                    connection = network.connect(address, this);
                    idleTicks = 0;
                }
            } else if (opened && beat != null && beatAge <= FRESH_TICKS && hearsMe(beat)) {
                idleTicks = 0;
            } else if (idleTicks > (opened ? UNHEARD_TICKS : HANDSHAKE_TICKS)) {
                // A new connection beats waiting out TCP's back-off after a partition.
                connection.close();
                closed("unheard");
            }
        }

        @Override
        public void opened() {
            opened = true;
            idleTicks = 0;
        }

        @Override
        public void received(In frame) {}

        @Override
        public void closed(String reason) {
            connection = null;
            opened = false;
            idleTicks = 0;
        }
    }
}
