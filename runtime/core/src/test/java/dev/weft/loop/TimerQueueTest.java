package dev.weft.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimerQueueTest {
    private record Awaited(long deadline, int number) {}

    private final List<Integer> ran = new ArrayList<>();

    /** The clock wraps round, the queue grows and shrinks, and timers are cancelled twice or after they have run. */
    @Test
    void runsWhatASortedListWould() {
        Random random = new Random(1);
        TimerQueue queue = new TimerQueue();
        List<Loop.Timer> timers = new ArrayList<>();
        List<Awaited> awaited = new ArrayList<>();
        long start = Long.MAX_VALUE - 1_000;
        for (long time = 0; time < 3_000; time += 10) {
            long now = time;
            List<Integer> expected = awaited.stream()
                    .filter(timer -> timer.deadline() <= now)
                    .sorted(Comparator.comparingLong(Awaited::deadline).thenComparingInt(Awaited::number))
                    .map(Awaited::number)
                    .toList();
            awaited.removeIf(timer -> timer.deadline() <= now);
            ran.clear();
            queue.runDue(start + now);
            assertThat(ran).isEqualTo(expected);
            for (int i = 0; i < 60 && now < 2_000; i++) {
                int number = timers.size();
                long delay = random.nextInt(500);
                timers.add(queue.add(start + now, delay, () -> ran.add(number)));
                awaited.add(new Awaited(now + delay, number));
                int cancelled = Math.max(0, number - random.nextInt(3_000));
                timers.get(cancelled).cancel();
                awaited.removeIf(timer -> timer.number() == cancelled);
            }
            assertThat(queue.nanosUntilNext(start + now))
                    .isEqualTo(awaited.stream()
                            .mapToLong(timer -> timer.deadline() - now)
                            .min()
                            .orElse(Long.MAX_VALUE));
        }
    }
}
