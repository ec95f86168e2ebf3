package dev.weft.latency;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.sun.management.ThreadMXBean;
import dev.weft.inspect.CallTime;
import dev.weft.inspect.CallTime.Rank;
import dev.weft.inspect.MethodName;
import dev.weft.inspect.MethodTotals;
import dev.weft.inspect.RecentCalls;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallTimesTest {
    private static final long MILLI = 1_000_000;
    private static final long MINUTE = 60_000 * MILLI;
    private static final MethodName QUOTE = new MethodName("Carrier", "quote");
    private static final MethodName PLAN = new MethodName("Shipment", "plan");
    private static final ThreadId THREAD = new ThreadId(3, 4);

    private final CallTimes times = new CallTimes();

    @Test
    void aCallerAndAQueuerAreNotBlamedForTheSlowMethod() {
        times.add(QUOTE, carrier("slow"), THREAD, 0, 1_500 * MILLI, 0, 0, 0);
        times.add(QUOTE, carrier("behind"), THREAD, 0, 3_002 * MILLI, 0, 3_000 * MILLI, 0);
        times.add(PLAN, Ref.of("Shipment", "S"), THREAD, 0, 4_003 * MILLI, 3_600 * MILLI, 0, 400 * MILLI);

        assertThat(slowest(Rank.OWN))
                .extracting(RecentCalls.Call::key, RecentCalls.Call::time)
                .containsExactly(
                        tuple("slow", new CallTime(1_500 * MILLI, 0, 0, 0)),
                        tuple("S", new CallTime(3 * MILLI, 3_600 * MILLI, 0, 400 * MILLI)),
                        tuple("behind", new CallTime(2 * MILLI, 0, 3_000 * MILLI, 0)));
        assertThat(slowest(Rank.LOCK)).extracting(RecentCalls.Call::key).containsExactly("behind");
        assertThat(slowest(Rank.WAIT)).extracting(RecentCalls.Call::key).containsExactly("S");
        assertThat(slowest(Rank.TOTAL)).extracting(RecentCalls.Call::key).containsExactly("S", "behind", "slow");
        assertThat(times.recent(1, Rank.OWN, MINUTE).getFirst().methods().getFirst())
                .isEqualTo(new RecentCalls.Method(
                        QUOTE,
                        2,
                        new CallTime(1_502 * MILLI, 0, 3_000 * MILLI, 0),
                        1_500 * MILLI,
                        "slow",
                        List.of(
                                new RecentCalls.Key("slow", 1, new CallTime(1_500 * MILLI, 0, 0, 0)),
                                new RecentCalls.Key("behind", 1, new CallTime(2 * MILLI, 0, 3_000 * MILLI, 0)))));
    }

    @Test
    void aHotKeyIsCountedAmongManyRareOnesThoughNoCallOfItIsSlow() {
        for (int i = 0; i < 10_000; i++) {
            times.add(QUOTE, carrier(i >= 1_000 && i % 4 == 0 ? "hot" : "C" + i), THREAD, 0, 5_000, 0, 0, 0);
        }
        assertThat(times.recent(1, Rank.OWN, MINUTE)
                        .getFirst()
                        .methods()
                        .getFirst()
                        .busiest())
                .hasSize(BusiestKeys.PLACES)
                .filteredOn(key -> key.calls() > 1)
                .containsExactly(new RecentCalls.Key("hot", 2_250, new CallTime(2_250 * 5_000, 0, 0, 0)));
    }

    @Test
    void eachObjectKeepsItsSlowestCallAndOnlyTheSlowestObjectsStay() {
        for (int round : List.of(2, 3, 1)) {
            for (int i = 1; i <= 100; i++) {
                times.add(QUOTE, carrier("C" + i), THREAD, 0, (10 * i + round) * MILLI, 0, 0, 0);
            }
        }
        assertThat(slowest(Rank.OWN))
                .extracting(call -> call.time().own() / MILLI)
                .containsExactlyElementsOf(IntStream.range(0, RecentCalls.SLOWEST)
                        .mapToObj(i -> 1_003L - 10L * i)
                        .toList());
    }

    @Test
    void oldMinutesAreForgottenButStayInTheTotals() {
        for (int minute = 0; minute < 40; minute++) {
            times.add(QUOTE, carrier("C"), THREAD, minute * MINUTE, minute * MINUTE + 2 * MILLI, 0, 0, 0);
        }
        long now = 39 * MINUTE + MINUTE / 2;
        assertThat(times.recent(5, Rank.OWN, now)).hasSize(6);
        assertThat(times.recent(100, Rank.OWN, now)).hasSize(RecentCalls.MINUTES + 1);
        assertThat(times.recent(5, Rank.OWN, now + 6 * MINUTE)).isEmpty();
        assertThat(calls(times.totals().getFirst())).isEqualTo(40);
    }

    @Test
    void methodsPastTheLimitAreSummedAndTheirSlowCallsKeepTheirNames() {
        for (int i = 0; i < CallTimes.MAX_METHODS + 7; i++) {
            times.add(new MethodName("Carrier", "m" + i), carrier("C"), THREAD, 0, 5, 0, 0, 0);
        }
        times.add(new MethodName("Carrier", "m0"), carrier("C"), THREAD, 0, 5, 0, 0, 0);
        times.add(QUOTE, carrier("C"), THREAD, 0, 9 * MILLI, 0, 0, 0);

        assertThat(times.totals()).hasSize(CallTimes.MAX_METHODS + 1);
        assertThat(calls(times.totals().getFirst())).isEqualTo(2);
        assertThat(times.totals().getLast().method()).isEqualTo(CallTimes.OTHERS);
        assertThat(calls(times.totals().getLast())).isEqualTo(8);
        assertThat(slowest(Rank.OWN)).extracting(RecentCalls.Call::method).containsExactly(QUOTE);
    }

    @Test
    void aCallThatSetsNoRecordAllocatesNothing() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Ref carrier = carrier("C");
        times.add(QUOTE, carrier, THREAD, 0, 90 * MILLI, 0, 20 * MILLI, 20 * MILLI);
        long before = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < 100_000; i++) {
            times.add(QUOTE, carrier, THREAD, 0, 9 * MILLI, 0, 2 * MILLI, 2 * MILLI);
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(10_000);
    }

    private List<RecentCalls.Call> slowest(Rank by) {
        return times.recent(1, by, MINUTE).getFirst().slowest();
    }

    private static long calls(MethodTotals totals) {
        return Arrays.stream(totals.total().counts()).sum();
    }

    private static Ref carrier(String key) {
        return Ref.of("Carrier", key);
    }
}
