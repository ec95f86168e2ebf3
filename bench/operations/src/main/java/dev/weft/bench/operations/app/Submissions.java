package dev.weft.bench.operations.app;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;

/** Submits tasks of three steps, joins each, and checks its result. */
final class Submissions {
    private static final int COUNTERS = 10_000;

    private Submissions() {}

    /** What each step does besides being saved. */
    enum Work {
        COMPUTE,
        /** A saved write to one of many shared objects. */
        WRITE
    }

    record Order(long seed, Work work, int paddingBytes) implements Callable<Long> {
        @Override
        public Long call() {
            long reserved = Weft.step("reserve", () -> next(seed)).number;
            long charged = Weft.step("charge", () -> next(reserved)).number;
            return Weft.step("ship", () -> next(charged)).number;
        }

        private Receipt next(long number) {
            if (work == Work.WRITE) {
                Weft.get(Counter.class, "submitted-" + Math.floorMod(number, COUNTERS))
                        .add(1);
            }
            byte[] padding = new byte[paddingBytes];
            if (paddingBytes > 0) {
                new Random(number).nextBytes(padding);
            }
            return new Receipt(mix(number), padding);
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Receipt(long number, byte[] padding) {}

    private static long mix(long number) {
        return number * 6_364_136_223_846_793_005L + 1;
    }

    /** Each of so many threads has one submission open at a time. */
    static String rate(int threads, Work work, int paddingBytes, Duration time) throws Exception {
        long start = System.nanoTime();
        List<LogicalThread<Times>> submitters = Orders.startAll(threads, _ -> () -> {
            Times times = new Times();
            for (String prefix = UUID.randomUUID() + " "; System.nanoTime() - start < time.toNanos(); ) {
                String id = prefix + times.count();
                Order order = new Order(ThreadLocalRandom.current().nextLong(), work, paddingBytes);
                times.add(Times.once(() -> Orders.check(
                        Weft.submit(id, order).join() == mix(mix(mix(order.seed))), "the result of a submission")));
            }
            return times;
        });
        Times all = new Times();
        for (LogicalThread<Times> submitter : submitters) {
            all.addAll(submitter.join());
        }
        return String.format(Locale.ROOT, "%,.0f a second; %s", all.count() * 1e9 / (System.nanoTime() - start), all);
    }
}
