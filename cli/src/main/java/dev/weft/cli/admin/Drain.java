package dev.weft.cli.admin;

import dev.weft.cli.common.Console;
import dev.weft.local.Progress;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.ClusterStatus.MemberInfo;
import dev.weft.placement.DrainRules;
import dev.weft.placement.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Empties nodes. A node's shards leave first, but objects in use stay on it until they fall idle, and so do the threads
 * that started on it; only the node knows of those.
 */
final class Drain {
    private static final Duration POLL = Duration.ofMillis(200);

    private final Admin admin;
    private final Tool tool;
    private final Duration deadline;
    private final Progress progress = new Progress(Console::say);

    /** @param deadline after which threads that are still on a node are failed */
    Drain(Admin admin, Tool tool, Duration deadline) {
        this.admin = admin;
        this.tool = tool;
        this.deadline = deadline;
    }

    /** Of several commands that begin at once, the last to mark its nodes sees all the marks when it checks again. */
    void begin(List<String> nodes) {
        begin(admin, nodes);
    }

    /** It needs no member. */
    static void begin(Admin admin, List<String> nodes) {
        requireRoom(admin, nodes);
        List<String> fresh =
                nodes.stream().filter(node -> !hasBegun(admin, node)).toList();
        List<String> marked = new ArrayList<>();
        try {
            for (String node : nodes) {
                admin.drain(node, Tool.ANSWER_LIMIT);
                marked.add(node);
            }
            requireRoom(admin, nodes);
        } catch (RuntimeException refusal) {
            fresh.stream().filter(marked::contains).forEach(node -> admin.undrain(node, Tool.ANSWER_LIMIT));
            throw refusal;
        }
    }

    /** Whether the node is draining or drained. */
    boolean hasBegun(String name) {
        return hasBegun(admin, name);
    }

    private static boolean hasBegun(Admin admin, String name) {
        return admin.view(Tool.ANSWER_LIMIT).shards().nodes().stream()
                .anyMatch(node -> node.name().equals(name) && node.draining());
    }

    /** Returns when the nodes can be stopped without failing a thread, and their shards have all their copies elsewhere. */
    void await(List<String> nodes) throws InterruptedException {
        await(new Emptying(tool, progress, nodes, deadline)::isComplete);
    }

    /** For nodes that will be back. Returns when all that can safely leave them has left. */
    void prepareStop(List<String> nodes) throws InterruptedException {
        ClusterStatus status = admin.status(Tool.ANSWER_LIMIT);
        List<MemberInfo> stopping = nodes(status).stream()
                .filter(node -> nodes.contains(node.profile().name()))
                .toList();
        stopping.forEach(node -> admin.prepareStop(node.incarnation(), Tool.ANSWER_LIMIT));
        await(new Emptying(tool, progress, nodes, deadline)::hasAllLeftThatCan);
    }

    private interface Look {
        boolean isOver(Layout layout) throws InterruptedException;
    }

    private void await(Look look) throws InterruptedException {
        while (!look.isOver(admin.view(Tool.ANSWER_LIMIT).shards())) {
            Thread.sleep(POLL);
        }
    }

    static void requireRoom(Admin admin, List<String> nodes) {
        requireRoom(admin.view(Tool.ANSWER_LIMIT).shards(), nodes);
    }

    static void requireRoom(Layout layout, List<String> nodes) {
        String why = DrainRules.whyNot(layout, nodes);
        if (why != null) {
            throw new UserError(why);
        }
    }

    /** Returns when the nodes are members. The cluster can be ready without them, so its status would not tell. */
    static void awaitBack(Admin admin, List<String> nodes, Duration deadline) throws InterruptedException {
        Progress progress = new Progress(Console::say);
        for (long due = System.nanoTime() + deadline.toNanos(); ; Thread.sleep(POLL)) {
            Set<String> absent = new TreeSet<>(nodes);
            nodes(admin.status(Tool.ANSWER_LIMIT))
                    .forEach(node -> absent.remove(node.profile().name()));
            if (absent.isEmpty()) {
                return;
            }
            String names = String.join(", ", absent);
            if (System.nanoTime() - due > 0) {
                throw new UserError("the drain is cancelled, but the cluster still lacks " + names
                        + "; start what is down, or see its log");
            }
            progress.report("waiting for " + names + " to join");
        }
    }

    /** Returns when no thread that the client started is left, or at the deadline. Nothing keeps new ones away. */
    void awaitIdle(String client) throws InterruptedException {
        long due = System.nanoTime() + deadline.toNanos();
        for (MemberInfo member : admin.status(Tool.ANSWER_LIMIT).members()) {
            while (member.profile().name().equals(client) && isBusy(member)) {
                if (System.nanoTime() - due > 0) {
                    sayDeadlineHasPassed(client);
                    return;
                }
                progress.report("threads are still on " + client);
                Thread.sleep(POLL);
            }
        }
    }

    private boolean isBusy(MemberInfo member) throws InterruptedException {
        return tool.asking(threads -> threads.isBusy(member.incarnation()));
    }

    static void sayDeadlineHasPassed(String name) {
        Console.say("the deadline has passed; failing the threads that are still on " + name);
    }

    static void requireSuccessor(Layout layout, List<String> aboutToLeave) {
        if (layout.nodes().stream()
                .noneMatch(node -> node.sound() && !node.leaving() && !aboutToLeave.contains(node.name()))) {
            throw new UserError("no other node is left to take over");
        }
    }

    static List<MemberInfo> nodes(ClusterStatus status) {
        return status.members().stream()
                .filter(member -> member.profile().isNode())
                .toList();
    }
}
