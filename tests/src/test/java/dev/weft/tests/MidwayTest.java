package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Saves that come while the JDK has called the application back from inside a container. */
@OnCluster
class MidwayTest {
    private static final int JOBS = 64;

    /** Stops the thread of one comparison, in a call to another object. */
    static final class Stopping implements Comparator<Integer> {
        private static final ThreadLocal<Runnable> EACH = ThreadLocal.withInitial(() -> () -> {});

        static void after(int comparisons, Box pause) {
            int[] left = {comparisons};
            EACH.set(() -> {
                if (left[0]-- == 0) {
                    stay(pause);
                }
            });
        }

        @Override
        public int compare(Integer one, Integer other) {
            EACH.get().run();
            return one - other;
        }
    }

    private static void stay(Box pause) {
        try {
            pause.awaitCount(pause.add(1) + 1);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    @SuppressWarnings("serial")
    static final class Legs extends ArrayList<Integer> {}

    @Shared
    static class Dispatch {
        private final BlockingQueue<Integer> jobs = new PriorityBlockingQueue<>(JOBS, new Stopping());
        private final BlockingQueue<Integer> idle = new PriorityBlockingQueue<>();
        private final Legs legs = new Legs();
        private int views;

        Dispatch() {
            IntStream.range(0, JOBS).forEach(jobs::add);
            IntStream.range(0, JOBS).forEach(i -> legs.add(i % 32 * 2 + i / 32));
        }

        Void update(int way, Box pause) throws InterruptedException {
            Stopping.after(way == 0 ? 100 : 1, pause);
            switch (way) {
                case 0 -> legs.sort(new Stopping());
                case 1 -> jobs.take();
                case 2 -> jobs.poll(1, TimeUnit.SECONDS);
                case 3 -> jobs.drainTo(new ArrayList<>(), 1);
                default -> {
                    var each = jobs.iterator();
                    each.next();
                    each.remove();
                }
            }
            return null;
        }

        int awaitIdle(Box pause) throws InterruptedException {
            pause.add(1);
            return idle.take();
        }

        void feedIdle() {
            idle.add(7);
        }

        int view() {
            return ++views;
        }

        String node() {
            return Weft.nodeName();
        }

        /** Job 0 may be gone, since it was being taken. */
        synchronized List<Integer> missing() {
            return IntStream.range(1, JOBS)
                    .filter(job -> !jobs.contains(job) || !legs.contains(job))
                    .boxed()
                    .toList();
        }
    }

    private final String tag = "{" + UUID.randomUUID() + "}";

    /** state/10 */
    @Test
    void noSaveDropsWhatAnUpdateHasInHand() throws Exception {
        List<Dispatch> all = new ArrayList<>();
        for (int way : IntStream.range(0, 5).toArray()) {
            Dispatch dispatch = Weft.get(Dispatch.class, tag + way);
            Box pause = Box.fresh();
            Weft.start(() -> dispatch.update(way, pause));
            pause.awaitCount(1);
            try {
                Weft.start(dispatch::view).join(Duration.ofMillis(200));
            } catch (TimeoutException _) {
                // It waits for the update.
            }
            all.add(dispatch);
        }
        Faults.kill(all.getFirst().node());
        assertThat(retrying(() -> all.stream().map(Dispatch::missing).toList())).containsOnly(List.of());
    }

    @Test
    void aThreadThatWaitsForAnElementHoldsUpNoSave() throws Exception {
        Dispatch dispatch = Weft.get(Dispatch.class, tag);
        Box pause = Box.fresh();
        LogicalThread<Integer> taker = Weft.start(() -> dispatch.awaitIdle(pause));
        pause.awaitCount(1);
        for (int i = 1; i <= 20; i++) {
            assertThat(Weft.start(dispatch::view).join(EVENTUALLY)).isEqualTo(i);
        }
        dispatch.feedIdle();
        assertThat(taker.join(EVENTUALLY)).isEqualTo(7);
    }

    @Shared
    static class Desk {
        private final List<BlockingQueue<Integer>> queues = List.of(
                new ArrayBlockingQueue<>(3),
                new LinkedBlockingQueue<>(),
                new LinkedBlockingDeque<>(),
                new PriorityBlockingQueue<>());
        private int count;

        Desk() {
            for (BlockingQueue<Integer> queue : queues) {
                queue.addAll(List.of(0, 1, 2));
                queue.remove();
                queue.add(3);
            }
        }

        @SuppressWarnings({"EqualsHashCode", "CollectionIncompatibleType"}) // it is only compared
        boolean search(int queue, Box pause) {
            return queues.get(queue).contains(new Object() {
                @Override
                public boolean equals(Object other) {
                    stay(pause);
                    return true;
                }
            });
        }

        synchronized Object bump(boolean fails) {
            count++;
            return fails ? new ThreadLocal<>() : count;
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized String show() {
            return count
                    + queues.stream()
                            .map(queue -> Arrays.toString(queue.toArray()))
                            .distinct()
                            .toList()
                            .toString();
        }
    }

    /** review/02 */
    @Test
    void neitherASaveNorAnUndoingWaitsForAQueuesLock() throws Exception {
        Desk desk = Weft.get(Desk.class, tag);
        for (int queue : IntStream.range(0, 4).toArray()) {
            Box pause = Box.fresh();
            LogicalThread<Boolean> reader = Weft.start(() -> desk.search(queue, pause));
            pause.awaitCount(1);
            assertThat(Weft.start(() -> desk.bump(false)).join(EVENTUALLY)).isEqualTo(queue + 1);
            assertThatThrownBy(() -> Weft.start(() -> desk.bump(true)).join(EVENTUALLY))
                    .hasCauseInstanceOf(RefusedError.class);
            if (queue < 3) {
                pause.add(1);
                assertThat(reader.join(EVENTUALLY)).isTrue();
            }
        }
        Faults.kill(desk.node());
        assertThat(retrying(desk::show)).isEqualTo("4[[1, 2, 3]]");
    }
}
