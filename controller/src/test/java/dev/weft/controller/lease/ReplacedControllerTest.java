package dev.weft.controller.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.controller.lease.FakeCluster.Member;
import dev.weft.membership.protocol.ToController;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A controller is replaced at another address, and its old process runs on. {@link FakeCluster} checks the leases throughout. */
class ReplacedControllerTest {
    private final FakeCluster cluster = new FakeCluster(1, 3, 1);
    private final World world = cluster.world;
    private final Member near = cluster.node("near", "ma");
    private final Member far = cluster.node("far", "mb");
    private final World.Host successor = world.new Host("new", "new");
    private int place;
    private World.Host leader;
    private World.Host other;
    private World.Host old;

    @BeforeEach
    void cutOffAControllerFromAllButOneNode() {
        cluster.settle();
        place = (cluster.status().leader() + 1) % 3;
        leader = cluster.leader();
        old = cluster.controllers.get(place);
        other = cluster.controllers.get((place + 1) % 3);
        split(List.of(old), List.of(leader, other, successor, far.host));
    }

    private void split(List<World.Host> these, List<World.Host> those) {
        these.forEach(one -> those.forEach(another -> world.separate(one, another)));
    }

    private void splitAndAwaitTheBarrier() {
        long incarnation = near.client.self();
        split(List.of(near.host, other), List.of(leader, successor, far.host));
        far.ask(ToController.Ask.Verb.EVICT, Long.toString(incarnation), cluster.controllers.indexOf(leader));
        world.await(10_000, () -> far.view().isFenced(incarnation));
        assertThat(near.client.leased()).isFalse();
    }

    @Test
    void itsGrantsMakeNoLease() {
        cluster.startController(place, successor);
        awaitTheSuccessor();
        // The node has no chance to find the successor.
        old.takeName(old.address);
        world.run(5_000);
        splitAndAwaitTheBarrier();
    }

    @Test
    void aSuccessorThatWaitedLongForItsVoteWaitsOutItsPredecessorsGrants() {
        split(List.of(successor), List.of(leader, other));
        world.separate(near.host, leader);
        cluster.startController(place, successor);
        world.run(5_000);
        world.heal();
        world.separate(near.host, leader);
        split(List.of(old), List.of(leader, other, successor, far.host));
        awaitTheSuccessor();
        splitAndAwaitTheBarrier();
    }

    @Test
    void aMemberLeavesItForItsSuccessor() {
        cluster.startController(place, successor);
        awaitTheSuccessor();
        world.run(3_000);
        other.kill();
        world.run(10_000);
        assertThat(near.expulsions).isEmpty();
        assertThat(near.client.leased()).isTrue();
    }

    private void awaitTheSuccessor() {
        world.await(20_000, () -> cluster.hasCaughtUp(place));
    }
}
