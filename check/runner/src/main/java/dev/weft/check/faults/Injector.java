package dev.weft.check.faults;

import dev.weft.check.record.Clock;
import dev.weft.check.record.Fault;
import dev.weft.check.record.Fault.Effect;
import dev.weft.local.Undo;
import dev.weft.local.os.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Injects one fault, takes it away again, and says what it did. */
final class Injector {
    private final Stage stage;
    private final Clock clock;
    private final RandomGenerator random;
    private final FaultKind kind;
    private final List<String> targets;
    private final Consumer<Fault> log;

    private interface Action {
        void run() throws IOException, InterruptedException, ExecutionException;
    }

    Injector(
            Stage stage,
            Clock clock,
            RandomGenerator random,
            FaultKind kind,
            List<String> targets,
            Consumer<Fault> log) {
        this.stage = stage;
        this.clock = clock;
        this.random = random;
        this.kind = kind;
        this.targets = targets;
        this.log = log;
    }

    void run() throws IOException, InterruptedException, ExecutionException {
        String first = targets.getFirst();
        switch (kind) {
            case KILL -> whileDead(Effect.KILLED, () -> sleep(500, 5_000));
            case RESTART -> whileDead(Effect.KILLED, () -> {});
            case SHORT_PAUSE -> whilePaused(() -> sleep(100, 2_500));
            case PAUSE -> whilePaused(() -> sleep(2_500, 8_000));
            case LONG_PAUSE -> whilePaused(() -> sleep(8_000, 60_000));
            case BLIPS -> blip();
            case STUTTER -> logged(Effect.SLOWED, this::stutter);
            case DRAIN, ROLL -> logged(Effect.HARMLESS, () -> drain(first));
            case CRASH_IN_DRAIN -> crashInDrain(first);
            case MACHINE, POWER_CUT -> logged(Effect.POWERED_OFF, () -> cutPower(() -> sleep(500, 6_000)));
            case ZONE_KILL -> logged(Effect.POWERED_OFF, () -> cutPower(this::outlastFailover));
            case ZONE_PAUSE -> whilePaused(this::outlastFailover);
            case ZONE_SPLIT ->
                logged(Effect.CUT_OFF, () -> {
                    try (Undo _ = lab().network.drop(targets, stage.allBut(targets), true, 100)) {
                        outlastFailover();
                    }
                });
            case MAJORITY -> {
                if (random.nextBoolean()) {
                    whileDead(Effect.KILLED, () -> sleep(500, 7_000));
                } else {
                    whilePaused(() -> sleep(1_000, 7_000));
                }
            }
            case TORN_LOG -> whileDead(Effect.DISK_CHANGED, () -> Surgery.tear(stage.dataDir(first), random));
            case CORRUPT_DISK -> whileDead(Effect.DISK_CHANGED, () -> Surgery.corrupt(stage.dataDir(first), random));
            case EMPTY_DISK -> whileDead(Effect.DISK_CHANGED, () -> Surgery.empty(stage.dataDir(first)));
            case OLD_DISK -> restoreOldDisk(stage.dataDir(first));
            case LAG_THEN_OLD_DISK -> lagThenRestoreOldDisk();
            case LOST_TAIL -> logged(Effect.DISK_CHANGED, this::loseTail);
            case ISOLATE, SPLIT -> logged(Effect.CUT_OFF, () -> cut(targets, stage.allBut(targets), true, 100));
            case ONE_WAY -> {
                boolean mute = random.nextBoolean();
                List<String> others = stage.allBut(targets);
                logged(Effect.CUT_OFF, () -> cut(mute ? targets : others, mute ? others : targets, false, 100));
            }
            case LINK -> {
                List<String> ends = random.nextBoolean() ? targets : targets.reversed();
                logged(Effect.DISTURBED, () -> cut(ends.subList(0, 1), ends.subList(1, 2), random.nextBoolean(), 100));
            }
            case LOSS ->
                logged(Effect.DISTURBED, () -> cut(targets, stage.allBut(targets), true, random.nextInt(1, 6)));
            case RESET -> logged(Effect.DISTURBED, () -> resetConnections(first));
            case FULL_DISK -> logged(Effect.DISTURBED, () -> endure(lab().disks.fill(stage.dataDir(first))));
            case STALLED_DISK ->
                logged(Effect.DISTURBED, () -> endure(lab().disks.stall(stage.dataDir(first))));
            case CLOCK_JUMP -> logged(Effect.HARMLESS, () -> jumpClock(first));
        }
    }

    private void whileDead(Effect effect, Action action) throws IOException, InterruptedException, ExecutionException {
        logged(effect, () -> {
            stage.kill(targets);
            action.run();
            stage.start(targets);
        });
    }

    private void whilePaused(Action action) throws IOException, InterruptedException, ExecutionException {
        logged(Effect.PAUSED, () -> {
            stage.signal("STOP", targets);
            action.run();
            stage.signal("CONT", targets);
        });
    }

    private void drain(String node) throws IOException, InterruptedException, ExecutionException {
        try (Drains drain = new Drains(stage.cluster(), node)) {
            long start = clock.now();
            boolean isEmpty = drain.empty();
            if (!drain.named().isEmpty()) {
                log.accept(new Fault(start, clock.now(), Effect.HARMLESS, targets, Fault.STAYED + drain.named()));
            }
            if (isEmpty && kind == FaultKind.ROLL) {
                stage.kill(targets);
                stage.start(targets);
            }
        }
    }

    private void crashInDrain(String node) throws IOException, InterruptedException, ExecutionException {
        List<String> victim = List.of(targets.get(random.nextInt(targets.size())));
        try (Drains drain = new Drains(stage.cluster(), node)) {
            drain.begin();
            sleep(20, 400);
            logged(Effect.KILLED, victim, () -> {
                stage.kill(victim);
                sleep(100, 3_000);
                stage.start(victim);
            });
        }
    }

    private void blip() throws IOException, InterruptedException, ExecutionException {
        for (int times = random.nextInt(3, 8); times > 0; times--) {
            whilePaused(() -> Thread.sleep(random.nextInt(300, 2_700)));
            sleep(5, 400);
        }
    }

    private void stutter() throws InterruptedException {
        long end = clock.now() + random.nextLong(12_000_000, 16_000_000);
        while (clock.now() < end) {
            stage.signal("STOP", targets);
            sleep(40, 120);
            stage.signal("CONT", targets);
            sleep(40, 120);
        }
    }

    /** A machine without power closes no connections, so its peers hear only silence. */
    private void cutPower(Action meanwhile) throws IOException, InterruptedException, ExecutionException {
        stage.signal("STOP", targets);
        if (stage.lab().isPresent()) {
            List<Path> disks = targets.stream().map(stage::dataDir).toList();
            try (Undo _ = lab().network.drop(targets, stage.names(), true, 100)) {
                disks.forEach(lab().disks::cutPower);
                stage.kill(targets);
                meanwhile.run();
                disks.forEach(lab().disks::restorePower);
            }
        } else {
            stage.kill(targets);
            meanwhile.run();
        }
        stage.start(targets);
    }

    /** The other zones must serve every object long before it ends. */
    private void outlastFailover() throws InterruptedException {
        sleep(8_000, 12_000);
    }

    private void restoreOldDisk(Path folder) throws IOException, InterruptedException, ExecutionException {
        Path copy = folder.resolveSibling(folder.getFileName() + ".old");
        whilePaused(() -> Folders.copy(folder, copy));
        sleep(1_000, 4_000);
        whileDead(Effect.DISK_CHANGED, () -> Surgery.restore(folder, copy));
        Folders.delete(copy);
    }

    /** The late node is then the only one with some saved records, and the old disk was the only one with some unsaved. */
    private void lagThenRestoreOldDisk() throws IOException, InterruptedException, ExecutionException {
        List<String> forgetful = targets.subList(0, 1);
        Path folder = stage.dataDir(forgetful.getFirst());
        Path copy = folder.resolveSibling(folder.getFileName() + ".old");
        logged(Effect.PAUSED, forgetful, () -> {
            stage.signal("STOP", forgetful);
            Folders.copy(folder, copy);
            stage.signal("CONT", forgetful);
        });
        sleep(1_000, 2_000);
        // Errors are timed from a fault's start, so each node's must be when that node stops.
        List<String> lagging = targets.subList(1, random.nextInt(2, 4));
        List<String> others =
                targets.stream().filter(node -> !lagging.contains(node)).toList();
        logged(Effect.KILLED, lagging, () -> {
            stage.signal("STOP", lagging);
            sleep(500, 1_000);
            logged(Effect.DISK_CHANGED, others, () -> {
                stage.kill(targets);
                Surgery.restore(folder, copy);
                Folders.delete(copy);
                stage.start(targets.subList(0, targets.size() - 1));
                sleep(5_000, 7_000);
                stage.start(targets);
            });
        });
    }

    /** The backups come first among the targets. What was sent to them dies in their sockets. */
    private void loseTail() throws IOException, InterruptedException, ExecutionException {
        stage.signal("STOP", targets.subList(0, targets.size() - 1));
        sleep(100, 500);
        stage.kill(targets);
        Surgery.empty(stage.dataDir(targets.getLast()));
        stage.start(targets);
    }

    private void cut(List<String> from, List<String> to, boolean bothWays, int percent) throws InterruptedException {
        try (Undo _ = lab().network.drop(from, to, bothWays, percent)) {
            sleep(1_000, 9_000);
        }
    }

    private void resetConnections(String process) throws InterruptedException {
        for (int times = random.nextInt(3, 12); times > 0; times--) {
            lab().network.reset(process);
            sleep(10, 500);
        }
    }

    /** A process may give up on a bad disk and exit. It is then started again, as a supervisor would. */
    private void endure(Undo badDisk) throws InterruptedException, ExecutionException {
        try (badDisk) {
            sleep(3_000, 9_000);
        }
        Thread.sleep(500);
        stage.start(targets);
    }

    private void jumpClock(String process) throws InterruptedException {
        WallClocks clocks = lab().clocks.orElseThrow();
        clocks.set(process, (random.nextBoolean() ? 1 : -1) * logUniform(1, 30 * 86_400));
        sleep(3_000, 6_000);
        clocks.set(process, 0);
    }

    private void logged(Effect effect, Action action) throws IOException, InterruptedException, ExecutionException {
        logged(effect, targets, action);
    }

    private void logged(Effect effect, List<String> victims, Action action)
            throws IOException, InterruptedException, ExecutionException {
        long start = clock.now();
        try {
            action.run();
        } finally {
            log.accept(new Fault(start, clock.now(), effect, victims, kind.toString()));
        }
    }

    private void sleep(long leastMillis, long mostMillis) throws InterruptedException {
        Thread.sleep(logUniform(leastMillis, mostMillis));
    }

    private long logUniform(long least, long most) {
        return (long) Math.exp(random.nextDouble(Math.log((double) least), Math.log((double) most)));
    }

    private Lab lab() {
        return stage.lab().orElseThrow();
    }
}
