package dev.weft.tests.undoing;

import static dev.weft.tests.undoing.Undone.freshKey;
import static dev.weft.tests.undoing.Undone.outcome;
import static dev.weft.tests.undoing.Undone.undone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Staying;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.ConcurrentModificationException;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import org.junit.jupiter.api.Test;

/** An undone hold has taken elements out and put them back, so that their collection compares as unchanged. */
@OnCluster(nodes = 1)
class RoundTripsTest {
    private static final Map<String, Iterator<String>> KEPT = new ConcurrentHashMap<>();

    enum Kind {
        ARRAY_DEQUE,
        ARRAY_QUEUE,
        CONCURRENT_QUEUE,
        CONCURRENT_DEQUE,
        BLOCKING_QUEUE,
        BLOCKING_DEQUE,
        TRANSFER_QUEUE
    }

    /** Only {@link #keep} uses a static, so nothing else has the parts claimed. */
    @Shared
    static class Yard {
        private Queue<String> jobs = new ArrayDeque<>();
        private final Map<String, Integer> rates = new HashMap<>(Map.of("a", 1));

        synchronized void fill(Kind kind) {
            jobs = switch (kind) {
                case ARRAY_DEQUE -> new ArrayDeque<>();
                case ARRAY_QUEUE -> new ArrayBlockingQueue<>(4);
                case CONCURRENT_QUEUE -> new ConcurrentLinkedQueue<>();
                case CONCURRENT_DEQUE -> new ConcurrentLinkedDeque<>();
                case BLOCKING_QUEUE -> new LinkedBlockingQueue<>();
                case BLOCKING_DEQUE -> new LinkedBlockingDeque<>();
                case TRANSFER_QUEUE -> new LinkedTransferQueue<>();
            };
            jobs.addAll(List.of("a", "b", "c"));
        }

        String removeFirst(Box gate, boolean keepsItsStack) throws InterruptedException {
            Iterator<String> each = jobs.iterator();
            var _ = each.next();
            if (keepsItsStack) {
                pause(gate);
            } else {
                gate.awaitCount(gate.add(1) + 1);
            }
            each.remove();
            return "removed";
        }

        String raise(Box gate) throws InterruptedException {
            Map.Entry<String, Integer> rate = rates.entrySet().iterator().next();
            pause(gate);
            rate.setValue(9);
            return "raised";
        }

        /** It can be overridden, so its caller keeps its stack. */
        void pause(Box gate) throws InterruptedException {
            gate.awaitCount(gate.add(1) + 1);
            Staying.here();
        }

        synchronized void takeAndPutBack() {
            for (int left = jobs.size(); left > 0; left--) {
                jobs.add(jobs.remove());
            }
            rates.put("a", rates.remove("a"));
        }

        synchronized void keep(boolean descends) {
            Iterator<String> each = descends ? ((Deque<String>) jobs).descendingIterator() : jobs.iterator();
            var _ = each.next();
            KEPT.put(Weft.keyOf(this), each);
        }

        synchronized String readOn(boolean removes) {
            Iterator<String> each = KEPT.remove(Weft.keyOf(this));
            List<String> rest = new ArrayList<>();
            try {
                if (removes) {
                    each.remove();
                }
                while (each.hasNext()) {
                    rest.add(each.next());
                }
                return rest.toString();
            } catch (ConcurrentModificationException _) {
                return "told";
            }
        }

        synchronized void addAndRemove() {
            jobs.add(jobs.toString());
            jobs.removeIf(job -> job.length() > 1);
        }

        /** Java lets both of these changes pass beside an iterator. */
        synchronized void changeWhileWalking() {
            Iterator<String> each = jobs.iterator();
            var _ = each.next();
            if (jobs instanceof ArrayDeque) {
                jobs.add("d");
            } else {
                jobs.poll();
            }
            each.remove();
            var _ = each.next();
        }

        synchronized String show() {
            return jobs + " " + rates;
        }
    }

    private static Yard yard(Kind kind) {
        Yard yard = Weft.get(Yard.class, freshKey());
        yard.fill(kind);
        return yard;
    }

    private static String afterARoundTrip(Yard yard, Box gate, Callable<String> call) throws Exception {
        LogicalThread<String> caller = Weft.start(call);
        gate.awaitCount(1);
        undone(yard::takeAndPutBack);
        gate.add(1);
        return outcome(caller).replace("refused", "failed") + " " + yard.show();
    }

    private static void removeAfterARoundTrip(boolean keepsItsStack) throws Exception {
        List<String> wrong = new ArrayList<>();
        for (Kind kind : Kind.values()) {
            Yard yard = yard(kind);
            Box gate = Box.fresh();
            String found = afterARoundTrip(yard, gate, () -> yard.removeFirst(gate, keepsItsStack));
            if (!List.of("removed [b, c] {a=1}", "failed [a, b, c] {a=1}").contains(found)) {
                wrong.add(kind + " " + found);
            }
        }
        assertThat(wrong).isEmpty();
    }

    @Test
    void aCallLosesNoRemoval() throws Exception {
        removeAfterARoundTrip(false);
    }

    @Test
    void norDoesOneThatKeepsItsStack() throws Exception {
        removeAfterARoundTrip(true);
    }

    @Test
    void norDoesItLoseAWriteToAnEntry() throws Exception {
        Yard yard = yard(Kind.ARRAY_DEQUE);
        Box gate = Box.fresh();
        assertThat(afterARoundTrip(yard, gate, () -> yard.raise(gate)))
                .isIn("raised [a, b, c] {a=9}", "failed [a, b, c] {a=1}");
    }

    @Test
    void anIteratorOfAnArrayDequeGivesNoWrongElement() throws Exception {
        for (boolean descends : new boolean[] {false, true}) {
            Yard yard = Weft.get(Yard.class, freshKey());
            yard.fill(Kind.ARRAY_DEQUE);
            yard.keep(descends);
            undone(() -> {
                for (int i = 0; i < 6; i++) {
                    yard.takeAndPutBack(); // that is once round its array, and one slot more
                }
            });
            assertThat(yard.readOn(false)).isIn(descends ? "[b, a]" : "[b, c]", "told");
        }
    }

    @Test
    void anIteratorThatHasKeptItsPlaceGoesOn() throws Exception {
        for (Kind kind : Kind.values()) {
            Yard yard = yard(kind);
            yard.keep(false);
            undone(yard::addAndRemove);
            assertThat(yard.readOn(true) + " " + yard.show()).as("%s", kind).isEqualTo("[b, c] [b, c] {a=1}");
        }
    }

    @Test
    void aLaterIteratorFaresAsInJava() throws Exception {
        for (Kind kind : Kind.values()) {
            Yard yard = yard(kind);
            yard.keep(false);
            undone(yard::takeAndPutBack);
            yard.changeWhileWalking();
            assertThat(yard.show())
                    .as("%s", kind)
                    .isEqualTo(kind == Kind.ARRAY_DEQUE ? "[b, c, d] {a=1}" : "[b, c] {a=1}");
        }
    }
}
