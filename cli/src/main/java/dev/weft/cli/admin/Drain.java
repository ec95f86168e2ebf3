package dev.weft.cli.admin;

import dev.weft.cli.common.Console;
import dev.weft.local.Progress;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.ClusterStatus.MemberInfo;
import dev.weft.placement.DrainRules;
import dev.weft.placement.Entry;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Empties nodes. A node's shards leave first, but objects in use stay on it until they fall idle, and so do the threads
 * that started on it; only the node knows of those.
 */
final class Drain {
    private static final Duration POLL = Duration.ofMillis(200);

    /** How long copying may go on past the deadline before the command stops watching it. */
    private static final Duration COPY_LIMIT = Duration.ofMinutes(10);

    private final Admin admin;
    private final Tool tool;
    private final Duration deadline;
    private final Set<Long> overdue = new HashSet<>();
    private final Progress progress = new Progress(Console::say);

    /** @param deadline after which threads that are still on a node are failed */
    Drain(Admin admin, Tool tool, Duration deadline) {
        this.admin = admin;
        this.tool = tool;
        this.deadline = deadline;
    }

    /** Of several commands that begin at once, the last to mark its nodes sees all the marks when it checks again. */
    void begin(List<String> nodes) {
        requireRoom(admin, nodes);
        List<String> fresh = nodes.stream().filter(node -> !hasBegun(node)).toList();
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
        return admin.view(Tool.ANSWER_LIMIT).shards().nodes().stream()
                .anyMatch(node -> node.name().equals(name) && node.draining());
    }

    /** Returns when the nodes can be stopped without failing a thread, and every shard has all its copies. */
    void await(List<String> nodes) throws InterruptedException {
        await(nodes, late -> whatIsLeft(nodes, late));
    }

    /** For nodes that will be back. Returns when all that can safely leave them has left. */
    void prepareStop(List<String> nodes) throws InterruptedException {
        ClusterStatus status = admin.status(Tool.ANSWER_LIMIT);
        List<MemberInfo> stopping = nodes(status).stream()
                .filter(node -> nodes.contains(node.profile().name()))
                .toList();
        stopping.forEach(node -> admin.prepareStop(node.incarnation(), Tool.ANSWER_LIMIT));
        await(nodes, late -> whatCanStillLeave(stopping, late));
    }

    private interface Look {
        Optional<String> whatIsLeft(boolean late) throws InterruptedException;
    }

    private void await(List<String> nodes, Look look) throws InterruptedException {
        long due = System.nanoTime() + deadline.toNanos();
        // Twice, since a caller with an old view may have been on its way at the first.
        for (int emptyPolls = 0; ; Thread.sleep(POLL)) {
            long late = System.nanoTime() - due;
            Optional<String> left = look.whatIsLeft(late > 0);
            emptyPolls = left.isPresent() ? 0 : emptyPolls + 1;
            if (emptyPolls == 2) {
                return;
            }
            left.ifPresent(progress::report);
            if (late > COPY_LIMIT.toNanos()) {
                throw new UserError(String.join(", ", nodes) + " must not be stopped yet: " + left.orElse("it is busy")
                        + "; `weft status` shows how far the drain is");
            }
        }
    }

    static void requireRoom(Admin admin, List<String> nodes) {
        String why = DrainRules.whyNot(admin.view(Tool.ANSWER_LIMIT).shards(), nodes);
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

    /** Whether copies are left to move, and none can. */
    private boolean lacksMemory() {
        Layout layout = admin.view(Tool.ANSWER_LIMIT).shards();
        return layout.nodes().stream().anyMatch(node -> node.is(Node.Condition.NO_ROOM))
                && IntStream.range(0, layout.count())
                        .allMatch(shard -> layout.entry(shard).still());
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
        return Tool.retrying(() -> tool.threads().isBusy(member.incarnation()));
    }

    /** Returns whether it is still busy. */
    private boolean failThreadsOn(MemberInfo node) throws InterruptedException {
        if (!isBusy(node)) {
            return false;
        }
        if (overdue.add(node.incarnation())) {
            sayDeadlineHasPassed(node.profile().name());
        }
        return Tool.retrying(() -> tool.threads().failThreadsOn(node.incarnation()));
    }

    private static void sayDeadlineHasPassed(String name) {
        Console.say("the deadline has passed; failing the threads that are still on " + name);
    }

    private Optional<String> whatIsLeft(List<String> nodes, boolean late) throws InterruptedException {
        ClusterStatus status = admin.status(Tool.ANSWER_LIMIT);
        for (MemberInfo node : nodes(status)) {
            String name = node.profile().name();
            if (!nodes.contains(name)) {
                continue;
            }
            if (node.copies() > 0) {
                if (lacksMemory()
                        && status.epoch() == admin.status(Tool.ANSWER_LIMIT).epoch()) {
                    throw new UserError(name + " must not be stopped: the other nodes have no memory for its copies;"
                            + " add nodes, or take it back with `weft drain --cancel`");
                }
                return Optional.of(name + " serves " + node.primaries() + " shards and holds " + node.copies());
            }
            if (late ? failThreadsOn(node) : isBusy(node)) {
                return Optional.of("threads are still on " + name);
            }
        }
        return status.shardsFullyCopied() == status.shards()
                ? Optional.empty()
                : Optional.of(String.join("; ", status.whyNotReady()));
    }

    private Optional<String> whatCanStillLeave(List<MemberInfo> stopping, boolean late) throws InterruptedException {
        Layout layout = admin.view(Tool.ANSWER_LIMIT).shards();
        requireSuccessor(layout, List.of());
        // The planner starts every move that it can, so with none under way it has done all.
        int moving = layout.shards(
                        entry -> entry.serving() ? isFilling(layout, entry) : entry.outgoingPrimary() != Node.NONE)
                .size();
        if (moving > 0) {
            return Optional.of(moving + " shards are on the move");
        }
        for (MemberInfo node : stopping) {
            if (late ? failThreadsOn(node) : isBusy(node)) {
                return Optional.of("threads are still on " + node.profile().name());
            }
        }
        return Optional.empty();
    }

    static void requireSuccessor(Layout layout, List<String> aboutToLeave) {
        if (layout.nodes().stream()
                .noneMatch(node -> node.sound() && !node.leaving() && !aboutToLeave.contains(node.name()))) {
            throw new UserError("no other node is left to take over");
        }
    }

    private static boolean isFilling(Layout layout, Entry entry) {
        return !entry.still()
                || (!entry.whole()
                        && layout.sound(entry.voters()) == entry.voters().size());
    }

    static List<MemberInfo> nodes(ClusterStatus status) {
        return status.members().stream()
                .filter(member -> member.profile().isNode())
                .toList();
    }
}
