package dev.weft.bench.operations.app;

import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Threads that each keep writing to an object of their own, and note the longest time without a write. */
final class Probes {
    private static final Duration PAUSE = Duration.ofMillis(5);

    private final List<Probe> probes = new ArrayList<>();
    private volatile boolean stopping;

    /** An ordinary thread, since that goes on after a failure. */
    private final class Probe extends Thread {
        private final Counter counter;
        private long count;
        private long longestGap = -1;

        Probe(Counter counter) {
            this.counter = counter;
            this.count = counter.add(1);
        }

        @Override
        public void run() {
            long gap = 0;
            int unsure = 0;
            for (long last = System.nanoTime(); !stopping || unsure > 0; ) {
                try {
                    long added = counter.add(1) - count;
                    Orders.check(added >= 1 && added <= 1 + unsure, "a count across a crash");
                    count += added;
                    unsure = 0;
                    long now = System.nanoTime();
                    gap = Math.max(gap, now - last);
                    last = now;
                    Thread.sleep(PAUSE);
                } catch (ThreadFailedError e) {
                    unsure++;
                } catch (InterruptedException e) {
                    return;
                }
            }
            longestGap = gap;
        }
    }

    String start(int count) {
        stopping = false;
        probes.clear();
        for (int i = 0; i < count; i++) {
            probes.add(new Probe(Weft.get(Counter.class, "probe-" + i)));
        }
        probes.forEach(Thread::start);
        return "started";
    }

    String stop() throws InterruptedException {
        stopping = true;
        long longest = 0;
        for (Probe probe : probes) {
            probe.join();
            Orders.check(probe.longestGap >= 0, "a probe ended early");
            longest = Math.max(longest, probe.longestGap);
        }
        return Times.format((double) longest);
    }
}
