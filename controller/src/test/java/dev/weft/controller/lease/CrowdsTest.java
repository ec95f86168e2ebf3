package dev.weft.controller.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.controller.lease.FakeCluster.Member;
import dev.weft.membership.Membership;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.ToController.Ask;
import dev.weft.model.ThreadId;
import dev.weft.net.Network;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a controller sends when hundreds of members need something at once. All times are on the fake clock. */
class CrowdsTest {
    private static final int NODES = 300;

    private final FakeCluster cluster = new FakeCluster(1, 3, NODES);
    private final World world = cluster.world;
    private final List<Member> nodes = IntStream.range(0, NODES)
            .mapToObj(number -> cluster.node("n" + number, "m" + number / 4))
            .toList();

    @BeforeEach
    void settle() {
        cluster.settle();
    }

    @Test
    void overdueMembersAreLookedForInTurnAndEveryCrashIsStillProved() {
        world.run(1_000);
        nodes.forEach(node -> node.host.pause());
        world.run(1_000);
        long before = cluster.leader().framesSent;
        world.run(1_000);
        assertThat(cluster.leader().framesSent - before).isLessThan(500);

        // No connection closes, so only a look can find it.
        Member crashed = nodes.get(NODES - 1);
        crashed.host.dead = true;
        nodes.get(NODES - 2).host.resume();
        world.await(5_000, () -> !cluster.status().evictions().isEmpty());
        assertThat(cluster.status().evictions()).singleElement().asString().contains("n299", "its process died");
    }

    @Test
    void followersShareALargeChangeForWhichMembersQueue() {
        byte[] noise = new byte[450 << 10];
        world.random.nextBytes(noise);
        nodes.forEach(node -> node.host.readingMillis = 400);
        long epoch = cluster.status().epoch();
        List<Long> before =
                cluster.controllers.stream().map(host -> host.bytesSent).toList();
        ask(new Ask(
                Ask.Verb.CONDEMN,
                new ThreadId(1, 1).toString(),
                Base64.getEncoder().encodeToString(noise)));
        world.await(10_000, () -> nodes.stream().allMatch(node -> node.view().epoch() > epoch));

        for (int index = 0; index < 3; index++) {
            World.Host controller = cluster.controllers.get(index);
            long copies = (controller.bytesSent - before.get(index)) / noise.length;
            assertThat(copies).isBetween(40L, 250L);
        }
    }

    @Test
    void membersHearOnlyOnceThatAllHaveNoticedAFence() {
        Member listener = nodes.getFirst();
        List<Long> heard = new ArrayList<>();
        listener.client.listen(new Membership.Listener() {
            @Override
            public void noticed() {
                heard.add(listener.client.noticedEpoch());
            }
        });
        nodes.forEach(node -> node.reports = false);
        long before = listener.view().fenceEpoch();
        listener.condemn(new ThreadId(1, 1));
        world.await(1_000, () -> nodes.stream().allMatch(node -> node.view().fenceEpoch() > before));
        long fence = listener.view().fenceEpoch();
        nodes.stream()
                .sorted(Comparator.comparingLong(node -> node.client.self()))
                .forEach(node -> {
                    node.client.notice(fence);
                    world.run(2);
                });
        world.run(100);
        assertThat(heard).containsExactly(fence);
    }

    @Test
    void aMachineHearsOnlyOfItsOwnNodes() {
        nodes.get(1).host.kill();
        cluster.settle();
        List<byte[]> answers = ask(new Ask(Ask.Verb.STATUS_OF_NODES, "n0\nn1\nnobody", ""));
        world.await(500, () -> !answers.isEmpty());

        assertThat(answers.getFirst()).hasSizeLessThan(1_000);
        ClusterStatus status = ClusterStatus.read(new In(answers.getFirst()));
        assertThat(status.members())
                .extracting(member -> member.profile().name())
                .containsExactly("n0");
        assertThat(status.absentNodes()).containsExactly(new ClusterStatus.AbsentNode("n1", "m0"));
        assertThat(status.whyNotReady()).isEqualTo(cluster.leadersStatus().whyNotReady());
    }

    private List<byte[]> ask(Ask ask) {
        List<byte[]> answers = new ArrayList<>();
        Network.Receiver receiver = new Network.Receiver() {
            @Override
            public void received(In frame) {
                answers.add(((FromController.Answer) FromController.read(frame)).body());
            }

            @Override
            public void closed(String reason) {}
        };
        world.new Host("tool", "tool")
                .connect(cluster.leader().address, receiver)
                .send(ask);
        return answers;
    }
}
