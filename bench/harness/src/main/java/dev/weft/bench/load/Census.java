package dev.weft.bench.load;

import dev.weft.ThreadFailedError;
import dev.weft.local.Progress;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Reads every counter of a region, which the first time makes its objects. */
final class Census {
    private static final int THREADS = 512;
    private static final Duration STALL_LIMIT = Duration.ofSeconds(60);

    private final Planner planner;
    private final Region region;
    private final long[] counters;

    /** The objects, and after them the quotes. */
    private final int total;

    private final AtomicInteger next = new AtomicInteger();
    private final Queue<Integer> retries = new ConcurrentLinkedQueue<>();
    private final Queue<Throwable> errors = new ConcurrentLinkedQueue<>();
    private final Semaphore vacancies = new Semaphore(THREADS);
    private final CountDownLatch remaining;

    Census(Planner planner, Setup setup) {
        this.planner = planner;
        this.region = setup.region();
        this.counters = new long[region.objects()];
        this.total = region.objects() + (setup.profile() == Profile.PEAK ? region.quotes() : 0);
        this.remaining = new CountDownLatch(total);
    }

    long[] run() throws InterruptedException {
        Progress progress = new Progress(line -> System.err.println("weft: " + line));
        long left = total;
        long advancedNanos = System.nanoTime();
        do {
            if (!errors.isEmpty()) {
                throw new IllegalStateException("an object could not be read", errors.peek());
            }
            for (int i = vacancies.drainPermits(); i > 0; i--) {
                planner.start(this::work);
            }
            if (remaining.getCount() < left) {
                left = remaining.getCount();
                advancedNanos = System.nanoTime();
            } else if (System.nanoTime() - advancedNanos > STALL_LIMIT.toNanos()) {
                throw new IllegalStateException(left + " objects could not be read, or stay locked");
            }
            progress.report((total - left) + " of " + total + " objects");
        } while (!remaining.await(100, TimeUnit.MILLISECONDS));
        return counters;
    }

    private void work() {
        while (true) {
            Integer retry = retries.poll();
            int index = retry != null ? retry : next.getAndIncrement();
            if (index >= total) {
                return;
            }
            try {
                read(index);
                remaining.countDown();
            } catch (ThreadFailedError e) {
                retries.add(index);
                vacancies.release();
                return;
            } catch (RuntimeException | Error e) {
                errors.add(e);
                return;
            }
        }
    }

    private void read(int index) {
        if (index < counters.length) {
            counters[index] = planner.visits(region, region.first() + index);
        } else {
            planner.makeQuote(region.first() + index - counters.length);
        }
    }
}
