package dev.weft.cli.admin;

import dev.weft.cli.common.Console;
import dev.weft.inspect.DrainReport;
import dev.weft.local.Progress;
import dev.weft.local.UserError;
import dev.weft.placement.Entry;
import dev.weft.placement.Health;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Follows the drain of some nodes, one look at a time. It minds only them and the shards that they have had, whatever else the cluster does. */
final class Emptying {
    /** How long copying may go on past the deadline before the command stops watching it. */
    private static final Duration COPY_LIMIT = Duration.ofMinutes(10);

    private final Tool tool;
    private final Progress progress;
    private final List<String> names;
    private final long dueNanos;
    private final BitSet shards = new BitSet();

    /** What has been said of the nodes' threads, so that each thing is said once. */
    private final Set<String> said = new HashSet<>();

    private int emptyLooks;

    /** Whether the last look has found the copies unable to move. */
    private boolean lackedMemory;

    /** @param deadline after which threads that are still on a node are failed */
    Emptying(Tool tool, Progress progress, List<String> names, Duration deadline) {
        this.tool = tool;
        this.progress = progress;
        this.names = names;
        this.dueNanos = System.nanoTime() + deadline.toNanos();
    }

    /** Whether the nodes can be stopped without failing a thread, and the shards that they had have all their copies elsewhere. */
    boolean isComplete(Layout layout) throws InterruptedException {
        List<Node> nodes = nodesIn(layout);
        shards.or(layout.shardsOf(node -> names.contains(node.name())));
        Optional<String> copies = copiesLeft(layout, nodes);
        Optional<String> threads = threadsLeft(nodes, copies.isEmpty());
        long lacking =
                shards.stream().filter(Health.fullyCopied(layout).negate()).count();
        return settled(copies.or(() -> threads)
                .or(() -> lacking == 0 ? Optional.empty() : Optional.of(lacking + " shards lack a copy")));
    }

    /** For nodes that will be back. Whether all that can safely leave them has left. */
    boolean hasAllLeftThatCan(Layout layout) throws InterruptedException {
        Drain.requireSuccessor(layout, List.of());
        shards.or(layout.shardsOf(node -> names.contains(node.name())));
        // The planner starts every move that it can, so with none under way it has done all.
        int moving = layout.shards(
                        entry -> entry.serving() ? isFilling(layout, entry) : entry.outgoingPrimary() != Node.NONE)
                .size();
        Optional<String> threads = threadsLeft(nodesIn(layout), moving == 0);
        return settled(moving > 0 ? Optional.of(moving + " shards are on the move") : threads);
    }

    private static boolean isFilling(Layout layout, Entry entry) {
        return !entry.still()
                || (!entry.whole()
                        && layout.sound(entry.voters()) == entry.voters().size());
    }

    private List<Node> nodesIn(Layout layout) {
        return layout.nodes().stream()
                .filter(node -> names.contains(node.name()))
                .toList();
    }

    /** It must be so twice, since a caller with an old view may have been on its way at the first. */
    private boolean settled(Optional<String> left) {
        if (left.isPresent() && System.nanoTime() - dueNanos > COPY_LIMIT.toNanos()) {
            throw new UserError(String.join(", ", names) + " must not be stopped yet: " + left.get()
                    + "; `weft status` shows how far the drain is");
        }
        emptyLooks = left.isPresent() ? 0 : emptyLooks + 1;
        left.ifPresent(progress::report);
        return emptyLooks > 1;
    }

    private Optional<String> copiesLeft(Layout layout, List<Node> nodes) {
        List<Layout.Load> loads = layout.loads();
        for (Node node : nodes) {
            Layout.Load load = loads.get(node.id());
            if (node.live() && load.copies() > 0) {
                boolean lacksMemory = lacksMemory(layout);
                if (lacksMemory && lackedMemory) {
                    throw new UserError(node.name() + " must not be stopped: the other nodes have no memory for its"
                            + " copies; add nodes, or take it back with `weft drain --cancel`");
                }
                lackedMemory = lacksMemory;
                return Optional.of(node.name() + " serves " + load.primaries() + " shards and holds " + load.copies());
            }
        }
        return Optional.empty();
    }

    /** Whether copies are left to move, and none can. */
    private static boolean lacksMemory(Layout layout) {
        return layout.nodes().stream().anyMatch(node -> node.is(Node.Condition.NO_ROOM))
                && IntStream.range(0, layout.count())
                        .allMatch(shard -> layout.entry(shard).still());
    }

    /** @param areLast whether nothing else keeps the nodes. Until then no thread is failed, since it may yet end */
    private Optional<String> threadsLeft(List<Node> nodes, boolean areLast) throws InterruptedException {
        Optional<String> left = Optional.empty();
        for (Node node : nodes) {
            if (node.live() && isBusy(node, areLast && System.nanoTime() - dueNanos > 0)) {
                left = Optional.of("threads are still on " + node.name());
            }
        }
        return left;
    }

    private boolean isBusy(Node node, boolean isLate) throws InterruptedException {
        DrainReport report = tool.asking(threads -> threads.drainReportOf(node.incarnation()));
        for (DrainReport.Staying some : report.staying()) {
            if (said.add(node.name() + " " + some.why())) {
                Console.say(Console.plain(describe(node, some)));
            }
        }
        if (!report.isBusy() || !isLate) {
            return report.isBusy();
        }
        if (said.add(node.name())) {
            Drain.sayDeadlineHasPassed(node.name());
        }
        DrainReport failed = tool.asking(threads -> threads.failThreadsOn(node.incarnation()));
        for (DrainReport.Staying some : failed.staying()) {
            Console.say(Console.plain("failed on " + node.name() + ": " + String.join(" ", some.examples())
                    + ", which could not move, " + (some.threads() == 1 ? "since " : "each since ") + some.why()));
        }
        return failed.isBusy();
    }

    private static String describe(Node node, DrainReport.Staying some) {
        String examples = String.join(", ", some.examples());
        return some.threads() == 1
                ? "thread " + examples + " cannot move from " + node.name() + ", since " + some.why()
                : some.threads() + " threads cannot move from " + node.name() + ", each since " + some.why() + ": "
                        + examples + (some.threads() > some.examples().size() ? " and more" : "");
    }
}
