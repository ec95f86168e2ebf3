package dev.weft.values;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.UUID;

/** Prints the CPU time of the codec's part of one hop. Not a test: docs/internals/value-format.md has the command. */
final class CodecBenchmark {
    private static final int ROUNDS = 7;
    private static final long ROUND_NANOS = 200_000_000;
    private static final int TIMES_PER_READING = 200;

    static final class Counter {
        long count;
        final long[] totals = new long[16];
        final byte[] details = new byte[64];
    }

    record Order(String id, String customer, int weight, List<String> stops) {}

    record Plan(long id, int shipment, int[] route, boolean reserves) {}

    record Line(String product, int quantity, BigDecimal price) {}

    static final class Account {
        final UUID id = new UUID(1, 2);
        final Instant opened = Instant.EPOCH;
        final List<Line> lines = new ArrayList<>();
        final Map<Long, Integer> balances = new HashMap<>();

        Account(int size) {
            for (int i = 0; i < size; i++) {
                lines.add(new Line("product " + i, i, BigDecimal.valueOf(i, 2)));
                balances.put(1000L * i, i);
            }
        }
    }

    private CodecBenchmark() {}

    public static void main(String[] args) {
        Counter counter = new Counter();
        long start = cpuNanos();
        ValueCodec codec = new Codecs().codec;
        byte[] state = codec.save(counter);
        codec.load(counter, state);
        System.out.printf("first save and load: %d ms, %d bytes%n", (cpuNanos() - start) / 1_000_000, state.length);

        time("save", () -> codec.save(counter));
        time("load", () -> codec.load(counter, state));
        for (int size : new int[] {3, 200, 2000}) {
            Account account = new Account(size);
            byte[] saved = codec.save(account);
            time("save an account of " + size, () -> codec.save(account));
            time("load an account of " + size, () -> codec.load(account, saved));
            call(codec, "an account of " + size, account);
        }
        call(codec, "sorted, which needs the walk", new Account(3), new TreeSet<>(List.of(1, 2, 3)));
        call(codec, "texts", new Order("S-1742", "kestrel-north", 12, List.of("Hull", "Leeds", "York")));
        call(codec, "numbers", new Plan(7, 3, new int[7], true), 2);
        call(codec, "result", 5);
        Exception thrown = new InterruptedException();
        StackTraceElement[] trace = new StackTraceElement[20];
        Arrays.setAll(
                trace, line -> new StackTraceElement("com.acme.freight.Facility", "visit", "Facility.java", line));
        thrown.setStackTrace(trace);
        call(codec, "exception", thrown);
    }

    private static void call(ValueCodec codec, String name, Object... values) {
        Out out = new Out(1024);
        time("write " + name, () -> {
            out.truncate(0);
            codec.write(out, values, "the arguments");
        });
        time("read " + name, () -> codec.read(new In(out.array(), 0, out.size())));
    }

    private static long allocated() {
        return ((com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static void time(String name, Runnable step) {
        long bytes = 0;
        long[] nanos = new long[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            bytes = allocated();
            long start = cpuNanos();
            long times = 0;
            for (; cpuNanos() - start < ROUND_NANOS; times += TIMES_PER_READING) {
                for (int i = 0; i < TIMES_PER_READING; i++) {
                    step.run();
                }
            }
            nanos[round] = (cpuNanos() - start) / times;
            bytes = (allocated() - bytes) / times;
        }
        Arrays.sort(nanos);
        System.out.printf("%s: %d ns, %d bytes allocated%n", name, nanos[ROUNDS / 2], bytes);
    }
}
