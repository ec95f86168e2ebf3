package dev.weft.tests.differential.programs;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.tests.differential.Run;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.InvocationTargetException;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicMarkableReference;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.AtomicStampedReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Rarer ways to read a shared object's field, to compare the object, and to use its monitor. */
public final class Roundabouts {
    private Roundabouts() {}

    private interface Question {
        Object ask() throws Throwable;
    }

    /** A refusal is as good as the right answer here. */
    private static Object orIfRefused(Object right, Question question) throws Throwable {
        try {
            return question.ask();
        } catch (RefusedError e) {
            return right;
        } catch (InvocationTargetException e) {
            return e.getCause() instanceof RefusedError ? right : e.getCause();
        }
    }

    @Shared
    static class Depot {
        final Collection<String> carriers = new HashSet<>(List.of("a", "b"));
        final Map<Integer, Integer> rates = new TreeMap<>(Map.of(1, 10, 5, 50));
        final List<String> route = new LinkedList<>(List.of("x", "y"));
        final Deque<String> queue = new LinkedList<>(List.of("x", "y"));
    }

    private static boolean isComplete(Collection<String> carriers) {
        return Set.of("a", "b").equals(carriers);
    }

    private static String kind(Collection<String> carriers) {
        return switch (carriers) {
            case Set<String> _ -> "set";
            default -> "other";
        };
    }

    private static int rateOn(Map<Integer, Integer> rates, int day) {
        return rates instanceof NavigableMap<Integer, Integer> byDay
                ? byDay.floorEntry(day).getValue()
                : 0;
    }

    public static Object theKindOfCollectionInAnotherObjectsField(Run run) throws Throwable {
        Depot depot = run.get(Depot.class);
        return orIfRefused(
                "true set 10",
                () -> isComplete(depot.carriers) + " " + kind(depot.carriers) + " " + rateOn(depot.rates, 3));
    }

    private static String classOf(Object value) {
        return switch (value) {
            case HashSet<?> set -> "hash set of " + set.size();
            case TreeMap<?, ?> map -> "tree from " + map.firstKey();
            case Deque<?> deque ->
                "deque to " + deque.peekLast() + " " + List.of("x", "y").equals(value);
            default -> "other";
        };
    }

    public static Object theClassOfCollectionInAnotherObjectsField(Run run) {
        Depot depot = run.get(Depot.class);
        return List.of(classOf(depot.carriers), classOf(depot.rates), classOf(depot.route), classOf(depot.queue));
    }

    private static boolean addByItsClass(Collection<String> carriers) {
        return carriers instanceof HashSet<String> set && set.add("c");
    }

    public static Object aChangeAfterACastIsNotLost(Run run) throws Throwable {
        Depot depot = run.fresh(Depot.class, 1);
        return orIfRefused("true 3", () -> addByItsClass(depot.carriers) + " " + depot.carriers.size());
    }

    @Shared
    static class Truck {}

    @Shared
    static class Bay {
        private final AtomicReference<Truck> truck = new AtomicReference<>();
        private final AtomicReferenceArray<Truck> places = new AtomicReferenceArray<>(1);
        private final AtomicMarkableReference<Truck> marked = new AtomicMarkableReference<>(null, false);
        private final AtomicStampedReference<Truck> stamped = new AtomicStampedReference<>(null, 0);

        void take(Truck by) {
            truck.set(by);
            places.set(0, by);
            marked.set(by, false);
            stamped.set(by, 0);
        }

        synchronized String handOver(Truck from, Truck to) {
            return (truck.compareAndExchangeRelease(from, to) == from) + " " + (truck.get() == to);
        }

        /** The weak forms may fail now and then. */
        private static boolean everWorks(BooleanSupplier attempt) {
            return IntStream.range(0, 1000).anyMatch(_ -> attempt.getAsBoolean());
        }

        synchronized List<Boolean> find(Truck by) {
            return List.of(
                    everWorks(() -> truck.weakCompareAndSetRelease(by, truck.get())),
                    truck.compareAndExchangeAcquire(by, null) == by && truck.get() == null,
                    everWorks(() -> places.weakCompareAndSetVolatile(0, by, null)),
                    everWorks(() -> marked.attemptMark(by, true)),
                    everWorks(() -> stamped.attemptStamp(by, 1)));
        }
    }

    private static Bay taken(Run run) {
        Bay bay = run.get(Bay.class);
        bay.take(run.get(Truck.class));
        return bay;
    }

    public static Object anExchangeOfASharedObject(Run run) {
        return taken(run).handOver(run.get(Truck.class), run.get(Truck.class, 1));
    }

    public static Object theAtomicsOtherComparisons(Run run) {
        return taken(run).find(run.get(Truck.class));
    }

    @Shared
    static class Gate {
        synchronized Object isHeld() throws ReflectiveOperationException {
            return Thread.class.getMethod("holdsLock", Object.class).invoke(null, this);
        }

        synchronized Object isHeldByAHandle() throws Throwable {
            MethodHandles.Lookup lookup = MethodHandles.lookup();
            lookup.bind(this, "notify", MethodType.methodType(void.class)).invoke();
            return lookup.findStatic(Thread.class, "holdsLock", MethodType.methodType(boolean.class, Object.class))
                    .invoke(this);
        }

        synchronized String wake() throws ReflectiveOperationException {
            Object.class.getMethod("notifyAll").invoke(this);
            return "done";
        }

        synchronized String rest() throws Throwable {
            MethodHandles.lookup()
                    .findVirtual(Object.class, "wait", MethodType.methodType(void.class, long.class))
                    .invoke(this, 5L);
            return "done";
        }
    }

    public static Object holdsLockByReflection(Run run) throws Throwable {
        return run.get(Gate.class).isHeld();
    }

    public static Object notifyAndHoldsLockByHandles(Run run) throws Throwable {
        return run.get(Gate.class).isHeldByAHandle();
    }

    public static Object notifyAllByReflection(Run run) throws Throwable {
        return run.get(Gate.class).wake();
    }

    public static Object waitByAMethodHandle(Run run) throws Throwable {
        return run.get(Gate.class).rest();
    }
}
