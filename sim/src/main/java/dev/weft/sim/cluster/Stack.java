package dev.weft.sim.cluster;

import dev.weft.member.Layers;
import dev.weft.membership.client.MembershipClient;
import dev.weft.membership.process.Processes;
import dev.weft.membership.protocol.Profile;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.SimProcess;
import dev.weft.store.Store;
import dev.weft.thread.ThreadRuntime;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.MonitorNames;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One node or client process: the product's {@link Layers} and threads, under a simulated application. */
public final class Stack {
    public final SimProcess process;
    public final MembershipClient membership;
    public final @Nullable WatchedShards shards;
    public final SlowLinks links;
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
        Profile profile = new Profile(
                host.name,
                host.machine.name,
                store == null ? "" : host.machine.zone,
                store != null,
                host.address,
                "sim",
                process.id);
        Layers layers = Layers.of(
                process,
                process.network,
                process.leasePath(),
                store,
                cluster.controllerAddresses(),
                profile,
                processes,
                cluster.timeline.random.split());
        membership = layers.membership();
        shards = layers.shards() == null ? null : new WatchedShards(layers.shards());
        links = new SlowLinks(
                new CheckedLinks(layers.links(), cluster.timeline, membership, store != null), process, membership);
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
