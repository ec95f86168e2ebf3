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
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Polls and exposure: how the runtime keeps watch on running code. */
@SuppressWarnings("WaitNotInLoop")
public final class Watching {
    private static final BlockingQueue<String> POOL = new ArrayBlockingQueue<>(2);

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

    @Shared
    static class Borrower {
        /** The sleep stands for the work, and is the first place where the thread may be stopped. */
        void borrow(String how) throws InterruptedException {
            if (how.equals("put")) {
                POOL.put("place");
            }
            String item = switch (how) {
                case "take" -> POOL.take();
                case "poll" -> POOL.poll(1, TimeUnit.SECONDS);
                default -> null;
            };
            try {
                Thread.sleep(1);
            } finally {
                var _ = item == null ? POOL.remove("place") : POOL.add(item);
            }
        }
    }

    public static void stopsADeadThreadOnlyInsideTheTryThatFollowsAQueue() {
        Borrower borrower = Weft.get(Borrower.class, "b");
        POOL.add("item");
        ForgetfulThreads.DEAD.set(true);
        for (String how : List.of("take", "poll", "put")) {
            assertThatThrownBy(() -> borrower.borrow(how)).isInstanceOf(ThreadFailedError.class);
            assertThat(POOL).as(how).containsExactly("item");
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
