package dev.weft.sim.cluster;

import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.model.Address;
import dev.weft.sim.world.Drive;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Machine;
import dev.weft.sim.world.Timeline;
import dev.weft.sim.world.Wires;
import dev.weft.thread.api.Application;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** All the hosts of one run. */
public final class Cluster {
    public final Timeline timeline;
    public final Shape shape;
    public final Wires wires;

    /** The true time of day, which the controllers have. */
    final LongSupplier wallMillis;

    public final List<Machine> machines = new ArrayList<>();
    public final List<ControllerHost> controllers = new ArrayList<>();
    public final List<MemberHost> nodes = new ArrayList<>();
    public final List<MemberHost> clients = new ArrayList<>();
    public final List<MemberHost> members = new ArrayList<>();
    public final List<Host> hosts = new ArrayList<>();

    private final List<Consumer<Stack>> bootListeners = new ArrayList<>();

    public Cluster(Timeline timeline, Shape shape, LongSupplier wallMillis, Function<Stack, Application> application) {
        this.timeline = timeline;
        this.shape = shape;
        this.wallMillis = wallMillis;
        this.wires = new Wires(timeline);
        for (int i = 0; i < shape.machines(); i++) {
            machines.add(new Machine("m" + i, shape.zones() == 0 ? "" : "z" + i % shape.zones()));
        }
        for (int i = 0; i < shape.controllers(); i++) {
            controllers.add(new ControllerHost(this, i, machines.get(i)));
        }
        for (int i = 0; i < shape.nodes(); i++) {
            nodes.add(
                    new MemberHost(this, "n" + i, machines.get(i % machines.size()), new Drive(timeline), application));
        }
        for (int i = 0; i < shape.clients(); i++) {
            clients.add(new MemberHost(this, "a" + i, timeline.any(machines), null, application));
        }
        members.addAll(nodes);
        members.addAll(clients);
        hosts.addAll(controllers);
        hosts.addAll(members);
    }

    public void start() {
        hosts.forEach(host -> timeline.after(timeline.between(0, 200 * Timeline.MILLI), host::start));
    }

    /** Hears of each node or client process, before it joins. */
    public void onBoot(Consumer<Stack> listener) {
        bootListeners.add(listener);
    }

    void booted(Stack stack) {
        bootListeners.forEach(listener -> listener.accept(stack));
    }

    List<Address> controllerAddresses() {
        return controllers.stream().map(controller -> controller.address).toList();
    }

    public @Nullable ControllerHost leader() {
        return controllers.stream().filter(ControllerHost::leads).findFirst().orElse(null);
    }

    /** Null if the cluster is ready, and every member holds a lease and has the newest view. */
    public @Nullable String whyNotReady() {
        ControllerHost leader = leader();
        ClusterStatus status = leader == null ? null : leader.status();
        if (status == null) {
            return "the controllers have no leader";
        }
        if (!status.ready()) {
            return String.join("; ", status.whyNotReady());
        }
        for (MemberHost member : members) {
            Stack stack = member.stack();
            if (stack == null
                    || !stack.membership.leased()
                    || stack.membership.view().epoch() != status.epoch()) {
                return member + " is not a member, or is behind";
            }
        }
        return null;
    }
}
