package dev.weft.cli.admin;

import dev.weft.cli.common.Console;
import dev.weft.local.Progress;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.ClusterStatus.ControllerInfo;
import dev.weft.placement.DrainRules;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import dev.weft.placement.RollRules;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes every machine through a drain, the operator's command and its return, several at a time. Another leaves as soon as one is back.
 *
 * <p>Invariant: a command runs only for a machine that holds nothing, and only while every controller elsewhere has caught up if that has one.
 */
final class FleetRoll {
    private static final Duration POLL = Duration.ofMillis(200);

    /** How long a machine may take to come back after its command, and the cluster to be fit for the next. */
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    /** Until the others have missed a controller that was stopped, their word on it is of the old process. */
    private static final Duration MISSED_WITHIN = Duration.ofSeconds(3);

    private enum Stage {
        WAITING,
        DRAINING,
        RESTARTING,
        RETURNING,
        OVER
    }

    private static final class Machine {
        final String name;
        final List<String> nodes = new ArrayList<>();
        boolean hasController;
        Stage stage = Stage.WAITING;

        /** Those that the roll has drained. */
        List<String> toTakeBack = List.of();

        @Nullable
        Emptying emptying;

        @Nullable
        Process process;

        long restartedNanos;
        long dueNanos;

        Machine(String name) {
            this.name = name;
        }

        boolean isAway() {
            return stage != Stage.WAITING && stage != Stage.OVER;
        }
    }

    private final Admin admin;
    private final Tool tool;
    private final RollNotes notes;
    private final String command;
    private final Duration deadline;
    private final Progress progress = new Progress(Console::say);
    private final Map<String, Machine> machines =
            new TreeMap<>(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
    private final List<String> failures = new ArrayList<>();

    /** The nodes that were members at the start. None leaves while one of these is missing, since the new version may be what ends it. */
    private final Set<String> expected = new HashSet<>();

    FleetRoll(Admin admin, Tool tool, RollNotes notes, String command, Duration deadline) {
        this.admin = admin;
        this.tool = tool;
        this.notes = notes;
        this.command = command;
        this.deadline = deadline;
    }

    void run(@Nullable Integer atOnce) throws InterruptedException {
        survey();
        int most = atOnce != null
                ? atOnce
                : RollRules.mostAway((int) machines.values().stream()
                        .filter(machine -> !machine.nodes.isEmpty())
                        .count());
        for (long idleSince = System.nanoTime(); ; Thread.sleep(POLL)) {
            Layout layout = admin.view(Tool.ANSWER_LIMIT).shards();
            for (Machine machine : away()) {
                advance(machine, layout);
            }
            Optional<String> hindrance = failures.isEmpty() ? startMore(layout, most) : Optional.empty();
            if (!away().isEmpty()) {
                idleSince = System.nanoTime();
            } else if (hindrance.isEmpty()) {
                break;
            } else if (System.nanoTime() - idleSince > PATIENCE.toNanos()) {
                failures.add(hindrance.get());
            }
            hindrance.ifPresent(why -> progress.report("waiting, since " + why));
        }
        if (!failures.isEmpty()) {
            throw new UserError("the roll has stopped after " + notes.done().size() + " of " + machines.size()
                    + " machines: " + String.join("; ", failures) + "\nRun it again to go on from there.");
        }
        notes.end();
        admin.awaitReady(RollTurn.READY_LIMIT);
    }

    private List<Machine> away() {
        return machines.values().stream().filter(Machine::isAway).toList();
    }

    // The start

    private void survey() {
        ClusterStatus status = admin.status(Tool.ANSWER_LIMIT);
        Layout layout = admin.view(Tool.ANSWER_LIMIT).shards();
        Map<String, List<String>> leftAway = notes.away();
        if (leftAway.isEmpty() && !status.ready()) {
            throw new UserError(
                    "the cluster must be ready before it is rolled, but " + String.join("; ", status.whyNotReady()));
        }
        for (Node node : layout.nodes()) {
            if (node.live() || leftAway.getOrDefault(node.machine(), List.of()).contains(node.name())) {
                machine(node.machine()).nodes.add(node.name());
                expected.add(node.name());
            } else if (!node.draining()) {
                Console.say("the roll does not wait for " + node.name() + ", which is absent");
            }
        }
        for (ControllerInfo controller : status.controllers()) {
            if (!controller.machine().isEmpty()) {
                machine(controller.machine()).hasController = true;
            }
        }
        notes.done().forEach(name -> machine(name).stage = Stage.OVER);
        if (!notes.done().isEmpty() || !leftAway.isEmpty()) {
            Console.say("going on with an earlier roll, which has done "
                    + Console.count(notes.done().size(), "machine") + "; --anew would do those again");
        }
        if (leftAway.isEmpty()) {
            machines.values().stream()
                    .filter(machine -> machine.stage == Stage.WAITING && !machine.nodes.isEmpty())
                    .forEach(machine -> Drain.requireRoom(layout, machine.nodes));
        }
        leftAway.forEach((name, nodes) -> drain(machine(name), nodes));
    }

    private Machine machine(String name) {
        return machines.computeIfAbsent(name, Machine::new);
    }

    // Leaving

    /** Gives what keeps the next machine waiting, if one does for more than its turn. */
    private Optional<String> startMore(Layout layout, int most) {
        List<Machine> waiting = machines.values().stream()
                .filter(machine -> machine.stage == Stage.WAITING)
                .sorted(Comparator.comparing(machine -> !machine.hasController)) // those go one at a time
                .toList();
        Optional<String> hindrance = waiting.isEmpty() ? Optional.empty() : missingNode(layout);
        if (hindrance.isPresent() || away().size() >= most) {
            return hindrance;
        }
        Set<String> sharing = sharingWithThoseAway(layout);
        for (Machine machine : waiting) {
            List<Machine> away = away();
            if (away.size() >= most
                    || sharing.contains(machine.name)
                    || (machine.hasController && away.stream().anyMatch(other -> other.hasController))) {
                continue;
            }
            List<String> leaving = new ArrayList<>(machine.nodes);
            away.forEach(other -> leaving.addAll(other.nodes));
            String why = machine.nodes.isEmpty() ? null : DrainRules.whyNot(layout, leaving);
            if (why == null) {
                drain(machine, notDrained(layout, machine));
                sharing = sharingWithThoseAway(layout);
            } else if (away.isEmpty()) {
                hindrance = Optional.of(why);
            }
        }
        return hindrance;
    }

    private Set<String> sharingWithThoseAway(Layout layout) {
        return RollRules.sharingWith(
                layout, away().stream().map(machine -> machine.name).toList());
    }

    private Optional<String> missingNode(Layout layout) {
        return layout.nodes().stream()
                .filter(node -> expected.contains(node.name()) && !node.live() && !node.draining())
                .map(node -> node.name() + " is absent")
                .findFirst();
    }

    private static List<String> notDrained(Layout layout, Machine machine) {
        return layout.nodes().stream()
                .filter(node -> machine.nodes.contains(node.name()) && !node.draining())
                .map(Node::name)
                .toList();
    }

    private void drain(Machine machine, List<String> nodes) {
        if (!machine.nodes.isEmpty()) {
            Console.say("draining " + machine.name);
        }
        notes.leaves(machine.name, nodes);
        admin.drain(nodes, Tool.ANSWER_LIMIT);
        machine.toTakeBack = nodes;
        machine.emptying = new Emptying(tool, progress, machine.nodes, deadline);
        machine.stage = Stage.DRAINING;
        machine.dueNanos = System.nanoTime() + deadline.plus(PATIENCE).toNanos();
    }

    // One machine's steps

    /** A machine that fails stays drained, and noted as away. */
    private void advance(Machine machine, Layout layout) throws InterruptedException {
        try {
            switch (machine.stage) {
                case DRAINING -> restartIfEmpty(machine, layout);
                case RESTARTING -> awaitCommand(machine);
                case RETURNING -> takeBackIfFit(machine, layout);
                default -> throw new IllegalStateException(machine.name + " is not away");
            }
        } catch (UserError e) {
            machine.stage = Stage.OVER;
            failures.add(machine.name + " is left out, since " + e.getMessage());
        }
    }

    private void restartIfEmpty(Machine machine, Layout layout) throws InterruptedException {
        if (!failures.isEmpty()) {
            keepAsItIs(machine);
            return;
        }
        if (Objects.requireNonNull(machine.emptying).isComplete(layout)
                && (!machine.hasController || isFit(machine, laggingController(machine, false)))) {
            Console.say("restarting " + machine.name);
            machine.process = start(machine);
            machine.stage = Stage.RESTARTING;
        }
    }

    /** After another machine's failure no command begins, since it is likely to fail as well. */
    private void keepAsItIs(Machine machine) {
        admin.undrain(machine.toTakeBack, Tool.ANSWER_LIMIT);
        notes.stays(machine.name);
        machine.stage = Stage.OVER;
    }

    private Process start(Machine machine) {
        ProcessBuilder shell =
                new ProcessBuilder("/bin/sh", "-c", command).inheritIO().redirectInput(new File("/dev/null"));
        shell.environment().put("WEFT_MACHINE", machine.name);
        shell.environment().put("WEFT_NODES", String.join(" ", machine.nodes));
        try {
            return shell.start();
        } catch (IOException e) {
            throw new UserError("its command could not be started: " + e.getMessage(), e);
        }
    }

    private static void awaitCommand(Machine machine) {
        Process process = Objects.requireNonNull(machine.process);
        if (!process.isAlive()) {
            if (process.exitValue() != 0) {
                throw new UserError("its command exited with " + process.exitValue());
            }
            machine.stage = Stage.RETURNING;
            machine.restartedNanos = System.nanoTime();
            machine.dueNanos = machine.restartedNanos + PATIENCE.toNanos();
        }
    }

    private void takeBackIfFit(Machine machine, Layout layout) throws InterruptedException {
        if (machine.hasController && System.nanoTime() - machine.restartedNanos < MISSED_WITHIN.toNanos()) {
            return;
        }
        Optional<String> unfit = unfitNode(machine, layout);
        if (isFit(machine, unfit.isEmpty() && machine.hasController ? laggingController(machine, true) : unfit)) {
            admin.undrain(machine.toTakeBack, Tool.ANSWER_LIMIT);
            notes.isBack(machine.name);
            machine.stage = Stage.OVER;
            Console.say(machine.name + " is back, which makes " + notes.done().size() + " of " + machines.size());
        }
    }

    private boolean isFit(Machine machine, Optional<String> whyNot) {
        if (whyNot.isPresent() && System.nanoTime() - machine.dueNanos > 0) {
            throw new UserError(whyNot.get());
        }
        whyNot.ifPresent(why -> progress.report("waiting, since " + why));
        return whyNot.isEmpty();
    }

    /** A node warms up before it joins. One that was killed is a member until its lease ends, so each must also answer. */
    private Optional<String> unfitNode(Machine machine, Layout layout) throws InterruptedException {
        List<Node> nodes = layout.nodes().stream()
                .filter(node -> machine.toTakeBack.contains(node.name()))
                .toList();
        for (Node node : nodes) {
            if (!node.live() || node.is(Node.Condition.MEETING)) {
                return Optional.of(node.name() + (node.live() ? " has not met the other nodes" : " has not joined"));
            }
        }
        for (Node node : nodes) {
            var _ = tool.asking(threads -> threads.drainReportOf(node.incarnation())); // it ends with an eviction
        }
        Layout now = admin.view(Tool.ANSWER_LIMIT).shards();
        return nodes.stream()
                .filter(node -> now.node(node.id()).incarnation() != node.incarnation()
                        || now.node(node.id()).is(Node.Condition.MEETING))
                .map(node -> node.name() + " is still joining")
                .findFirst();
    }

    private Optional<String> laggingController(Machine machine, boolean alsoOwn) {
        ClusterStatus status = admin.status(Tool.ANSWER_LIMIT);
        return status.controllers().stream()
                .filter(controller -> alsoOwn || !controller.machine().equals(machine.name))
                .filter(controller -> !controller.reachable() || !controller.caughtUp() || status.leader() < 0)
                .map(controller -> "controller-" + (controller.index() + 1) + " has not caught up")
                .findFirst();
    }
}
