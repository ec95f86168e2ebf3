package dev.weft.weave;

import dev.weft.Session;
import dev.weft.Weft;
import dev.weft.objects.ForgetfulThreads;
import dev.weft.objects.ObjectSpace;
import dev.weft.objects.WovenCodeTest;
import java.util.List;

/** Times the same computations plain and woven, inside a shared object. Run its main class; it takes the jobs' names, or runs all. */
public final class WeavingBenchmark {
    private static final int ROUNDS = 30;

    private WeavingBenchmark() {}

    public static void main(String[] args) throws Exception {
        long start = System.nanoTime();
        AppCode code = AppCode.load(List.of(WovenCodeTest.scenarios()));
        ForgetfulThreads threads = new ForgetfulThreads();
        Class<?> woven = Class.forName("dev.weft.scenarios.Computing", true, code.loader());
        System.out.printf("first class woven after %d ms%n", (System.nanoTime() - start) / 1_000_000);
        // The write barrier stays on once an object has reached outside itself, so those jobs come last.
        List<String> all = List.of(
                "dijkstra",
                "matrix",
                "objects",
                "recursion",
                "self-calls",
                "watched dijkstra",
                "watched matrix",
                "watched objects");
        for (String job : args.length == 0 ? all : List.of(args)) {
            long plainBest = Long.MAX_VALUE;
            long wovenBest = Long.MAX_VALUE;
            for (int round = 0; round < ROUNDS; round++) {
                try (Session _ = Weft.runInProcess()) {
                    plainBest = Math.min(plainBest, dev.weft.scenarios.Computing.time(job));
                }
                try (ObjectSpace _ = threads.install(code)) {
                    wovenBest = Math.min(wovenBest, (long)
                            woven.getMethod("time", String.class).invoke(null, job));
                }
            }
            System.out.printf(
                    "%s: plain %.2f ms, woven %.2f ms, ratio %.2f%n",
                    job, plainBest / 1e6, wovenBest / 1e6, (double) wovenBest / plainBest);
        }
    }
}
