package dev.weft.sim.cluster;

import dev.weft.link.Links;
import dev.weft.link.ReliableLinks;
import dev.weft.membership.MembershipClient;
import dev.weft.membership.NodeMemory;
import dev.weft.membership.Processes;
import dev.weft.membership.Profile;
import dev.weft.replication.Replicator;
import dev.weft.replication.StoredMemory;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.SimProcess;
import dev.weft.store.Store;
import dev.weft.thread.Application;
import dev.weft.thread.MonitorNames;
import dev.weft.thread.ThreadRuntime;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The product's layers in one node or client process, put together as {@link dev.weft.member.Member} does. */
public final class Stack {
    public final SimProcess process;
    public final MembershipClient membership;
    public final @Nullable WatchedShards shards;
    public final ThreadRuntime threads;
    public final Application application;

    Stack(
            Cluster cluster,
            SimProcess process,
            @Nullable Store store,
            Processes processes,
            Function<Stack, Application> applications) {
        this.process = process;
        Host host = process.host;
        Profile profile = new Profile(host.name, host.machine.name, store != null, host.address, "sim", process.id);
        StoredMemory memory = store == null ? null : new StoredMemory(process, store);
        membership = new MembershipClient(
                process,
                process.network,
                cluster.controllerAddresses(),
                profile,
                memory == null ? NodeMemory.NONE : memory,
                processes,
                cluster.timeline.random.split());
        Links links = new ReliableLinks(process.network, process, membership);
        shards = store == null || memory == null
                ? null
                : new WatchedShards(new Replicator(process, links, membership, store, memory));
        application = applications.apply(this);
        threads = new ThreadRuntime(
                process,
                links,
                membership,
                shards,
                new MonitorNames(new byte[0]),
                Stack.class.getClassLoader(),
                _ -> application);
    }

    @Override
    public String toString() {
        return process.host.name;
    }
}
