package dev.weft.tests.differential.programs;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Promises;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Seeded programs of nested locks, callbacks, waits and interrupts. Several threads run at once. Their outcomes do not
 * depend on the schedule: locks are taken in one order, a thread waits only on its newest lock, and updates commute.
 */
public final class RandomPrograms {
    private static final int SEEDS = 25;
    private static final int THREADS = 3;
    private static final int SPOTS = 6;

    private RandomPrograms() {}

    private enum Kind {
        CALL,
        SYNCHRONIZED_CALL,
        BLOCK,
        PRIVATE_LOCK,
        CATCH,
        ADD,
        HOLDS,
        SET_STATUS,
        CLEAR_STATUS,
        TIMED_WAIT,
        NOTIFIED_WAIT,
        INTERRUPTED_WAIT,
        THROW
    }

    private record Step(Kind kind, int spot, List<Step> inner) {}

    @Shared
    static class Spot {
        long sum;
        final Set<String> signals = new HashSet<>();
        private final Object lock = new Object();

        String call(Box.Code<String> code) throws Exception {
            return code.run();
        }

        synchronized String locked(Box.Code<String> code) throws Exception {
            return code.run();
        }

        String privately(Box.Code<String> code) throws Exception {
            synchronized (lock) {
                return code.run();
            }
        }

        synchronized void signal(String name) {
            signals.add(name);
            notifyAll();
        }

        boolean take(String name) {
            return signals.remove(name);
        }
    }

    public static Object seeded(Run run) throws Exception {
        List<Object> outcomes = new ArrayList<>();
        for (int seed = run.round() * SEEDS; seed < (run.round() + 1) * SEEDS; seed++) {
            Random random = new Random(seed);
            List<LogicalThread<String>> threads = new ArrayList<>();
            for (int i = 0; i < THREADS; i++) {
                List<Step> steps = List.of(new Step(Kind.CATCH, 0, draw(random, 5, List.of())));
                threads.add(Weft.start(() -> play(run, steps) + Thread.interrupted()));
            }
            outcomes.add("seed " + seed + Promises.joinAll(threads)
                    + IntStream.range(0, SPOTS)
                            .mapToObj(i -> run.get(Spot.class, i).sum)
                            .toList());
        }
        return outcomes;
    }

    /** Locks have ranks: 2n is spot n's private lock and 2n + 1 its monitor. Only held or higher ones are taken. */
    private static List<Step> draw(Random random, int depth, List<Integer> held) {
        List<Step> steps = new ArrayList<>();
        int top = held.stream().max(Integer::compare).orElse(-1);
        for (int count = 2 + random.nextInt(3); steps.size() < count; ) {
            Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
            int spot = random.nextInt(SPOTS);
            int rank = kind == Kind.PRIVATE_LOCK ? 2 * spot : 2 * spot + 1;
            boolean mayLock = rank > top || held.contains(rank);
            boolean fits = switch (kind) {
                case CALL, CATCH -> depth > 0;
                case SYNCHRONIZED_CALL, BLOCK, PRIVATE_LOCK -> depth > 0 && mayLock;
                case ADD -> mayLock;
                case TIMED_WAIT, NOTIFIED_WAIT, INTERRUPTED_WAIT -> rank >= top;
                case THROW -> depth < 3 && random.nextInt(3) == 0;
                case HOLDS, SET_STATUS, CLEAR_STATUS -> random.nextBoolean();
            };
            if (fits) {
                List<Step> inner = switch (kind) {
                    case CALL, CATCH -> draw(random, depth - 1, held);
                    case SYNCHRONIZED_CALL, BLOCK, PRIVATE_LOCK ->
                        draw(
                                random,
                                depth - 1,
                                Stream.concat(held.stream(), Stream.of(rank)).toList());
                    default -> List.of();
                };
                steps.add(new Step(kind, spot, inner));
            }
        }
        return steps;
    }

    private static String play(Run run, List<Step> steps) throws Exception {
        StringBuilder trace = new StringBuilder();
        for (Step step : steps) {
            try {
                trace.append(play(run, step));
            } catch (IOException e) {
                throw new IOException(trace + e.getMessage());
            }
        }
        return trace.toString();
    }

    private static String play(Run run, Step step) throws Exception {
        Spot spot = run.get(Spot.class, step.spot());
        Box.Code<String> inner = () -> "(" + play(run, step.inner()) + ")";
        return switch (step.kind()) {
            case CALL -> spot.call(inner);
            case SYNCHRONIZED_CALL -> spot.locked(inner);
            case PRIVATE_LOCK -> spot.privately(inner);
            case BLOCK -> {
                synchronized (spot) {
                    yield inner.run();
                }
            }
            case CATCH -> {
                try {
                    yield inner.run();
                } catch (IOException e) {
                    yield e.getMessage();
                }
            }
            case THROW -> throw new IOException("!");
            case HOLDS -> Thread.holdsLock(spot) ? "H" : "h";
            case SET_STATUS -> {
                Thread.currentThread().interrupt();
                yield "";
            }
            case CLEAR_STATUS -> Thread.interrupted() ? "I" : "i";
            case ADD, TIMED_WAIT, NOTIFIED_WAIT, INTERRUPTED_WAIT -> {
                synchronized (spot) {
                    spot.sum += step.kind().ordinal();
                    yield step.kind() == Kind.ADD ? "+" : await(spot, step.kind());
                }
            }
        };
    }

    private static String await(Spot spot, Kind kind) {
        LogicalThread<?> waiter = Weft.currentThread();
        try {
            if (kind == Kind.TIMED_WAIT || Thread.currentThread().isInterrupted()) {
                spot.wait(1);
                return "t";
            }
            Weft.start(() -> {
                synchronized (spot) {
                    if (kind == Kind.NOTIFIED_WAIT) {
                        spot.signal(waiter.id());
                    } else {
                        waiter.interrupt();
                    }
                }
                return null;
            });
            while (!spot.take(waiter.id())) {
                spot.wait();
            }
            return "n";
        } catch (InterruptedException e) {
            return "X";
        }
    }
}
