package dev.weft.controller.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.membership.client.MembershipClient;
import dev.weft.membership.client.NodeMemory;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.membership.protocol.Profile;
import dev.weft.membership.protocol.ToController;
import dev.weft.model.Address;
import dev.weft.model.ThreadId;
import dev.weft.net.Network;
import dev.weft.placement.Location;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The product's controllers and members in a {@link World}, with the safety of leases checked after every event. */
final class FakeCluster {
    final World world;
    final FakeLog log;
    final List<World.Host> controllers = new ArrayList<>();
    final List<Member> members = new ArrayList<>();

    private final List<ControllerCore> cores = new ArrayList<>();
    private final List<Address> addresses;
    private final int firstNodes;
    private final Set<Long> incarnations = new HashSet<>();

    /** The view with the highest stable epoch that any member has had, as of when it first showed it. */
    private View stable = ClusterView.EMPTY;

    FakeCluster(long seed, int controllerCount, int firstNodes) {
        this.firstNodes = firstNodes;
        world = new World(seed);
        log = new FakeLog(world);
        addresses = IntStream.range(0, controllerCount)
                .mapToObj(index -> new Address("c" + index, 1))
                .toList();
        for (int index = 0; index < controllerCount; index++) {
            controllers.add(null);
            cores.add(null);
            restartController(index);
        }
        world.afterEachEvent = this::checkNoLeaseOutlivesItsBarrier;
    }

    /** Controller {@code i} runs on machine {@code ci}. */
    void restartController(int index) {
        if (controllers.get(index) != null) {
            controllers.get(index).kill();
        }
        startController(index, world.new Host("c" + index, "c" + index));
    }

    /** Gives that controller's name to the host, and leaves its old process alone. */
    void startController(int index, World.Host host) {
        host.takeName(addresses.get(index));
        var settings = new ControllerCore.Settings(
                addresses, index, new Location("c" + index, ""), host.id, 8 * firstNodes, firstNodes, () -> 0);
        controllers.set(index, host);
        cores.set(
                index,
                new ControllerCore(host, host, host.leasePath, log.on(host, index), host, world.random, settings));
        host.execute(cores.get(index)::start);
    }

    Member node(String name, String machine) {
        return new Member(name, machine, true, "app");
    }

    Member client(String name, String digest) {
        return new Member(name, name, false, digest);
    }

    /** From the running controller that is furthest on. */
    ClusterStatus status() {
        return IntStream.range(0, cores.size())
                .filter(index -> controllers.get(index).runs())
                .mapToObj(index -> cores.get(index).status())
                .max(Comparator.comparingLong(ClusterStatus::epoch))
                .orElseThrow();
    }

    boolean hasCaughtUp(int index) {
        return cores.get(index).status().controllers().get(index).caughtUp();
    }

    ClusterStatus leadersStatus() {
        return cores.get(status().leader()).status();
    }

    World.Host leader() {
        return controllers.get(status().leader());
    }

    /** Runs until every live process is a member with a lease, no other is, and no barrier is open. */
    void settle() {
        for (int round = 0; !isSettled(); round++) {
            assertThat(round).as("settles; %s", status()).isLessThan(300);
            world.run(100);
        }
    }

    private boolean isSettled() {
        ClusterStatus status = status();
        List<Member> live = members.stream()
                .filter(member -> !member.host.dead && member.refusal == null)
                .toList();
        return status.leader() >= 0
                && status.controllers().stream().allMatch(ClusterStatus.ControllerInfo::caughtUp)
                && status.stableEpoch() == status.fenceEpoch()
                && status.members().size() == live.size()
                && live.stream()
                        .allMatch(member ->
                                member.client.leased() && member.view().epoch() == status.epoch());
    }

    void isolate(World.Host host) {
        controllers.stream().filter(other -> other != host).forEach(other -> world.separate(host, other));
    }

    private void checkNoLeaseOutlivesItsBarrier() {
        for (Member member : members) {
            long self = member.client.self();
            if (!member.host.dead && member.client.leased() && self <= stable.stableEpoch() && stable.isFenced(self)) {
                throw new AssertionError("incarnation " + self + " has a lease after its barrier, at " + world.now);
            }
        }
    }

    /** A member that has no threads, so it reports each fence at once. */
    final class Member implements Membership.Listener, NodeMemory {
        final World.Host host;
        final MembershipClient client;
        final List<String> expulsions = new ArrayList<>();
        List<View.Stuck> stuck = List.of();
        boolean reports = true;
        int leasesRegained;
        long floor;
        String refusal;
        private Network.Connection tool;

        Member(String name, String machine, boolean isNode, String digest) {
            host = world.new Host(name + "@" + machine, machine);
            Profile profile = new Profile(name, machine, "", isNode, host.address, digest, host.id);
            client = new MembershipClient(host, host, host.leasePath, addresses, profile, this, host, world.random);
            client.listen(this);
            members.add(this);
            host.execute(client::start);
        }

        View view() {
            return client.view();
        }

        void condemn(ThreadId thread) {
            ask(ToController.Ask.Verb.CONDEMN, thread.toString());
        }

        /** Asks a follower, as an operator's tool on this member's host might. */
        void ask(ToController.Ask.Verb verb, String subject) {
            ask(verb, subject, (status().leader() + 1) % addresses.size());
        }

        void ask(ToController.Ask.Verb verb, String subject, int controller) {
            if (tool == null) {
                tool = host.connect(addresses.get(controller), new World.Deaf());
            }
            tool.send(new ToController.Ask(verb, subject, "a test"));
        }

        boolean isStable() {
            return view().stableEpoch() == view().fenceEpoch();
        }

        @Override
        public void joined() {
            assertThat(incarnations.add(client.self()))
                    .as("incarnation %d is new", client.self())
                    .isTrue();
            viewChanged(ClusterView.EMPTY, view());
        }

        @Override
        public void viewChanged(View before, View now) {
            assertThat(now.epoch()).isGreaterThan(before.epoch());
            if (now.stableEpoch() > stable.stableEpoch()) {
                stable = now;
            }
            if (reports) {
                client.report(now.fenceEpoch(), stuck);
            }
        }

        @Override
        public void leaseRegained() {
            leasesRegained++;
        }

        @Override
        public void expelled(String reason) {
            expulsions.add(reason);
            stuck = List.of();
        }

        @Override
        public void refused(String reason) {
            refusal = reason;
        }

        @Override
        public byte[] joinBytes() {
            return new byte[0];
        }

        @Override
        public long highestEpoch() {
            return floor;
        }
    }
}
