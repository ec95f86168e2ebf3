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

    @Test
    void endlessRecursionOverflows() {
        assertThatThrownBy(() -> desk("r").descend(-1)).isInstanceOf(StackOverflowError.class);
        assertThat(desk("r").notes()).isEmpty();
    }
}
