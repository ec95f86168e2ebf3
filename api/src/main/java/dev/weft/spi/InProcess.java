package dev.weft.spi;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The backend for one plain JVM: objects are ordinary objects, and nothing is woven, copied or saved. */
final class InProcess implements Backend {
    private static final ScopedValue<Boolean> CONSTRUCTING = ScopedValue.newInstance();

    private final Map<Name, Slot> slots = new ConcurrentHashMap<>();
    private final Map<Object, String> keys = Collections.synchronizedMap(new IdentityHashMap<>());
    private final AtomicLong tokens = new AtomicLong();
    private final PlainThreads threads = new PlainThreads();

    private record Name(Class<?> type, String key) {
        Name {
            Objects.requireNonNull(key, "key");
        }
    }

    /** Its monitor is held while the constructor runs. */
    private static final class Slot {
        volatile @Nullable Object object;
        volatile boolean exists;
    }

    /** Whether the calling thread is making an object, which woven classes allow to nobody else. */
    static boolean isConstructing() {
        return CONSTRUCTING.isBound();
    }

    @Override
    public <T> T get(Class<T> type, String key) {
        Slot slot = slots.computeIfAbsent(new Name(type, key), _ -> new Slot());
        if (!slot.exists) {
            if (Thread.holdsLock(slot)) {
                throw new RefusedError("The constructor of " + type.getName() + "[" + key + "] led to Weft.get of that"
                        + " same object, which one plain JVM cannot give yet. Pass `this`, or get it in a method.");
            }
            synchronized (slot) {
                if (slot.object == null) {
                    Object made = construct(type);
                    keys.put(made, key);
                    slot.object = made;
                }
                slot.exists = true;
            }
        }
        return type.cast(Objects.requireNonNull(slot.object));
    }

    private static Object construct(Class<?> type) {
        try {
            return ScopedValue.where(CONSTRUCTING, true).call(SharedClasses.constructor(type)::newInstance);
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
            copyFields(construct(type), object);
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

    @Override
    public <V> LogicalThread<V> start(@Nullable String name, Callable<V> task) {
        return threads.start(name, task);
    }

    @Override
    public LogicalThread<?> currentThread() {
        return threads.current();
    }

    @Override
    public LogicalThread<?> thread(String id) {
        return threads.find(id);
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
