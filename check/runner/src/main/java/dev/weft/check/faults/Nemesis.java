package dev.weft.check.faults;

import dev.weft.check.record.Clock;
import dev.weft.check.record.Fault;
import dev.weft.check.run.Watch;
import dev.weft.local.Role;
import dev.weft.local.UserError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Draws faults from a seed, like cards from a shuffled deck, so that every kind meets every sort of victim. A round is
 * one fault, often with a second during it or during the recovery from it. It ends when the cluster is ready again.
 */
public final class Nemesis {
    private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(2);
    private static final double SECOND_FAULTS = 0.5;

    private final Stage stage;
    private final Watch watch;
    private final Clock clock;
    private final Path logFile;
    private final Random random;
    private final List<Card> cards = new ArrayList<>();
    private final List<Card> deck = new ArrayList<>();
    private final ExecutorService threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final Set<Fault.Effect> effects = ConcurrentHashMap.newKeySet();
    private int injected;
    private boolean hasLostAllPower;

    private record Card(FaultKind kind, Victim victim) {}

    public Nemesis(
            Stage stage, Watch watch, Clock clock, Path folder, long seed, Set<FaultKind> kinds, List<Victim> victims) {
        this.stage = stage;
        this.watch = watch;
        this.clock = clock;
        logFile = folder.resolve(Fault.FILE);
        random = new Random(new SplittableRandom(seed).nextLong());
        for (FaultKind kind : new TreeSet<>(kinds)) {
            victims.stream().filter(kind::suits).forEach(victim -> cards.add(new Card(kind, victim)));
        }
        if (cards.isEmpty() && !kinds.isEmpty()) {
            throw new UserError("none of the faults " + kinds + " can hit " + victims + "; change --victims");
        }
    }

    /** Goes on until the time is over, at least that many faults have been injected, and P9 and P10 have been tried if they can be. */
    public void run(Duration time, int leastFaults) throws InterruptedException, ExecutionException {
        long deadline = System.nanoTime() + time.toNanos();
        if (cards.isEmpty()) {
            Thread.sleep(time);
        }
        while (!cards.isEmpty() && (System.nanoTime() < deadline || injected < leastFaults || hasUntriedPromise())) {
            round();
            stage.cluster().awaitReady(RECOVERY_LIMIT);
            if (hasLostAllPower) {
                stage.clients().startThoseTurnedAway();
                hasLostAllPower = false;
            }
            for (String process : stage.names()) {
                if (!stage.alive(process)) {
                    throw new UserError(process + " has died by itself; see its log");
                }
            }
            Thread.sleep(random.nextInt(300, 1_500));
        }
    }

    private boolean hasUntriedPromise() {
        return cards.stream()
                .anyMatch(card -> card.kind
                        .graveEffect()
                        .filter(effect -> !effects.contains(effect))
                        .isPresent());
    }

    private void round() throws InterruptedException, ExecutionException {
        Card first = draw();
        List<String> firstTargets = targets(first, List.of());
        Future<?> running = inject(first, firstTargets, false);
        Card second = top();
        boolean losesData = first.kind.scope == FaultKind.Scope.DISK_CONTENTS && second.kind.scope == first.kind.scope;
        if (random.nextDouble() < SECOND_FAULTS && !losesData) {
            draw();
            boolean during = random.nextBoolean() && isNarrow(first) && isNarrow(second);
            during &=
                    !(isController(first.victim) && isController(second.victim)) && second.kind != FaultKind.CLOCK_JUMP;
            if (!during) {
                running.get();
            }
            Thread.sleep(random.nextInt(during ? 3_500 : 2_000));
            List<String> targets = targets(second, during ? firstTargets : List.of());
            inject(second, targets, isController(first.victim) && isController(second.victim))
                    .get();
        }
        running.get();
    }

    /** {@code afterController} says that another controller may still be catching up. */
    private Future<?> inject(Card card, List<String> targets, boolean afterController) {
        injected++;
        hasLostAllPower |= card.kind == FaultKind.POWER_CUT;
        System.err.println("fault " + injected + ": " + card.kind + " " + String.join(" ", targets));
        boolean noMajority = afterController || card.kind.scope == FaultKind.Scope.CLUSTER;
        Injector injector =
                new Injector(stage, clock, new SplittableRandom(random.nextLong()), card.kind, targets, fault -> {
                    log(fault);
                    if (noMajority && fault.effect() != Fault.Effect.HARMLESS) {
                        log(new Fault(
                                fault.start(),
                                fault.end(),
                                Fault.Effect.DISTURBED,
                                List.of(Fault.EVERYONE),
                                "no majority of controllers"));
                    }
                });
        return threads.submit(() -> {
            injector.run();
            return card;
        });
    }

    private List<String> targets(Card card, List<String> busy) {
        String victim = pick(card, busy);
        return switch (card.kind) {
            case MACHINE -> stage.machineOf(victim);
            case ZONE_KILL, ZONE_PAUSE, ZONE_SPLIT -> stage.zoneOf(victim);
            case SPLIT -> with(stage.machineOf(victim), any(stage.named(Role.CLIENT), busy));
            case MAJORITY -> List.of(victim, any(stage.named(Role.CONTROLLER), List.of(victim)));
            case POWER_CUT -> stage.allBut(stage.named(Role.CLIENT));
            case LAG_THEN_OLD_DISK -> {
                List<String> nodes = new ArrayList<>(stage.named(Role.NODE));
                Collections.shuffle(nodes, random);
                yield nodes;
            }
            case LOST_TAIL -> with(watch.backupsOf(victim), victim);
            case CRASH_IN_DRAIN -> List.of(victim, any(stage.named(Role.NODE), List.of(victim)));
            case LINK -> List.of(victim, any(stage.named(Role.NODE), with(busy, victim)));
            default -> List.of(victim);
        };
    }

    private String pick(Card card, List<String> busy) {
        List<String> candidates = switch (card.victim) {
            case NODE -> stage.named(Role.NODE);
            case CLIENT -> stage.named(Role.CLIENT);
            case LEADER -> List.of(watch.leader());
            case FOLLOWER ->
                stage.named(Role.CONTROLLER).stream()
                        .filter(name -> !name.equals(watch.leader()))
                        .toList();
        };
        boolean jump = card.kind == FaultKind.CLOCK_JUMP;
        return any(
                candidates.stream()
                        .filter(name -> !jump || WallClocks.canJump(name))
                        .toList(),
                busy);
    }

    /** Takes one number from the seed whatever the choice, so that later draws do not depend on who leads. */
    private String any(List<String> candidates, List<String> busy) {
        List<String> free =
                candidates.stream().filter(name -> !busy.contains(name)).toList();
        return free.get((int) (random.nextDouble() * free.size()));
    }

    private Card top() {
        if (deck.isEmpty()) {
            deck.addAll(cards);
            Collections.shuffle(deck, random);
        }
        return deck.getLast();
    }

    private Card draw() {
        top();
        return deck.removeLast();
    }

    private synchronized void log(Fault fault) {
        effects.add(fault.effect());
        try {
            Files.writeString(logFile, fault.toLine() + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isNarrow(Card card) {
        return !card.kind.hitsSeveralNodes()
                && card.kind.scope != FaultKind.Scope.NODE
                && card.kind.scope != FaultKind.Scope.MACHINE
                && card.kind.scope != FaultKind.Scope.ZONE
                && card.kind.scope != FaultKind.Scope.CLUSTER;
    }

    private static boolean isController(Victim victim) {
        return victim == Victim.LEADER || victim == Victim.FOLLOWER;
    }

    private static List<String> with(List<String> names, String another) {
        return Stream.concat(names.stream(), Stream.of(another)).toList();
    }
}
