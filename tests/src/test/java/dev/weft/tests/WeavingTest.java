package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What woven code needs of the real thread runtime. The runtime module tests the weaving itself. */
@OnCluster(nodes = 3)
@SuppressWarnings("LockNotBeforeTry")
class WeavingTest {
    @Shared
    static class Desk {
        private static final Comparator<String> BY_LENGTH = Comparator.comparingInt(String::length);

        private final ReentrantLock lock = new ReentrantLock();
        private final IdentityHashMap<Desk, String> seen = new IdentityHashMap<>();
        private final List<String> notes = new ArrayList<>();
        private final AtomicLong total = new AtomicLong();

        long threadId() {
            return Thread.currentThread().threadId();
        }

        void begin() {
            lock.lock();
        }

        int end() {
            int holds = lock.getHoldCount();
            lock.unlock();
            return holds;
        }

        int see(Desk other) {
            seen.put(other, "");
            return seen.size();
        }

        synchronized long addInParallel() {
            java.util.stream.LongStream.range(0, 200).parallel().forEach(i -> total.addAndGet(i));
            return total.get();
        }

        LogicalThread<?> noteLater(String note) {
            return Weft.start(() -> {
                Thread.sleep(50);
                synchronized (this) {
                    return notes.add(note);
                }
            });
        }

        synchronized List<String> notes() {
            return notes.stream().sorted(BY_LENGTH).toList();
        }

        void descend(int depth) {
            if (depth == 0) {
                throw new IllegalStateException("bottom");
            }
            desk("d" + depth).descend(depth - 1);
        }
    }

    private static Desk desk(String key) {
        return Weft.get(Desk.class, key);
    }

    @Test
    void aThreadIsOneThreadFromCallToCall() throws Exception {
        long mine = desk("a").threadId();
        assertThat(desk("b").threadId()).isEqualTo(mine);
        assertThat(Weft.start(desk("a")::threadId).join()).isNotEqualTo(mine);
        desk("a").begin();
        desk("a").begin();
        assertThat(desk("a").end()).isEqualTo(2);
        assertThat(desk("a").end()).isEqualTo(1);
    }

    @Test
    void stateKnowsASharedObjectByIdentity() {
        desk("i").see(desk("x"));
        assertThat(desk("i").see(desk("x"))).isEqualTo(1);
    }

    @Test
    void otherThreadsRunInsideTheObject() throws Exception {
        assertThat(desk("p").addInParallel()).isEqualTo(19_900);
        desk("p").noteLater("late").join();
        assertThat(desk("p").notes()).containsExactly("late");
    }

    @Test
    void aTraceShowsTheWholeChainAndNothingOfTheRuntime() {
        assertThatThrownBy(() -> desk("t").descend(8))
                .hasMessage("bottom")
                .extracting(thrown -> Stream.of(thrown.getStackTrace())
                        .takeWhile(element -> element.getMethodName().equals("descend"))
                        .count())
                .isEqualTo(9L);
    }

    /** Calls the next relay in the way that the route's first letter names. The last one throws. */
    @Shared
    static class Relay {
        static Relay of(String route) {
            return Weft.get(Relay.class, "relay " + route.length());
        }

        void pass(String route) {
            String rest = route.substring(1);
            switch (route.charAt(0)) {
                case 'd' -> of(rest).pass(rest);
                case 'e' -> of(rest).pass(rest);
                case 'h' -> helper(rest);
                case 'o' -> overridable(rest);
                case 'w' -> outside(rest);
                case 's' -> of(route).pass("w" + rest);
                case 'b' -> List.of(this).getFirst().pass("o" + rest);
                default -> throw new IllegalStateException("the end");
            }
        }

        /** It calls no shared object by itself, so it takes no path. */
        void detour(boolean staysInClass) {
            if (staysInClass) {
                overridable(".");
            } else {
                outside(".");
            }
        }

        void overridable(String rest) {
            helper(rest);
        }

        static void helper(String rest) {
            of(rest).pass(rest);
        }
    }

    private static void outside(String rest) {
        Relay.helper(rest);
    }

    private static List<StackTraceElement> traceOf(String route) {
        try {
            Relay.of(route).pass(route);
            return List.of();
        } catch (IllegalStateException e) {
            return Stream.of(e.getStackTrace())
                    .takeWhile(element -> !element.getMethodName().equals("traceOf"))
                    .toList()
                    .reversed();
        }
    }

    @Test
    void tracesTellApartTheWaysToOneCall() {
        Map<String, String> methods = Map.of(
                "d", "pass",
                "e", "pass",
                "h", "pass helper",
                "o", "pass overridable helper",
                "w", "pass outside helper",
                "s", "pass pass pass outside helper", // a call that runs in place also shows its handle
                "b", "pass pass overridable helper");
        for (String first : methods.keySet()) {
            for (String second : methods.keySet()) {
                assertThat(traceOf(first + second + "."))
                        .extracting(StackTraceElement::getMethodName)
                        .containsExactly((methods.get(first) + " " + methods.get(second) + " pass").split(" "));
            }
        }
        assertThat(traceOf("e.").getFirst().getLineNumber())
                .isEqualTo(traceOf("d.").getFirst().getLineNumber() + 1);
    }

    @Test
    void aHelperDoesNotTakeThePathToAnotherMethod() {
        assertThatThrownBy(() -> Relay.of("").detour(true)).hasStackTraceContaining(".overridable(");
        assertThatThrownBy(() -> Relay.of("").detour(false)).hasStackTraceContaining(".outside(");
    }

    @Test
    void endlessRecursionOverflows() {
        assertThatThrownBy(() -> desk("r").descend(-1)).isInstanceOf(StackOverflowError.class);
        assertThat(desk("r").notes()).isEmpty();
    }
}
