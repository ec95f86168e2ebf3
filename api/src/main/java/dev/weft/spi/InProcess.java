package dev.weft.spi;

import dev.weft.Action;
import dev.weft.Atomic;
import dev.weft.Feed;
import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.TestSession;
import dev.weft.Timers;
import dev.weft.spi.TimerOwner.Fired;
import dev.weft.spi.TimerTable.WakeUp;
import java.lang.System.Logger.Level;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The backend for one plain JVM: objects are ordinary objects, and nothing is woven, copied or saved. */
final class InProcess implements Backend, TestSession {
    static final String USE_THE_RUNTIME =
            "Run the program on a cluster, such as that of `weft cluster up`, or start a unit test's JVM with -javaagent:PATH/weft-agent.jar.";

    private static final ScopedValue<Slot> CONSTRUCTING = ScopedValue.newInstance();

    private final Map<Name, Slot> slots = new ConcurrentHashMap<>();
    private final Map<Object, String> keys = Collections.synchronizedMap(new IdentityHashMap<>());
    private final AtomicLong tokens = new AtomicLong();
    private final PlainThreads threads = new PlainThreads(name ->
            slots.keySet().stream().anyMatch(known -> known.type.getName().equals(name)));
    private final TimerClock clock = new TimerClock();
    private final PlainSubmissions submissions = new PlainSubmissions(threads, clock);
    private final PlainTimers wakeUps = new PlainTimers(clock, threads, this::isAlive);
    private final Map<Timers, Slot> timerOwners = new ConcurrentHashMap<>();

    private record Name(Class<?> type, String key) {
        Name {
            Objects.requireNonNull(key, "key");
        }
    }

    /** Its monitor is held while the constructor runs. */
    private final class Slot implements PlainTimers.Target {
        final Name name;
        volatile @Nullable Object object;
        volatile boolean exists;

        /** Wake-ups that came while the object was deleted. Its new constructor has run, and may have asked for them. */
        private final List<WakeUp> dormant = new ArrayList<>();

        Slot(Name name) {
            this.name = name;
        }

        synchronized void use() {
            exists = true;
            dormant.forEach(wakeUp -> wakeUps.keep(this, wakeUp));
            dormant.clear();
        }

        /** Null if it does not exist. Waits for the constructor. */
        private synchronized @Nullable Object objectFor(WakeUp wakeUp) {
            if (!exists) {
                dormant.add(wakeUp);
            }
            return exists ? object : null;
        }

        @Override
        public void fire(WakeUp wakeUp) {
            for (Object target; (target = objectFor(wakeUp)) != null; ) {
                if (fireFirst(target, wakeUp)) {
                    return;
                }
            }
        }

        /** Returns whether the wake-up is used up. */
        private boolean fireFirst(Object target, WakeUp wakeUp) {
            synchronized (target) {
                Timers timers = timers();
                if (timers == null || !exists) {
                    return timers == null;
                }
                Fired fired = owner(this, timers).fire(target, List.of(wakeUp), false);
                Thread.interrupted(); // one timer's interrupt is not the next one's
                if (fired.thrown() != null) {
                    String what = "The timer " + fired.timer() + " of " + name.type.getName() + "[" + name.key + "]";
                    System.getLogger("dev.weft.Timers").log(Level.WARNING, what + " failed", fired.thrown());
                }
                return fired.usedUp();
            }
        }

        @Nullable
        Timers timers() {
            Object made = object;
            return made == null ? null : Callbacks.of(name.type).timersOf(made);
        }
    }

    private InProcess() {}

    static TestSession start() {
        InProcess backend = new InProcess();
        Backends.install(backend);
        return backend;
    }

    @Override
    public void close() {
        wakeUps.close();
        Backends.remove(this);
    }

    @Override
    public void failBefore(Class<?> type, String method) {
        throw new IllegalStateException("Failing a thread needs Weft's agent, without which no write can be undone."
                + " Start this JVM with -javaagent:PATH/weft-agent.jar.");
    }

    @Override
    public void failAfter(Class<?> type, String method) {
        failBefore(type, method);
    }

    @Override
    public void advanceTimers(Duration time) throws InterruptedException {
        clock.advance(time, wakeUps);
    }

    @Override
    public <T> T get(Class<T> type, String key) {
        Slot slot = slots.computeIfAbsent(new Name(type, key), Slot::new);
        if (!slot.exists) {
            if (Thread.holdsLock(slot)) {
                throw new RefusedError("The constructor of " + type.getName() + "[" + key + "] led to Weft.get of that"
                        + " same object, which one plain JVM cannot give yet. Pass `this`, or get it in a method.");
            }
            synchronized (slot) {
                if (slot.object == null) {
                    Object made = construct(slot);
                    keys.put(made, key);
                    load(slot, made);
                }
                slot.use();
            }
        }
        return type.cast(Objects.requireNonNull(slot.object));
    }

    private void load(Slot slot, Object made) {
        ScopedValue.where(CONSTRUCTING, slot)
                .run(() -> Callbacks.of(slot.name.type).onLoad(made));
        slot.object = made;
        Timers timers = Callbacks.of(slot.name.type).anyTimersOf(made);
        if (timers != null) {
            timerOwners.put(timers, slot);
        }
    }

    @Override
    public TimerOwner ownerOf(Timers timers) {
        Slot slot = timerOwners.get(timers);
        if (slot == null) {
            return owner(CONSTRUCTING.orElseThrow(TimerOwner::notOwned), timers);
        }
        Object object = Objects.requireNonNull(slot.object);
        if (!Thread.holdsLock(object)) {
            throw TimerOwner.notHeld(object);
        }
        if (!slot.exists && timers.equals(slot.timers())) {
            slot.use();
        }
        return owner(slot, timers);
    }

    private TimerOwner owner(Slot slot, Timers timers) {
        Callbacks.of(slot.name.type).refuseTransientTimers();
        return new TimerOwner(slot.name.type, timers) {
            @Override
            protected long nowMillis() {
                return clock.nowMillis();
            }

            @Override
            protected void keep(WakeUp wakeUp) {
                wakeUps.keep(slot, wakeUp);
            }

            @Override
            protected void change(Runnable store) {
                store.run();
            }
        };
    }

    private static Object construct(Slot slot) {
        Class<?> type = slot.name.type;
        refuseAtomicMethods(type);
        try {
            return ScopedValue.where(CONSTRUCTING, slot).call(SharedClasses.constructor(type)::newInstance);
        } catch (InvocationTargetException e) {
            throw SharedClasses.rethrow(Objects.requireNonNull(e.getCause()));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot make a " + type.getName(), e);
        }
    }

    @Override
    public String keyOf(Object shared) {
        String key = keys.get(shared);
        if (key == null) {
            throw SharedClasses.notShared(shared);
        }
        return key;
    }

    @Override
    public boolean exists(Class<?> type, String key) {
        Slot slot = slots.get(new Name(type, key));
        return slot != null && slot.exists;
    }

    /** References to the object stay good, so it takes the fields of a new one. */
    @Override
    public boolean delete(Class<?> type, String key) {
        Slot slot = slots.get(new Name(type, key));
        Object object = slot == null ? null : slot.object;
        if (slot == null || object == null) {
            return false;
        }
        synchronized (object) {
            boolean existed = slot.exists;
            copyFields(construct(slot), object);
            load(slot, object);
            slot.exists = false;
            return existed;
        }
    }

    private static void copyFields(Object from, Object to) {
        for (Class<?> type = from.getClass(); type != null; type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    try {
                        field.setAccessible(true);
                        Object value = field.get(from);
                        field.set(to, value == from ? to : value);
                    } catch (IllegalAccessException e) {
                        throw new IllegalStateException("cannot reset " + field, e);
                    }
                }
            }
        }
    }

    @Override
    public List<String> keys(Class<?> type) {
        return slots.entrySet().stream()
                .filter(entry -> entry.getKey().type() == type && entry.getValue().exists)
                .map(entry -> entry.getKey().key())
                .sorted()
                .toList();
    }

    /** Nothing is copied here, so the code sees the objects themselves, as a call without the monitor does. */
    @Override
    public <T, R extends @Nullable Object> Stream<R> scan(
            Class<T> type, Predicate<? super T> filter, Function<? super T, R> view) {
        var _ = SharedClasses.constructor(type);
        return slots.values().stream()
                .filter(slot -> slot.name.type() == type && slot.exists)
                .flatMap(slot -> Stream.ofNullable(slot.object))
                .map(type::cast)
                .filter(filter)
                .map(view);
    }

    @Override
    public <T, R extends @Nullable Object> Feed<R> changes(
            Class<T> type, Function<? super T, R> view, @Nullable String cursor) {
        throw new RefusedError(
                "Weft.changes follows saved states, and nothing is saved without Weft's agent. Start this JVM"
                        + " with -javaagent:PATH/weft-agent.jar, or run the program on a cluster.");
    }

    @Override
    public <V> LogicalThread<V> start(@Nullable String name, Callable<V> task) {
        return threads.start(name, task);
    }

    @Override
    public <V extends @Nullable Object, X extends Exception> V atomically(@Nullable String id, Action<V, X> body) {
        throw cannotUndo("Weft.atomically");
    }

    @Override
    public <V> LogicalThread<V> submit(String id, Callable<V> task) {
        return submissions.submit(id, task);
    }

    @Override
    public Optional<LogicalThread<?>> submitted(String id) {
        return submissions.find(id);
    }

    @Override
    public <V extends @Nullable Object, X extends Exception> V step(String name, Action<V, X> body) throws X {
        return submissions.step(
                name,
                body,
                () -> slots.values().stream()
                        .map(slot -> slot.object)
                        .anyMatch(object -> object != null && Thread.holdsLock(object)));
    }

    /** A call on a plain object cannot be refused, so the object is. */
    private static void refuseAtomicMethods(Class<?> type) {
        Callbacks.of(type).methodsWith(Atomic.class).findFirst().ifPresent(method -> {
            throw cannotUndo("The @Atomic method " + type.getName() + "." + method.getName());
        });
    }

    private static RefusedError cannotUndo(String what) {
        return new RefusedError(
                what + " needs writes to be undone, and those of plain objects cannot be. " + USE_THE_RUNTIME);
    }

    @Override
    public <V> LogicalThread<V> fork(Callable<V> task) {
        return threads.fork(task);
    }

    @Override
    public Signals signals() {
        return threads.signals();
    }

    @Override
    public boolean tryLock(Object shared, Duration limit, Runnable body) {
        throw new RefusedError("Weft.tryLock needs a wait for a monitor to end, and that for a plain object's cannot. "
                + USE_THE_RUNTIME);
    }

    @Override
    public LogicalThread<?> currentThread() {
        return threads.current();
    }

    @Override
    public String describeCurrentThread() {
        return threads.describeCurrent();
    }

    @Override
    public LogicalThread<?> thread(String id) {
        return submissions.find(id).orElseGet(() -> threads.find(id));
    }

    private boolean isAlive(String id) {
        return submissions.find(id).map(LogicalThread::isAlive).orElseGet(() -> threads.isAlive(id));
    }

    @Override
    public <V> LogicalThread<V> startStandIn(String name, Callable<V> task) {
        return threads.startStandIn(name, task);
    }

    @Override
    public long fencingToken(Object shared) {
        String key = keyOf(shared);
        if (!Thread.holdsLock(shared)) {
            throw new IllegalMonitorStateException(
                    "a fencing token needs the monitor of " + shared.getClass().getName() + "[" + key + "]");
        }
        return tokens.incrementAndGet();
    }

    @Override
    public String nodeName() {
        return "single";
    }
}
