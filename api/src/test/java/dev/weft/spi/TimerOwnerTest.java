package dev.weft.spi;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.OnTimer;
import dev.weft.Timers;
import dev.weft.spi.TimerTable.WakeUp;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random holds, of which some are undone, beside a backend that often fails to drop its wake-ups. */
class TimerOwnerTest {
    private static final long DAY = Duration.ofDays(1).toMillis();
    private static final long[] DELAYS = {0, 5, 1_000, DAY / 2, 3 * DAY};

    @Test
    void noTimerIsEarlyLateOrLostAndWakeUpsDoNotPileUp() throws ReflectiveOperationException {
        for (int seed = 0; seed < 300; seed++) {
            new World(new Random(seed)).run();
        }
    }

    @Test
    void theCancelledTimersOfALivingThreadShareOneWakeUpWhichLapses() {
        World world = new World(new Random(0));
        for (int job = 0; job < 100; job++) {
            world.setOnEnd("plan", "1-" + job % 10);
            world.cancel("plan");
        }
        assertThat(world.kept).hasSize(10).allMatch(it -> it.dueMillis() < world.now + DAY);

        world.setOnEnd("plan", "1-3");
        world.now += DAY;
        List<WakeUp> lapsed = world.kept.stream().map(WakeUp::lapsed).toList();
        world.kept.clear();
        assertThat(world.fire(new Bell(world), lapsed, false)).isEqualTo(TimerOwner.Fired.NOTHING);
        assertThat(world.kept).extracting(WakeUp::thread).containsExactly("1-3");

        world.expected.put("plan", world.now);
        assertThat(world.fire(new Bell(world), List.of(world.kept.removeFirst()), false)
                        .timer())
                .isEqualTo("plan");
        world.setOnEnd("again", "1-3");
        assertThat(world.kept).extracting(WakeUp::thread).contains("1-3");
    }

    @Test
    void theNamesThatSavedStatesHoldStayAsTheyAre() {
        assertThat(Stream.of(Timers.class, TimerTable.class, TimerTable.Timer.class, WakeUp.class)
                        .map(type -> type.getName()
                                + Stream.of(type.getDeclaredFields())
                                        .filter(field -> !Modifier.isStatic(field.getModifiers()))
                                        .map(Field::getName)
                                        .toList()))
                .containsExactly(
                        "dev.weft.Timers[table]",
                        "dev.weft.spi.TimerTable[timers, wakeUps]",
                        "dev.weft.spi.TimerTable$Timer[name, dueMillis, thread, failures]",
                        "dev.weft.spi.TimerTable$WakeUp[dueMillis, thread, id]");
    }

    record Bell(World world) {
        @OnTimer
        void ring(String name) {
            world.ring(name);
        }
    }

    static final class World extends TimerOwner {
        private final Random random;
        private final Timers timers;
        private final List<WakeUp> kept = new ArrayList<>();

        /** When each timer should fire. */
        private Map<String, Long> expected = new HashMap<>();

        private long now = 1;

        World(Random random) {
            this(random, new Timers());
        }

        private World(Random random, Timers timers) {
            super(Bell.class, timers);
            this.random = random;
            this.timers = timers;
        }

        void run() throws ReflectiveOperationException {
            for (int step = 0; step < 200; step++) {
                hold(this::changeOne);
                if (random.nextBoolean()) {
                    pass(DELAYS[random.nextInt(DELAYS.length)]);
                }
            }
            List.copyOf(expected.keySet()).forEach(this::cancel);
            expected.clear();
            pass(DAY);
            assertThat(kept).isEmpty();
        }

        private void changeOne() {
            String name = "t" + random.nextInt(6);
            if (random.nextInt(4) == 0) {
                assertThat(cancel(name)).isEqualTo(expected.remove(name) != null);
            } else {
                long delay = DELAYS[random.nextInt(DELAYS.length)];
                set(name, Duration.ofMillis(delay));
                expected.put(name, delay == 0 ? now : now + delay + 1);
            }
        }

        void ring(String name) {
            assertThat(expected.remove(name)).isNotNull().isLessThanOrEqualTo(now);
            if (random.nextInt(3) == 0) {
                set(name, Duration.ofMillis(DAY / 3));
                expected.put(name, now + DAY / 3 + 1);
            }
        }

        private void pass(long millis) throws ReflectiveOperationException {
            now += millis;
            for (List<WakeUp> due = due(); !due.isEmpty(); due = due()) {
                List<WakeUp> batch = due.subList(0, 1 + random.nextInt(due.size()));
                Fired[] fired = new Fired[1];
                boolean saved = hold(() -> fired[0] = fire(new Bell(this), batch, false));
                assertThat(fired[0].thrown()).isNull();
                if (saved && fired[0].usedUp() && random.nextBoolean()) {
                    kept.removeAll(batch);
                }
            }
            assertThat(expected.values()).allMatch(due -> due > now);
            assertThat(timers.names()).containsExactlyInAnyOrderElementsOf(expected.keySet());
        }

        private List<WakeUp> due() {
            return kept.stream().filter(wakeUp -> wakeUp.dueMillis() <= now).toList();
        }

        /** Returns whether it was saved. Its wake-ups stay either way. */
        private boolean hold(Runnable work) throws ReflectiveOperationException {
            Field table = Timers.class.getDeclaredField("table");
            table.setAccessible(true);
            Object before = table.get(timers);
            Map<String, Long> expectedBefore = new HashMap<>(expected);
            work.run();
            boolean saved = random.nextInt(4) > 0;
            if (!saved) {
                table.set(timers, before);
                expected = expectedBefore;
            }
            return saved;
        }

        @Override
        protected long nowMillis() {
            return now;
        }

        @Override
        protected void keep(WakeUp wakeUp) {
            kept.add(wakeUp);
        }

        @Override
        protected void change(Runnable store) {
            store.run();
        }
    }
}
