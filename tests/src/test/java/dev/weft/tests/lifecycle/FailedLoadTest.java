package dev.weft.tests.lifecycle;

import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.OnLoad;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.OnCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** However a load fails, its caller gets what was thrown, and the object serves and saves as before. */
@OnCluster(nodes = 3)
class FailedLoadTest {
    private static final Duration LIMIT = Duration.ofSeconds(20);

    private static volatile @Nullable Thread inQueue;

    /** What the hook does at the next load. */
    enum Trouble {
        NONE(""),
        CHECKED("IOException"),
        UNCHECKED("IllegalStateException"),
        CANCELLATION("CancellationException"),
        ERROR("AssertionError"),
        THROWABLE("Throwable"),
        SLEEP("InterruptedException");

        final String thrown;

        Trouble(String thrown) {
            this.thrown = thrown;
        }
    }

    enum Use {
        CALL,
        SYNCHRONIZED_CALL,
        BLOCK,
        TRY_LOCK,
        CALL_IN_TRANSACTION,
        BLOCK_IN_TRANSACTION
    }

    @Shared
    static class Script {
        private Trouble next = Trouble.NONE;

        synchronized void set(Trouble trouble) {
            next = trouble;
        }

        synchronized Trouble take() {
            Trouble taken = next;
            next = Trouble.NONE;
            notifyAll();
            return taken;
        }

        synchronized void awaitTaken() throws InterruptedException {
            while (next != Trouble.NONE) {
                wait();
            }
        }
    }

    @Shared
    static class Ledger {
        /** An undoing makes an object with a cache load afresh. */
        transient boolean cached = true;

        @Nullable
        Object spoiler;

        int entries;

        @OnLoad
        void load() throws Throwable {
            switch (script(this).take()) {
                case NONE -> {}
                case CHECKED -> throw new IOException();
                case UNCHECKED -> throw new IllegalStateException();
                case CANCELLATION -> throw new CancellationException();
                case ERROR -> throw new AssertionError();
                case THROWABLE -> throw new Throwable();
                case SLEEP -> Thread.sleep(Long.MAX_VALUE);
            }
        }

        void awaitAClerk() throws InterruptedException {
            while (inQueue == null || inQueue.getState() != Thread.State.BLOCKED) {
                Thread.sleep(5);
            }
        }

        /** Its release is refused. */
        synchronized void spoil(Trouble trouble) {
            script(this).set(trouble);
            spoiler = Thread.currentThread();
        }

        synchronized int add() {
            return ++entries;
        }

        String node() {
            return Weft.nodeName();
        }
    }

    @Shared
    static class Clerk {
        String queue(Ledger ledger) {
            inQueue = Thread.currentThread();
            return failThenAdd(ledger, Use.SYNCHRONIZED_CALL);
        }

        String node() {
            return Weft.nodeName();
        }

        String work(Ledger ledger, Use use) {
            return failThenAdd(ledger, use);
        }
    }

    static Script script(Ledger ledger) {
        return Weft.get(Script.class, Weft.keyOf(ledger));
    }

    static String failThenAdd(Ledger ledger, Use use) {
        try {
            return "returned " + use(ledger, use);
        } catch (Throwable e) {
            return e.getClass().getSimpleName() + " " + ledger.add();
        }
    }

    private static Object use(Ledger ledger, Use use) throws Exception {
        return switch (use) {
            case CALL -> ledger.node();
            case SYNCHRONIZED_CALL -> ledger.add();
            case BLOCK -> {
                synchronized (ledger) {
                    yield ledger.add();
                }
            }
            case TRY_LOCK -> Weft.tryLock(ledger, LIMIT, ledger::add);
            case CALL_IN_TRANSACTION -> Weft.atomically(() -> use(ledger, Use.SYNCHRONIZED_CALL));
            case BLOCK_IN_TRANSACTION -> Weft.atomically(() -> use(ledger, Use.BLOCK));
        };
    }

    private static <T> T fresh(Class<T> type) {
        return Weft.get(type, UUID.randomUUID().toString());
    }

    private static Clerk clerk(Ledger ledger, boolean isBeside) {
        return Stream.generate(() -> fresh(Clerk.class))
                .filter(clerk -> clerk.node().equals(ledger.node()) == isBeside)
                .findFirst()
                .orElseThrow();
    }

    private static <T> T inTime(Callable<T> code) throws Exception {
        return Weft.start(code).join(LIMIT);
    }

    private static void unload(Ledger ledger, Trouble trouble) {
        assertThatThrownBy(() -> ledger.spoil(trouble)).isInstanceOf(RefusedError.class);
    }

    /** The monitor is free, and the one entry outlasts an undoing. */
    private static void assertSound(Ledger ledger) throws Exception {
        assertThat(inTime(() -> {
                    unload(ledger, Trouble.NONE);
                    return retrying(ledger::add);
                }))
                .isEqualTo(2);
    }

    @Test
    void eachUseThrowsWhatTheHookThrew() throws Exception {
        for (Trouble trouble : Trouble.values()) {
            if (trouble == Trouble.NONE || trouble == Trouble.SLEEP) {
                continue;
            }
            for (Use use : Use.values()) {
                for (boolean isBeside : new boolean[] {true, false}) {
                    Ledger ledger = fresh(Ledger.class);
                    Clerk clerk = clerk(ledger, isBeside);
                    unload(ledger, trouble);
                    // A transaction begins outside all shared objects.
                    boolean isAtomic = use == Use.CALL_IN_TRANSACTION || use == Use.BLOCK_IN_TRANSACTION;
                    assertThat(inTime(() -> isAtomic ? failThenAdd(ledger, use) : clerk.work(ledger, use)))
                            .as("%s, beside: %s", use, isBeside)
                            .isEqualTo(trouble.thrown + " 1");
                    assertSound(ledger);
                }
            }
        }
    }

    @Test
    void anInterruptOrACancelEndsTheHookOnce() throws Exception {
        for (boolean cancels : new boolean[] {false, true}) {
            for (Use use : Use.values()) {
                Ledger ledger = fresh(Ledger.class);
                unload(ledger, Trouble.SLEEP);
                LogicalThread<String> thread = Weft.start(() -> failThenAdd(ledger, use));
                script(ledger).awaitTaken();
                if (cancels) {
                    thread.cancel();
                } else {
                    thread.interrupt();
                }
                assertThat(thread.join(LIMIT))
                        .as("%s, cancels: %s", use, cancels)
                        .isEqualTo("InterruptedException 1");
                assertSound(ledger);
            }
        }
    }

    @Test
    void aDeadlineEndsTheHook() throws Exception {
        for (Use use : Use.values()) {
            Ledger ledger = fresh(Ledger.class);
            ledger.add();
            unload(ledger, Trouble.SLEEP);
            assertThatThrownBy(() -> inTime(() -> Weft.within(Duration.ofMillis(300), () -> use(ledger, use))))
                    .as("%s", use)
                    .hasCauseInstanceOf(TimeoutException.class);
            script(ledger).set(Trouble.NONE); // on a slow machine the deadline may come before the hook
            assertSound(ledger);
        }
    }

    @Test
    void aMakerThatHasTheMonitorLeavesIt() throws Exception {
        Ledger ledger = fresh(Ledger.class);
        Clerk clerk = clerk(ledger, true);
        CountDownLatch held = new CountDownLatch(1);
        LogicalThread<?> holder = Weft.start(() -> Weft.atomically(() -> {
            ledger.add();
            held.countDown();
            ledger.awaitAClerk();
            throw new ArithmeticException();
        }));
        held.await();
        script(ledger).set(Trouble.CHECKED);
        LogicalThread<String> queued = Weft.start(() -> clerk.queue(ledger));
        assertThatThrownBy(() -> holder.join(LIMIT)).hasCauseInstanceOf(ArithmeticException.class);
        assertThat(queued.join(LIMIT)).isEqualTo("IOException 1");
        assertSound(ledger);
    }
}
