package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Promises;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/** Values, stores and locks that the code reaches by an interface, an updater or a handle. */
public final class Indirect {
    private static final AtomicLongFieldUpdater<Depot> TOTAL = AtomicLongFieldUpdater.newUpdater(Depot.class, "total");
    private static final AtomicIntegerFieldUpdater<Depot> COUNT =
            AtomicIntegerFieldUpdater.newUpdater(Depot.class, "count");
    private static final int RIVALS = 100;

    private Indirect() {}

    interface Guard {
        boolean tryLock();

        void unlock();
    }

    static final class ReentrantGuard extends ReentrantLock implements Guard {
        private static final long serialVersionUID = 1;
    }

    static final class NoGuard implements Guard {
        @Override
        public boolean tryLock() {
            return true;
        }

        @Override
        public void unlock() {}
    }

    @Shared
    static class Depot {
        volatile long total;
        volatile int count;
        private final Guard lock = new ReentrantGuard();

        String merged(Box far, boolean first) {
            try {
                return mergedInHelper(far, first);
            } catch (RuntimeException e) {
                return "fallback";
            }
        }

        private String mergedInHelper(Box far, boolean first) {
            Collection<String> stops = first ? List.of("a") : Set.of("b");
            Collection<?>[] arrays = first ? new List<?>[] {List.of()} : new Set<?>[] {Set.of(1)};
            Object any = List.of("c");
            if (!first) {
                any = "text";
            }
            far.add(1);
            return stops.iterator().next() + arrays[0].size() + any;
        }

        void update(Box far, int way) throws Throwable {
            switch (way) {
                case 0 -> TOTAL.updateAndGet(this, sum -> sum + far.add(1));
                case 1 -> COUNT.getAndAccumulate(this, 5, (sum, more) -> sum + (int) far.add(more));
                default -> {
                    MethodHandles.Lookup lookup = MethodHandles.lookup();
                    MethodHandle add =
                            lookup.findVirtual(Box.class, "add", MethodType.methodType(long.class, long.class));
                    MethodHandles.collectArguments(lookup.findSetter(Depot.class, "total", long.class), 1, add)
                            .invoke(this, far, total + 7);
                }
            }
        }

        long sum() {
            return total + count;
        }

        /** Keeps the lock, if it gets that, until all have tried. */
        boolean contend(Box gate, int way) throws InterruptedException {
            Guard guard = way == 0 ? new NoGuard() : lock;
            BooleanSupplier reference = guard::tryLock;
            boolean got = way == 1 ? reference.getAsBoolean() : guard.tryLock();
            gate.add(1);
            gate.awaitCount(RIVALS);
            if (got) {
                guard.unlock();
            }
            return got;
        }
    }

    public static Object aVariableOfTwoTypesOutlastsAHop(Run run) {
        Depot depot = run.get(Depot.class);
        return List.of(depot.merged(run.box(1), true), depot.merged(run.box(1), false));
    }

    public static Object aStoreAfterAHopIsSaved(Run run) throws Throwable {
        StringBuilder sums = new StringBuilder();
        for (int way = 0; way < 3; way++) {
            Depot depot = run.get(Depot.class, 3 * way);
            depot.update(run.box(1), way);
            sums.append(depot.sum()).append(' ');
        }
        return sums.toString();
    }

    private static int holders(Run run, int way) throws Exception {
        Depot depot = run.fresh(Depot.class, 0);
        Box gate = run.box(1);
        return Collections.frequency(
                Promises.joinAll(Promises.startMany(RIVALS, () -> depot.contend(gate, way))), true);
    }

    public static Object anInterfaceMayOnlyLookLikeALock(Run run) throws Exception {
        return holders(run, 0);
    }

    public static Object aLockBehindAReferenceToAnInterfaceHasOneHolder(Run run) throws Exception {
        return holders(run, 1);
    }

    public static Object aLockBehindAnInterfaceHasOneHolder(Run run) throws Exception {
        return holders(run, 2);
    }

    static final class Lazy extends CompletableFuture<String> {
        @Override
        public String get() {
            complete("ready");
            return join();
        }
    }

    @Shared
    static class Asker {
        synchronized String ask() throws Exception {
            CompletableFuture<String> lazy = new Lazy().completeOnTimeout("never asked", 5, TimeUnit.SECONDS);
            return lazy.get();
        }
    }

    public static Object aFutureThatCompletesItselfInGet(Run run) throws Exception {
        return run.get(Asker.class).ask();
    }
}
