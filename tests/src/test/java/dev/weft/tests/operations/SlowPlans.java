package dev.weft.tests.operations;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Two plans at once, each of which asks three carriers for a quote. The carrier that the argument names is slow. */
final class SlowPlans {
    static final long SLOW_MILLIS = 1_500;
    static final long WAIT_MILLIS = 1_600;

    private SlowPlans() {}

    @Shared
    static class Carrier {
        synchronized int quote(boolean slow) throws InterruptedException {
            Thread.sleep(slow ? SLOW_MILLIS : 1);
            return 7;
        }

        /** Queues for its own monitor in a block. */
        void audit() {
            synchronized (this) {
                notifyAll();
            }
        }
    }

    @Shared
    static class Shipment {
        synchronized void askInTurn(String slow) throws InterruptedException {
            for (String key : List.of("quick", slow, "brisk")) {
                Weft.get(Carrier.class, key).quote(key.equals(slow));
            }
        }

        synchronized void askAtOnce(String slow) throws InterruptedException, ExecutionException {
            List<LogicalThread<Integer>> quotes = new ArrayList<>();
            for (String key : List.of("quick", slow, "brisk")) {
                quotes.add(Weft.start(() -> Weft.get(Carrier.class, key).quote(key.equals(slow))));
            }
            for (LogicalThread<Integer> quote : quotes) {
                quote.join();
            }
        }

        @SuppressWarnings("WaitNotInLoop")
        synchronized void linger() throws InterruptedException {
            wait(WAIT_MILLIS);
        }

        /** Queues for another object's monitor in a block. */
        void book(Carrier carrier) {
            synchronized (carrier) {
                carrier.notifyAll();
            }
        }
    }

    public static void main(String[] args) throws Exception {
        String slow = args[0];
        Carrier carrier = Weft.get(Carrier.class, slow);
        List<LogicalThread<?>> plans = new ArrayList<>();
        plans.add(start(() -> Weft.get(Shipment.class, "in turn").askInTurn(slow)));
        plans.add(start(() -> Weft.get(Shipment.class, "at once").askAtOnce(slow)));
        plans.add(start(() -> Weft.get(Shipment.class, "idle").linger()));
        while (plans.get(0).isAlive() || plans.get(1).isAlive()) {
            plans.add(start(carrier::audit));
            plans.add(start(() -> Weft.get(Shipment.class, "booking").book(carrier)));
            Thread.sleep(100);
        }
        for (LogicalThread<?> plan : plans) {
            plan.join();
        }
    }

    private interface Step {
        void run() throws Exception;
    }

    private static LogicalThread<?> start(Step step) {
        return Weft.start(() -> {
            step.run();
            return null;
        });
    }
}
