package dev.weft.tests.manual;

import dev.weft.LogicalThread;
import dev.weft.Retry;
import dev.weft.Shared;
import dev.weft.Weft;

/** The README's example, and the retry of its plan. */
final class Readme {
    private Readme() {}

    record Route(Dock dock) {}

    @Shared
    public static class Dock {
        private int free = 4;

        public synchronized void reserve(Shipment shipment) throws InterruptedException {
            while (free == 0) wait();
            free--;
            shipment.docked(this);
        }

        public synchronized void leave() {
            free++;
            notifyAll();
        }
    }

    @Shared
    static class Shipment {
        private Dock dock;

        synchronized Route plan() throws InterruptedException {
            Weft.get(Dock.class, "north").reserve(this);
            return new Route(dock);
        }

        synchronized void docked(Dock at) {
            dock = at;
        }
    }

    static LogicalThread<Route> interruptedPlan() {
        LogicalThread<Route> plan =
                Weft.start(() -> Weft.get(Shipment.class, "S-17").plan());
        plan.interrupt();
        return plan;
    }

    static LogicalThread<Route> interruptedRetry(Shipment shipment) {
        LogicalThread<Route> plan = Weft.start("plan S-17", Retry.DEFAULT, () -> shipment.plan());
        plan.interrupt();
        return plan;
    }
}
