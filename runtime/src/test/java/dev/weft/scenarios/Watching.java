package dev.weft.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.loop.Attention;
import dev.weft.objects.ForgetfulThreads;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Polls and exposure: how the runtime keeps watch on running code. */
@SuppressWarnings("WaitNotInLoop")
public final class Watching {
    private static int outside;

    private Watching() {}

    enum Kind {
        SMALL,
        LARGE
    }

    record Visit(long plan, String where) {}

    static final class Table {
        static final int SUM = sum();

        private Table() {}

        private static int sum() {
            int sum = 0;
            while (sum < 10) {
                sum += 5;
            }
            return sum;
        }
    }

    @Shared
    static class Worker {
        private final long[] ring = new long[16];
        private final List<Visit> visits = new ArrayList<>();

        synchronized String ordinary(Kind kind) throws InterruptedException {
            assert kind != null;
            ring[3] = switch (kind) {
                case SMALL -> Math.max(1, System.nanoTime());
                case LARGE -> 2;
            };
            visits.add(new Visit(ring[3], "at " + Weft.keyOf(Weft.get(Worker.class, "w"))));
            notifyAll();
            wait(1);
            return visits.stream().map(Visit::toString).collect(Collectors.joining());
        }

        void leak(String how) {
            for (int i = 0; i < 3; i++) {
                switch (how) {
                    case "static" -> outside++;
                    case "file" -> visits.add(new Visit(new File("nothing").length(), ""));
                    default ->
                        Stream.of("user.dir").map(System::getProperty).forEach(dir -> visits.add(new Visit(0, dir)));
                }
            }
        }

        long counted() {
            long sum = 0;
            for (int i = 0; i < ring.length; i++) {
                sum += ring[i];
            }
            return sum;
        }

        int recurse(int depth) {
            return depth == 0 ? 0 : recurse(depth - 1);
        }

        void spinAndSwallow() {
            while (true) {
                try {
                    while (ring[0] == 0) {
                        ring[1]++;
                    }
                } catch (Throwable swallowed) {
                    ring[2]++;
                }
            }
        }

        int initialise() {
            return Table.SUM;
        }
    }

    private static int exposures(Callable<?> code) throws Exception {
        int before = ForgetfulThreads.EXPOSURES.get();
        code.call();
        return ForgetfulThreads.EXPOSURES.get() - before;
    }

    private static int leaks(String how) throws Exception {
        return exposures(java.util.concurrent.Executors.callable(
                () -> Weft.get(Worker.class, how).leak(how)));
    }

    public static void exposesOnlyWhatTheOutsideCouldSee() throws Exception {
        assertThat(exposures(() -> Weft.get(Worker.class, "w").ordinary(Kind.SMALL)))
                .isZero();
        assertThat(leaks("static")).isEqualTo(1);
        assertThat(outside).isEqualTo(3);
        assertThat(leaks("file")).isEqualTo(1);
        assertThat(leaks("method reference")).isPositive();
    }

    public static void pollsInRecursionButNotInCountedLoops() {
        Worker worker = Weft.get(Worker.class, "w");
        Attention.raise();
        try {
            int before = ForgetfulThreads.POLLS.get();
            worker.counted();
            assertThat(ForgetfulThreads.POLLS.get()).isEqualTo(before);
            worker.recurse(4);
            assertThat(ForgetfulThreads.POLLS.get()).isEqualTo(before + 5);
        } finally {
            Attention.lower();
        }
    }

    public static void stopsADeadThreadButNotInAClassInitialiser() {
        Worker worker = Weft.get(Worker.class, "w");
        ForgetfulThreads.DEAD.set(true);
        Attention.raise();
        try {
            assertThat(worker.initialise()).isEqualTo(10);
            assertThatThrownBy(worker::spinAndSwallow).isInstanceOf(ThreadFailedError.class);
        } finally {
            Attention.lower();
        }
    }
}
