package dev.weft.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.objects.ForgetfulThreads;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;

/** Monitors and private locks. */
@SuppressWarnings({"WaitNotInLoop", "LockNotBeforeTry"})
public final class Locking {
    private Locking() {}

    @Shared
    static class Box {
        private final Object lock = new Object();
        private final ReentrantLock reentrant = new ReentrantLock();
        private Integer item;
        long balance;

        synchronized int take() throws InterruptedException {
            while (item == null) {
                wait();
            }
            return item;
        }

        synchronized void put(int value) {
            item = value;
            Runnable wake = this::notifyAll;
            wake.run();
        }

        synchronized void fail() {
            throw new IllegalStateException("held: " + Thread.holdsLock(this));
        }

        void privately() {
            synchronized (lock) {
                balance++;
            }
        }

        void begin() {
            reentrant.lock();
        }

        void end() {
            reentrant.unlock();
        }
    }

    private static Box box(String key) {
        return Weft.get(Box.class, key);
    }

    public static void wakesAWaiter() throws Exception {
        var taken = new java.util.concurrent.FutureTask<>(box("a")::take);
        new Thread(taken).start();
        box("a").put(5);
        assertThat(taken.get()).isEqualTo(5);
    }

    public static void refusesANullLockOfASharedType() {
        assertThatThrownBy(() -> holdsInBlock(null)).isInstanceOf(NullPointerException.class);
        assertThat(holdsInBlock(box("a"))).isTrue();
    }

    private static boolean holdsInBlock(Box box) {
        synchronized (box) {
            return Thread.holdsLock(box);
        }
    }

    /** The compiler gives both blocks one local, and only the second needs the JVM's monitor. */
    public static void locksASharedAndAPlainObjectInTurn() {
        Box box = box("a");
        Object plain = new Object();
        synchronized (box) {
            assertThat(Thread.holdsLock(box)).isTrue();
        }
        synchronized (plain) {
            assertThat(Thread.holdsLock(plain)).isTrue();
        }
        assertThat(Thread.holdsLock(box) || Thread.holdsLock(plain)).isFalse();
    }

    public static void locksThroughAnyHandle() throws InterruptedException {
        Predicate<Object> holds = Thread::holdsLock;
        Object monitor = box("a");
        synchronized (monitor) {
            assertThat(holds.test(box("a"))).isTrue();
            assertThat(Thread.holdsLock(box("b"))).isFalse();
            TimeUnit.MICROSECONDS.timedWait(box("a"), 10);
            box("a").balance += 7;
        }
        assertThat(holds.test(monitor)).isFalse();
        assertThat(box("a").balance).isEqualTo(7);
        assertThatThrownBy(monitor::notify).isInstanceOf(IllegalMonitorStateException.class);
    }

    public static void releasesOnAnException() {
        assertThatThrownBy(box("a")::fail).hasMessage("held: true");
        assertThat(Thread.holdsLock(box("a"))).isFalse();
    }

    public static void throwsAFailedReleaseOnceAndLeavesOuterMonitors() {
        ForgetfulThreads.UNSAVEABLE.set(true);
        assertThat(nested(box("a"), box("b"))).isEqualTo("cannot be saved");
        assertThat(Thread.holdsLock(box("a")) || Thread.holdsLock(box("b"))).isFalse();
    }

    private static String nested(Box outer, Box inner) {
        try {
            synchronized (outer) {
                synchronized (inner) {
                    return "returned";
                }
            }
        } catch (RefusedError e) {
            return e.getMessage();
        }
    }

    public static void savesBeforeAPrivateLockIsReleased() {
        int before = ForgetfulThreads.CHECKPOINTS.get();
        box("a").privately();
        assertThat(ForgetfulThreads.CHECKPOINTS.get()).isEqualTo(before + 1);
    }

    public static void keepsABodyWhoseLockIsHeldBetweenCalls() {
        box("a").begin();
        box("a").end();
        assertThatThrownBy(box("a")::end).isInstanceOf(IllegalMonitorStateException.class);
    }
}
