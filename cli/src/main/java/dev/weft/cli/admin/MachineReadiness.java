package dev.weft.cli.admin;

import dev.weft.membership.client.Admin;
import dev.weft.placement.Health;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Says whether one machine is ready, whatever the others do. A large cluster seldom has all its shards at rest at once. */
final class MachineReadiness {
    private static final Duration POLL = Duration.ofMillis(200);

    private MachineReadiness() {}

    /** Gives why it is not ready at the end of the wait, or nothing as soon as it is. */
    static List<String> await(Admin admin, String machine, Duration wait) throws InterruptedException {
        for (long due = System.nanoTime() + wait.toNanos(); ; Thread.sleep(POLL)) {
            List<String> whyNot = whyNot(admin, machine);
            if (whyNot.isEmpty() || System.nanoTime() - due >= 0) {
                return whyNot;
            }
        }
    }

    private static List<String> whyNot(Admin admin, String machine) {
        var controllers = admin.status(Tool.ANSWER_LIMIT).controllers().stream()
                .filter(controller -> controller.machine().equals(machine))
                .toList();
        Layout layout = admin.view(Tool.ANSWER_LIMIT).shards();
        List<Node> nodes = layout.nodes().stream()
                .filter(node -> node.machine().equals(machine))
                .toList();
        if (nodes.isEmpty() && controllers.isEmpty()) {
            return List.of("the cluster knows no machine named " + machine);
        }
        List<String> whyNot = new ArrayList<>();
        controllers.stream()
                .filter(controller -> !controller.reachable() || !controller.caughtUp())
                .forEach(controller -> whyNot.add("controller-" + (controller.index() + 1) + " has not caught up"));
        nodes.stream()
                .filter(node -> !node.live() || node.is(Node.Condition.MEETING))
                .forEach(node -> whyNot.add(node.name() + (node.live() ? " is still joining" : " is absent")));
        long lacking = layout.shardsOf(nodes::contains).stream()
                .filter(Health.fullyCopied(layout).negate())
                .count();
        if (lacking > 0) {
            whyNot.add(lacking + " of its shards lack a copy");
        }
        return whyNot;
    }
}
