package dev.weft.cli.admin;

import dev.weft.cli.common.AppOption;
import dev.weft.cli.common.Console;
import dev.weft.cli.common.DirOption;
import dev.weft.cli.common.Names;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.Role;
import dev.weft.local.Undo;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.ClusterStatus.MemberInfo;
import dev.weft.weave.AppCode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "roll",
        description = "Restarts every process in turn, on this application and this Weft, while the cluster serves.")
public final class RollCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int LEAST_NODES = 3;

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    AppOption app = new AppOption();

    @Mixin
    UncheckedOption unchecked = new UncheckedOption();

    @Mixin
    DeadlineOption deadline = new DeadlineOption();

    @Override
    public Integer call() throws InterruptedException {
        Duration drainLimit = deadline.duration();
        AppCode next = app.load();
        LocalCluster cluster = dir.localCluster();
        try (RollTurn turn = RollTurn.take(cluster)
                .orElseThrow(() -> new UserError(
                        "another `weft cluster roll` is at work on " + cluster.dir() + "; wait until it has ended"))) {
            turn.clearUp();
            roll(cluster, turn, next, drainLimit);
        }
        System.out.println("Every process in " + cluster.dir() + " has been restarted on the new code.");
        return 0;
    }

    private void roll(LocalCluster cluster, RollTurn turn, AppCode next, Duration drainLimit)
            throws InterruptedException {
        cluster.whyNotReady().ifPresent(why -> {
            throw new UserError("the cluster must be ready before it is rolled, but " + why);
        });
        try (Admin admin = Admin.connect(cluster.config())) {
            ClusterStatus status = admin.status(Tool.ANSWER_LIMIT);
            List<MemberInfo> nodes = Drain.nodes(status);
            if (nodes.stream().filter(node -> !node.draining()).count() < LEAST_NODES) {
                throw new UserError("a rolling restart needs " + LEAST_NODES + " nodes that are not drained; add some,"
                        + " or use `weft cluster down` and `weft cluster up`");
            }
            nodes.forEach(
                    node -> Drain.requireRoom(admin, List.of(node.profile().name())));
            List<AppCode> running =
                    cluster.installedApps().stream().map(AppCode::load).toList();
            AppCheck.run(cluster.config(), next, running, unchecked.isAccepted).forEach(Console::say);
            cluster.installApp(app.jars);
            List<String> outdated = withThoseStartedSince(nodes, cluster);
            rollControllers(cluster, admin, status.leader());
            try (Tool tool = Tool.join(cluster.config(), "roll")) {
                Drain drain = new Drain(admin, tool, drainLimit);
                Optional<LocalProcess> console = cluster.console().filter(LocalProcess::alive);
                for (String node : outdated) {
                    rollNode(cluster, turn, drain, node);
                }
                if (console.isPresent()) {
                    drain.awaitIdle(Names.ofConsole(console.get().pid()));
                    restart(cluster, console.get().name());
                }
            }
            cluster.removeEarlierApps();
        }
    }

    /** A node that was started during the check of the classes runs the old code too. */
    private static List<String> withThoseStartedSince(List<MemberInfo> nodes, LocalCluster cluster) {
        Stream<String> running = cluster.processes().stream()
                .filter(process -> process.role() == Role.NODE && process.alive())
                .map(LocalProcess::name);
        return Stream.concat(nodes.stream().map(node -> node.profile().name()), running)
                .distinct()
                .toList();
    }

    /** The leader goes last, so that there is one election. */
    private static void rollControllers(LocalCluster cluster, Admin admin, int leader) throws InterruptedException {
        List<LocalProcess> controllers = cluster.processes().stream()
                .filter(process -> process.role() == Role.CONTROLLER)
                .toList();
        for (int i = 1; i <= controllers.size(); i++) {
            int index = (leader + i) % controllers.size();
            String name = controllers.get(index).name();
            restart(cluster, name);
            // Until the others hear from the new process, "ready" speaks of the old one.
            long pid = cluster.process(name).pid();
            while (admin.awaitReady(RollTurn.READY_LIMIT)
                            .controllers()
                            .get(index)
                            .pid()
                    != pid) {
                Thread.sleep(POLL);
            }
        }
    }

    /** A node that an operator has drained stays so. Any other is taken back, also if the command is stopped. */
    private static void rollNode(LocalCluster cluster, RollTurn turn, Drain drain, String name)
            throws InterruptedException {
        try (Undo takeBack = new Undo(turn::takeBack)) {
            if (!drain.hasBegun(name)) {
                // In one step, or the node could be taken back just before it is drained.
                takeBack.unlessUndone(() -> {
                    turn.beforeDraining(name);
                    // An operator's drain that came just before the note has not removed it.
                    if (drain.hasBegun(name)) {
                        RollTurn.leaveToOperator(cluster.dir(), List.of(name));
                    } else {
                        drain.begin(List.of(name));
                    }
                });
            }
            Console.say("draining " + name);
            drain.await(List.of(name));
            restart(cluster, name);
            cluster.awaitReady(RollTurn.READY_LIMIT);
        }
        cluster.awaitReady(RollTurn.READY_LIMIT);
    }

    /** Something else may have failed since the last step, and a second loss could stop the cluster. */
    private static void restart(LocalCluster cluster, String name) throws InterruptedException {
        cluster.awaitReady(RollTurn.READY_LIMIT);
        Console.say("restarting " + name);
        cluster.stop(name);
        cluster.start(name);
    }
}
