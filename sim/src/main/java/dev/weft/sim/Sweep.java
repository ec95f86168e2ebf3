package dev.weft.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a range of seeds on every core. Each seed stays on one thread. */
final class Sweep {
    private Sweep() {}

    /** The listener hears one result at a time, in any order. With {@code failFast}, no seed starts after a violation. */
    static void run(long from, long count, Scenario scenario, int nodes, boolean failFast, Consumer<Result> listener)
            throws InterruptedException {
        AtomicLong next = new AtomicLong(from);
        Runnable work = () -> {
            for (long seed = next.getAndIncrement(); seed - from < count; seed = next.getAndIncrement()) {
                Result result = runOne(seed, scenario, nodes);
                if (failFast && result.violation() != null) {
                    next.set(from + count);
                }
                synchronized (next) {
                    listener.accept(result);
                }
            }
        };
        List<Thread> workers = new ArrayList<>();
        for (int i = 0; i < Math.min(count, Runtime.getRuntime().availableProcessors()); i++) {
            workers.add(Thread.ofPlatform().name("sim-" + i).start(work));
        }
        for (Thread worker : workers) {
            worker.join();
        }
    }

    private static Result runOne(long seed, Scenario scenario, int nodes) {
        try {
            return Simulation.run(seed, scenario, nodes, null);
        } catch (RuntimeException | Error e) {
            return new Result(seed, "NoException: " + e, null, 0, 0, 0, 0, 0);
        }
    }
}
