package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.model.Ref;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Promises;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Monitors, wait sets and notification (JLS 17.1 and 17.2). */
public final class Monitors {
    private Monitors() {}

    @Shared
    static class Gate {
        int waiting;
        int permits;
        final List<String> passed = new ArrayList<>();

        synchronized void pass(String who) throws InterruptedException {
            waiting++;
            try {
                while (permits == 0) {
                    wait();
                }
            } finally {
                waiting--;
            }
            permits--;
            passed.add(who);
        }

        synchronized void openForOne() {
            permits++;
            notify();
        }

        synchronized int waiting() {
            return waiting;
        }

        synchronized List<String> passed() {
            return passed.stream().sorted().toList();
        }
    }

    @Shared
    static class Buffer {
        private final ArrayDeque<Integer> items = new ArrayDeque<>();
        private long taken;

        synchronized void put(int item) throws InterruptedException {
            while (items.size() == 2) {
                wait();
            }
            items.add(item);
            notifyAll();
        }

        synchronized long take() throws InterruptedException {
            while (items.isEmpty()) {
                wait();
            }
            notifyAll();
            return taken += items.remove();
        }
    }

    public static Object boundedBuffer(Run run) throws Exception {
        Buffer buffer = run.get(Buffer.class);
        var producers = Promises.startMany(4, () -> {
            for (int i = 1; i <= 10; i++) {
                buffer.put(i);
            }
            return null;
        });
        var totals = Promises.joinAll(Promises.startMany(40, buffer::take));
        Promises.joinAll(producers);
        return Collections.max(totals);
    }

    public static Object waitGivesUpHoldsOfSeveralFramesAndProcesses(Run run) throws Exception {
        Box a = run.box(0);
        Box b = run.box(1);
        Box c = run.box(2);
        var waiter = Weft.start(() -> {
            synchronized (a) {
                return a.locked(() -> b.locked(() -> {
                            synchronized (a) {
                                return c.call(() -> {
                                    a.add(1);
                                    while (a.count() < 2) {
                                        a.wait();
                                    }
                                    return Thread.holdsLock(a) + " " + Thread.holdsLock(b) + " " + Thread.holdsLock(c);
                                });
                            }
                        }))
                        + Thread.holdsLock(a)
                        + Thread.holdsLock(b);
            }
        });
        a.awaitCount(1);
        var blocked = Weft.start(b::count);
        String whileWaiting = Run.thrownBy(() -> blocked.join(Duration.ofMillis(50)));
        a.add(1);
        return List.of(whileWaiting, waiter.join(), blocked.join());
    }

    public static Object timedWaitsRunTheirTime(Run run) throws Exception {
        Box box = run.box(0);
        Box.Code<Boolean> waits = () -> {
            synchronized (box) {
                long start = System.nanoTime();
                box.wait(20);
                box.wait(0, 1);
                TimeUnit.MILLISECONDS.timedWait(box, 20);
                return System.nanoTime() - start >= 40_000_000 && Thread.holdsLock(box);
            }
        };
        return List.of(waits.run(), box.call(waits), run.box(1).call(waits));
    }

    public static Object monitorMethodsNeedTheMonitor(Run run) throws Exception {
        Box box = run.box(0);
        Box.Code<List<String>> tries = () -> List.of(
                Run.thrownBy(box::wait),
                Run.thrownBy(() -> box.wait(1)),
                Run.thrownBy(box::notify),
                Run.thrownBy(box::notifyAll),
                Run.thrownBy(() -> Weft.fencingToken(box)));
        synchronized (box) {
            return List.of(
                    Weft.start(tries::run).join(),
                    Weft.start(() -> box.call(tries)).join(),
                    Run.thrownBy(() -> box.wait(-1)),
                    Run.thrownBy(() -> box.wait(1, 1_000_000)),
                    Run.thrownBy(() -> Thread.holdsLock(null)));
        }
    }

    public static Object notifyWakesOneWaiterEach(Run run) throws Exception {
        Gate gate = run.get(Gate.class);
        var waiters = Promises.startMany(3, () -> {
            gate.pass("w" + run.round());
            return null;
        });
        for (int left = 3; left > 0; left--) {
            int expected = left;
            Run.until(() -> gate.waiting() == expected);
            gate.openForOne();
        }
        Promises.joinAll(waiters);
        return gate.passed();
    }

    /** Whichever wins, the notification is not lost: one of the two waiters passes. */
    public static Object notifyRacesAnInterrupt(Run run) throws Exception {
        Gate gate = run.get(Gate.class);
        for (int i = 0; i < 15; i++) {
            var first = Weft.start(() -> Run.thrownBy(() -> gate.pass("one")));
            Run.until(() -> gate.waiting() == 1);
            var second = Weft.start(() -> Run.thrownBy(() -> gate.pass("one")));
            Run.until(() -> gate.waiting() == 2);
            var opener = Weft.start(() -> Run.thrownBy(gate::openForOne));
            first.interrupt();
            opener.join();
            if (first.join().equals("returned")) {
                second.interrupt();
            }
            second.join();
        }
        return gate.passed().size();
    }

    public static Object notifyRacesATimeout(Run run) throws Exception {
        Box box = run.box(0);
        Run.together(4, () -> {
            for (int i = 0; i < 15; i++) {
                synchronized (box) {
                    box.notify();
                    box.wait(1);
                    box.add(1);
                }
            }
        });
        return box.count();
    }

    public static Object anExceptionLeavesEveryMonitorAndKeepsTheWrites(Run run) throws Exception {
        Box a = run.get(Box.class, 0);
        Box b = run.get(Box.class, 1);
        String thrown = Run.thrownBy(() -> a.locked(() -> {
            synchronized (b) {
                a.add(1);
                b.add(2);
                throw new IOException();
            }
        }));
        return List.of(
                thrown,
                Thread.holdsLock(a),
                Weft.start(() -> a.count() + " " + b.count()).join());
    }

    public static Object fencingTokensRise(Run run) throws Exception {
        Box box = run.get(Box.class);
        synchronized (box) {
            long token = Weft.fencingToken(box);
            long last = box.count();
            box.add(token - last);
            return token > last;
        }
    }

    /** The two keys have one 64-bit {@code Ref.hash}, which anybody can work out. */
    public static Object keysWithOneHashHaveTwoMonitors(Run run) throws Exception {
        Box one = Weft.get(Box.class, "-----collideswiththis");
        Box other = Weft.get(Box.class, "-----VLeZBhYcK0ntRg3p");
        if (hashOf(one) != hashOf(other)) {
            throw new AssertionError("the keys no longer collide");
        }
        synchronized (one) {
            boolean before = Thread.holdsLock(other);
            synchronized (other) {
                other.notifyAll();
                return List.of(before, other.add(1));
            }
        }
    }

    private static long hashOf(Box box) {
        return Ref.of(Box.class.getName(), Weft.keyOf(box)).hash();
    }
}
