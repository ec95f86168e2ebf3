package dev.weft.values;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;

/** Prints the CPU time of the codec's part of one hop. Not a test: docs/internals/value-format.md has the command. */
final class CodecBenchmark {
    private static final int ROUNDS = 7;
    private static final int TIMES = 500_000;

    static final class Counter {
        long count;
        final long[] totals = new long[16];
        final byte[] details = new byte[64];
    }

    record Order(String id, String customer, int weight, List<String> stops) {}

    record Plan(long id, int shipment, int[] route, boolean reserves) {}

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
            for (int i = 0; i < TIMES; i++) {
                step.run();
            }
            nanos[round] = (cpuNanos() - start) / TIMES;
        }
        Arrays.sort(nanos);
        System.out.printf("%s: %d ns, %d bytes allocated%n", name, nanos[ROUNDS / 2], (allocated() - bytes) / TIMES);
    }
}
