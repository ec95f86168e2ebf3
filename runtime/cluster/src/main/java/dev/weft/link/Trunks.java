package dev.weft.link;

import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.model.Address;
import dev.weft.net.Network;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A process's {@link Trunk}s. One that has lost its link <em>rests</em> until the two processes next need one. So a member that joins
 * again makes no handshake, and neither does a cluster in which all do.
 */
final class Trunks {
    /** A trunk whose host has not taken its last frame by now may be in TCP's back-off, and a new one would be quicker. */
    private static final long DELIVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** This often, the resting trunks to addresses of no member are closed. Each has rested at least as long by then. */
    private static final long SWEEP_NANOS = TimeUnit.SECONDS.toNanos(60);

    private record Rest(Trunk trunk, long sinceNanos) {}

    private final Network network;
    private final Loop loop;
    private final Membership membership;
    private final Function<Trunk.Channel, Network.Receiver> acceptor;
    private final Dials firstTries;
    private final Dials retries;
    private final Map<Address, Rest> resting = new LinkedHashMap<>();
    private boolean sweepIsDue;

    /** Becomes the network's acceptor. */
    Trunks(Network network, Loop loop, Membership membership, Function<Trunk.Channel, Network.Receiver> acceptor) {
        this.network = network;
        this.loop = loop;
        this.membership = membership;
        this.acceptor = acceptor;
        this.firstTries = Dials.forFirstTries(loop);
        this.retries = Dials.forRetries(loop);
        network.accept(connection -> Trunk.accepted(this, connection));
    }

    boolean isResting(Address address) {
        return resting.containsKey(address);
    }

    /** Null if no trunk to that address rests. */
    Trunk.@Nullable Channel reuse(Address address, Network.Receiver receiver) {
        Rest rest = resting.get(address);
        return rest == null ? null : rest.trunk.open(receiver);
    }

    boolean hasQueue() {
        return firstTries.hasQueue() || retries.hasQueue();
    }

    boolean awaitsTurn(PeerLink link) {
        return firstTries.awaitsTurn(link) || retries.awaitsTurn(link);
    }

    /** On a new trunk. Null if the link must wait for its {@link PeerLink#dialTurn}. */
    Trunk.@Nullable Channel dial(PeerLink link, boolean isRetry, Address address, Network.Receiver receiver) {
        Dials dials = isRetry ? retries : firstTries;
        if (!dials.mayDial(link)) {
            return null;
        }
        View.Member self = membership.view().member(membership.self());
        Trunk trunk = Trunk.dialled(this, network, address, self == null ? null : self.address());
        dials.began(trunk);
        return trunk.open(receiver);
    }

    Network.Receiver receiverFor(Trunk.Channel channel) {
        return acceptor.apply(channel);
    }

    void reached(Trunk trunk) {
        firstTries.reached(trunk);
        retries.reached(trunk);
    }

    void opened(Trunk trunk) {
        firstTries.ended(trunk);
        retries.ended(trunk);
    }

    void closed(Trunk trunk) {
        opened(trunk);
        taken(trunk);
    }

    /** The trunk no longer rests, if it did. */
    void taken(Trunk trunk) {
        Rest rest = resting.get(trunk.address());
        if (rest != null && rest.trunk == trunk) {
            resting.remove(trunk.address());
        }
    }

    @SuppressWarnings("ReferenceEquality") // a later rest of the same trunk has its own timer
    void rest(Trunk trunk, Address address) {
        Rest rest = new Rest(trunk, loop.nanoTime());
        Rest older = resting.put(address, rest);
        if (older != null) {
            older.trunk.close();
        }
        loop.schedule(DELIVERY_NANOS, () -> {
            if (resting.get(address) == rest && !trunk.isDelivered()) {
                trunk.close();
            }
        });
        sweepLater();
    }

    private void sweepLater() {
        if (!sweepIsDue && !resting.isEmpty()) {
            sweepIsDue = true;
            loop.schedule(SWEEP_NANOS, this::sweep);
        }
    }

    private void sweep() {
        sweepIsDue = false;
        Set<Address> inUse =
                membership.view().members().stream().map(View.Member::address).collect(Collectors.toSet());
        for (Rest rest : List.copyOf(resting.values())) {
            if (loop.nanoTime() - rest.sinceNanos >= SWEEP_NANOS && !inUse.contains(rest.trunk.address())) {
                rest.trunk.close();
            }
        }
        sweepLater();
    }
}
