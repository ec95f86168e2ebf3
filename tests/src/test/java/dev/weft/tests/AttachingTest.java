package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program gets the replies and leaves the states that it would in one process, whenever its heads get their segments and threads. */
class AttachingTest {
    private static final int TOWNS = 6;
    private static final int DEPOTS = 5;
    private static final int TRIPS = 250;
    private static final String WITHOUT_A_THREAD = "some calls had no thread";

    private static List<String> expected = List.of();

    /** What a depot does with a trip. */
    enum Act {
        PASS,
        PASS_AND_CATCH,
        HOLD,
        ASK_FIRST,
        READ,
        THROW
    }

    record Leg(int depot, Act act) {}

    @Shared
    static class Depot {
        private final List<Integer> recent = new ArrayList<>();
        private final Map<String, Integer> counts = new TreeMap<>();
        private long sum;

        static Depot of(int town, int number) {
            return Weft.get(Depot.class, town + "/" + number);
        }

        synchronized long note(int trip, Act act) {
            recent.add(trip);
            if (recent.size() > 4) {
                recent.removeFirst();
            }
            counts.merge(act.name(), 1, Integer::sum);
            sum = 31 * sum + trip;
            return sum;
        }

        long visit(int town, int trip, Leg[] legs, int at) {
            Act act = legs[at].act();
            long own = act == Act.READ ? sum : note(trip, act);
            if (act == Act.THROW) {
                throw new IllegalStateException("at " + own);
            }
            if (at + 1 == legs.length) {
                return own;
            }
            Depot next = of(town, legs[at + 1].depot());
            if (act == Act.HOLD) {
                synchronized (this) {
                    return own ^ next.visit(town, trip, legs, at + 1);
                }
            }
            if (act == Act.PASS_AND_CATCH) {
                try {
                    return own - next.visit(town, trip, legs, at + 1);
                } catch (IllegalStateException e) {
                    return own + 1;
                }
            }
            long asked = act == Act.ASK_FIRST ? of(town, legs[0].depot()).note(trip, act) : 0;
            return own + asked + next.visit(town, trip, legs, at + 1);
        }

        boolean needsNoThread() {
            for (StackTraceElement element : new Throwable().getStackTrace()) {
                if (element.getClassName().endsWith(".PassingHeads")) {
                    return true;
                }
            }
            return false;
        }

        String describe() {
            return recent + " " + counts + " " + sum;
        }
    }

    /** Each town has its own depots and one thread, so no race decides anything. */
    static final class Program {
        private Program() {}

        public static void main(String[] args) throws Exception {
            List<LogicalThread<String>> towns = IntStream.range(0, TOWNS)
                    .mapToObj(town -> Weft.start((Callable<String>) () -> travel(town)))
                    .toList();
            for (LogicalThread<String> town : towns) {
                System.out.println("replies " + town.join());
            }
            Weft.scan(Depot.class, _ -> true, Depot::describe)
                    .sorted()
                    .forEach(state -> System.out.println("state " + state));
            if (args.length > 0) {
                int probes = Integer.parseInt(args[0]);
                boolean any = Weft.within(Duration.ofMinutes(10), () -> anyNeedsNoThread(probes));
                System.out.println(any ? WITHOUT_A_THREAD : "each call had a thread");
            }
        }

        private static boolean anyNeedsNoThread(int probes) {
            return IntStream.range(0, probes)
                    .anyMatch(i -> Depot.of(0, i % DEPOTS).needsNoThread());
        }

        private static String travel(int town) {
            Random random = new Random(town);
            List<String> replies = new ArrayList<>();
            for (int trip = 0; trip < TRIPS; trip++) {
                Leg[] legs = new Leg[random.nextInt(1, 7)];
                for (int at = 0; at < legs.length; at++) {
                    Act act = random.nextInt(3) == 0 ? Act.values()[random.nextInt(Act.values().length)] : Act.PASS;
                    legs[at] = new Leg(random.nextInt(DEPOTS), act);
                }
                try {
                    replies.add("" + Depot.of(town, legs[0].depot()).visit(town, trip, legs, 0));
                } catch (IllegalStateException e) {
                    replies.add(e.getMessage());
                }
            }
            return String.join(" ", replies);
        }
    }

    private static List<String> transcript(String output) {
        return output.lines()
                .filter(line -> line.startsWith("replies ") || line.startsWith("state "))
                .toList();
    }

    @BeforeAll
    static void runInOneProcess() throws InterruptedException {
        expected = transcript(TestCluster.runSingle(Program.class).awaitSuccess());
        assertThat(expected).hasSize(TOWNS + TOWNS * DEPOTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"never", "always", "random"})
    void nothingDependsOnIt(String attaching) throws Exception {
        ClusterSpec spec = ClusterSpec.of(3, List.of(TestApps.of(AttachingTest.class)))
                .withJvmOptions(List.of("-Dweft.attachThreads=" + attaching));
        try (TestCluster cluster = TestCluster.start("attaching-" + attaching, spec)) {
            // On a loaded machine an attempt can seem long, and its method then has threads for many thousands of
            // calls.
            boolean isAlways = attaching.equals("always");
            String output =
                    cluster.run(Program.class, isAlways ? "300" : "1000000").awaitSuccess();
            assertThat(transcript(output)).isEqualTo(expected);
            assertThat(output.contains(WITHOUT_A_THREAD)).isEqualTo(!isAlways);
        }
    }
}
