package dev.weft.membership.client;

import static dev.weft.membership.Timing.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.loop.Loop;
import dev.weft.loop.Proc;
import dev.weft.membership.Timing;
import dev.weft.placement.Lag;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LagGaugeTest {
    private final FakeLoop process = new FakeLoop();
    private final LagGauge gauge = new LagGauge(process, "n on m", () -> 0);
    private Lag lag = Lag.NONE;

    LagGaugeTest() {
        gauge.workFrom(() -> process.work);
        gauge.hotShardFrom(() -> 7);
        renew();
    }

    private void renew() {
        lag = gauge.read();
        process.schedule(Timing.RENEW, this::renew);
    }

    /** Its time goes by a millisecond at a time. */
    private static final class FakeLoop implements Loop {
        private record Alarm(long at, Runnable task) {}

        final List<Alarm> alarms = new ArrayList<>();
        long now;
        long ran;
        long work;
        long queued;
        int wakeUps;

        void idle(int millis) {
            for (int i = 0; i < millis; i++) {
                now += MILLI;
                List<Alarm> due =
                        alarms.stream().filter(alarm -> alarm.at <= now).toList();
                alarms.removeAll(due);
                due.forEach(alarm -> alarm.task.run());
                wakeUps += due.size();
            }
        }

        void serve(int millis) {
            for (int i = 0; i < millis; i++) {
                work++;
                ran += MILLI / 2;
                idle(1);
            }
        }

        void standStill(int millis) {
            now += millis * MILLI;
        }

        void compute(int millis) {
            ran += millis * MILLI;
            standStill(millis);
        }

        @Override
        public long nanoTime() {
            return now;
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            alarms.add(new Alarm(now + delayNanos, task));
            return () -> {};
        }

        @Override
        public Proc.Usage usage() {
            return new Proc.Usage(ran, 0);
        }

        @Override
        public long takeQueuedNanos() {
            return queued;
        }

        @Override
        public Held lock() {
            return () -> {};
        }

        @Override
        public void execute(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void atBatchEnd(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Thread newThread(Runnable body, Gate gate) {
            throw new UnsupportedOperationException();
        }
    }

    @ParameterizedTest
    @CsvSource({"300,300", "100,100", "100,333", "80,20"})
    void itMeasuresAStutterAsCallersMeetIt(int stop, int go) {
        while (process.now < 20_000 * MILLI) {
            process.standStill(stop);
            process.serve(go);
        }
        double share = (double) stop / (stop + go);
        assertThat((double) lag.stalledMillis() / lag.millis()).isBetween(0.6 * share, 1.3 * share);
        assertThat(gauge.delays().stalledPercent() / 100.0).isBetween(0.6 * share, 1.3 * share);
        assertThat(gauge.delays().unreadMicros() / 1e3).isBetween(0.3 * share * stop, 0.8 * share * stop);
    }

    @Test
    void itsOwnLongTurnsAreDelaysButNoStalls() {
        for (int i = 0; i < 50; i++) {
            process.compute(200);
            process.serve(60);
        }
        assertThat(lag.stalledMillis()).isZero();
        assertThat(lag.waitArea() / lag.millis()).isGreaterThan(50);
    }

    @Test
    void onePauseCountsForLittleHoweverLongItIs() {
        process.serve(2_000);
        process.standStill(60_000);
        process.serve(2_000);
        assertThat(lag.stalledMillis()).isEqualTo(350);
        assertThat(lag.millis()).isLessThan(5_100);
    }

    @Test
    void aQueueIsAWaitAndNamesTheHotShard() {
        process.serve(2_000);
        assertThat(lag.hotShard()).isEqualTo(Lag.NO_SHARD);
        process.queued = 400 * MILLI;
        process.serve(12_000);
        assertThat(gauge.delays().queuedMicros()).isBetween(390_000L, 410_000L);
        assertThat(lag.hotShard()).isEqualTo(7);
        assertThat(lag.stalledMillis()).isZero();
    }

    @Test
    void anIdleMemberWakesOnlyToRenewUntilARenewalIsLate() {
        process.serve(2_000);
        process.idle(2_000);
        process.wakeUps = 0;
        process.idle(10_000);
        assertThat(process.wakeUps).isEqualTo(20);

        for (int i = 0; i < 20; i++) {
            process.standStill(300);
            process.idle(300);
        }
        assertThat(gauge.delays().stalledPercent()).isGreaterThan(40);
    }
}
