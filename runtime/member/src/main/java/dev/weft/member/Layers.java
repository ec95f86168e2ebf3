package dev.weft.member;

import dev.weft.inspect.InspectionDesk;
import dev.weft.link.Links;
import dev.weft.link.ReliableLinks;
import dev.weft.loop.Loop;
import dev.weft.membership.LeasePath;
import dev.weft.membership.client.MembershipClient;
import dev.weft.membership.client.NodeMemory;
import dev.weft.membership.process.Processes;
import dev.weft.membership.protocol.Profile;
import dev.weft.model.Address;
import dev.weft.net.Network;
import dev.weft.replication.Replicator;
import dev.weft.replication.Shards;
import dev.weft.replication.StoredMemory;
import dev.weft.store.Store;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * All of a member that lies below its threads, on a real or a simulated loop, network and store. Each layer is made
 * before the one above it, and so hears of a new view first.
 *
 * @param shards null in a client, which has no store
 */
public record Layers(
        MembershipClient membership,
        InspectionDesk desk,
        Links links,
        @Nullable Shards shards) {
    /** The membership is not started yet. */
    public static Layers of(
            Loop loop,
            Network network,
            LeasePath leasePath,
            @Nullable Store store,
            List<Address> controllers,
            Profile profile,
            Processes processes,
            RandomGenerator random) {
        StoredMemory memory = store == null ? null : new StoredMemory(loop, store);
        MembershipClient membership = new MembershipClient(
                loop,
                network,
                leasePath,
                controllers,
                profile,
                memory == null ? NodeMemory.NONE : memory,
                processes,
                random);
        InspectionDesk desk = new InspectionDesk(
                network, membership::self, () -> membership.view().epoch() == 0);
        Links links = new ReliableLinks(desk, loop, membership);
        membership.workFrom(links::messagesSent);
        Shards shards = store == null || memory == null ? null : new Replicator(loop, links, membership, store, memory);
        return new Layers(membership, desk, links, shards);
    }
}
