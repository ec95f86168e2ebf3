package dev.weft.timers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.loop.ThreadlessLoop;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.spi.TimerOwner.Fired;
import dev.weft.spi.TimerTable.WakeUp;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A scheduler on a node where no thread ever ends. */
class TimerSchedulerTest {
    private final Node node = new Node();
    private final TimerScheduler scheduler = new TimerScheduler(node, () -> node.millis, node);

    @Test
    void timersThatWaitKeepNoOtherFromFiring() {
        for (int i = 0; i < 10_000; i++) {
            add("order " + i, new WakeUp(0, "", i));
        }
        node.pass(2_000);
        assertThat(node.visits).hasSize(10_000);
    }

    @Test
    void largeObjectsFireOnlyAsTheHeapHasRoom() {
        node.savedBytes = (int) (Runtime.getRuntime().maxMemory() / 200);
        node.freeBytes = 0;
        for (int i = 0; i < 100; i++) {
            add("book " + i, new WakeUp(0, "", i));
        }
        node.pass(6_000);
        assertThat(node.visits).as("the firings that the share allows").hasSize(1);
        assertThat(node.collections).isOne();

        node.freeBytes = 3 * 32L * node.savedBytes;
        node.pass(1_000);
        assertThat(node.visits).as("while none has been loaded").hasSize(3);

        node.hasLoaded = true;
        node.pass(1_000);
        assertThat(node.visits).hasSize(100);
    }

    @Test
    void aBodyThatIsMeasuredLeavesRoomForMore() {
        node.savedBytes = 200_000;
        node.freeBytes = 0;
        long share = Runtime.getRuntime().maxMemory() / 6 / (32L * node.savedBytes);
        for (int i = 0; i < share + 10; i++) {
            add("book " + i, new WakeUp(0, "", i));
        }
        node.pass(1_000);
        assertThat(node.visits).hasSize((int) share);

        node.hasLoaded = true;
        node.pass(1_000);
        assertThat(node.visits).hasSize((int) share + 10);
    }

    @Test
    void theWatchOfALivingThreadLapses() {
        WakeUp watch = new WakeUp(10_000, "7-1", 1);
        add("depot", watch);
        node.pass(9_000);
        assertThat(node.visits).isEmpty();
        assertThat(node.watched).contains(ThreadId.parse("7-1"));

        node.pass(2_000);
        assertThat(node.visits).containsExactly(watch.lapsed());
        assertThat(node.watched).doesNotContain(ThreadId.parse("7-1"));
        assertThat(scheduler.waiting()).isZero();
    }

    private void add(String key, WakeUp wakeUp) {
        scheduler.add(0, new WakeUpKey(Ref.of("Bell", key), wakeUp).toRef());
    }

    private static final class Node implements ThreadlessLoop, TimerHost, TimerHost.Visit {
        private record Task(long dueNanos, Runnable action) {}

        final List<WakeUp> visits = new ArrayList<>();
        final Set<ThreadId> watched = new HashSet<>();
        private final List<Task> tasks = new ArrayList<>();
        long millis;
        int savedBytes = 100;
        long freeBytes = Long.MAX_VALUE;
        boolean hasLoaded;
        int collections;

        void pass(long duration) {
            for (long end = millis + duration; millis < end; millis++) {
                for (Task task : List.copyOf(tasks)) {
                    if (task.dueNanos <= nanoTime() && tasks.remove(task)) {
                        task.action.run();
                    }
                }
            }
        }

        @Override
        public long nanoTime() {
            return TimeUnit.MILLISECONDS.toNanos(millis);
        }

        @Override
        public void execute(Runnable action) {
            schedule(0, action);
        }

        @Override
        public Timer schedule(long delayNanos, Runnable action) {
            Task task = new Task(nanoTime() + delayNanos, action);
            tasks.add(task);
            return () -> tasks.remove(task);
        }

        @Override
        public void atBatchEnd(Runnable action) {
            execute(action);
        }

        @Override
        public boolean serves(int shard) {
            return true;
        }

        @Override
        public boolean isRestoring() {
            return false;
        }

        @Override
        public List<Ref> keys(int shard, int part, int parts) {
            return List.of();
        }

        @Override
        public int savedBytes(int shard, Ref object) {
            return savedBytes;
        }

        @Override
        public boolean isLoaded(Ref object) {
            return hasLoaded;
        }

        @Override
        public int heapBytes(Ref object, int most) {
            return savedBytes;
        }

        @Override
        public boolean hasRoomFor(long bytes) {
            return bytes <= freeBytes;
        }

        @Override
        public void collectGarbage() {
            collections++;
        }

        @Override
        public ThreadId start(String name, Consumer<Visit> body) {
            body.accept(this);
            return new ThreadId(1, visits.size());
        }

        @Override
        public Runnable onEnd(ThreadId thread, Runnable action) {
            watched.add(thread);
            return () -> watched.remove(thread);
        }

        @Override
        public Runnable onSubmissionEnd(String id, Runnable action) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Fired fire(Ref object, List<WakeUp> wakeUps, boolean failedBefore) {
            visits.addAll(wakeUps);
            return Fired.NOTHING;
        }

        @Override
        public void drop(List<WakeUpKey> keys) {}
    }
}
