package dev.weft.objects.barrier;

import dev.weft.jdk.JdkClass;
import dev.weft.jdk.JdkField;
import dev.weft.objects.shared.Caches;
import dev.weft.objects.shared.Immutables;
import dev.weft.thread.jvm.Fences;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.DatagramPacket;
import java.nio.Buffer;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.Formatter;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@link Parts} knows of one class. */
public final class PartType {
    private static final ClassValue<PartType> TYPES = new ClassValue<>() {
        @Override
        protected PartType computeValue(Class<?> type) {
            return new PartType(type);
        }
    };

    /** Each class's, in the slot of its hash if that was free. It spares most changes the ClassValue. */
    private static final @Nullable PartType[] CACHE = new PartType[1 << 12];

    /** Whether an object of it can be changed in itself, and not only through what it holds. */
    final boolean isChangeable;

    /** Whether it has a transient field that a load would lose. */
    final boolean hasCaches;

    /** Whether it is one of the JDK's collections that throw at any attempt to change them. */
    final boolean isReadOnly;

    /** For a view, an iterator or a wrapper of the JDK's: the objects that a change to it goes to. */
    final List<Function<Object, @Nullable Object>> backings;

    private final boolean isView;
    private final boolean hasJdkFields;

    /** Whether it is an inner class of one of the JDK's collections, and so may change one. */
    private final boolean isInner;

    /** Whether reflection has set a final field of one, so that its objects need claims though they seem fixed. */
    private volatile boolean forced;

    /** Whether those that were in a state by then have got them. */
    private volatile boolean forcedAll;

    /** Whether an object of it has ever been claimed. */
    private boolean claimed;

    /** Whether every thread knows that. */
    private volatile boolean announced;

    private final Class<?> type;

    private PartType(Class<?> type) {
        this.type = type;
        List<Field> fields = fields(type);
        isReadOnly = Immutables.isReadOnlyCollection(type) && !Iterator.class.isAssignableFrom(type);
        isChangeable = type.isArray()
                || Semaphore.class.isAssignableFrom(type)
                || CountDownLatch.class.isAssignableFrom(type)
                || (!isReadOnly && fields.stream().anyMatch(field -> !Modifier.isFinal(field.getModifiers())));
        backings =
                fields.stream().filter(PartType::isBacking).map(Fields::getter).toList();
        hasJdkFields = Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                .anyMatch(each -> Classes.isJdk(each) && !fields(each).isEmpty());
        hasCaches = Caches.anyOf(type);
        isInner = Classes.isJdk(type)
                && !isReadOnly
                && !type.getName().startsWith(AbstractMap.class.getName() + "$Simple")
                && type.getName().contains("$")
                && Classes.isAny(type, Collection.class, Map.class, Iterator.class, Map.Entry.class);
        isView = !isReadOnly && !backings.isEmpty();
    }

    static PartType of(Object value) {
        Class<?> type = value.getClass();
        PartType cached = CACHE[slot(type)];
        return cached != null && cached.type == type ? cached : lookUp(type);
    }

    private static PartType lookUp(Class<?> type) {
        PartType found = TYPES.get(type);
        if (CACHE[slot(type)] == null) {
            CACHE[slot(type)] = found;
        }
        return found;
    }

    /** Whether the value has fields of a class of the JDK's, which that class's methods may change. */
    public static boolean hasJdkFields(Object value) {
        return of(value).hasJdkFields;
    }

    /** Whether the value is known to be neither a part nor a view of one. */
    public static boolean isIgnored(Object value) {
        PartType type = of(value);
        if (IdentityHashes.mayHaveOne(value) && (type.claimed || type.isView)) {
            return false;
        }
        for (int i = 0; type.isView && i < type.backings.size(); i++) {
            Object backing = type.backings.get(i).apply(value);
            if (backing != null && backing != value && !isIgnored(backing)) {
                return false;
            }
        }
        return true;
    }

    /** Whether only reflection can change the value, so that no marks or claims lead to it. */
    public static boolean isFixed(Object value) {
        return !of(value).isChangeable;
    }

    /** The first that passes the test, of the value and of all that a change to it goes to. */
    public static @Nullable Object behind(Object value, Predicate<Object> test) {
        if (test.test(value)) {
            return value;
        }
        for (var getter : of(value).backings) {
            Object backing = getter.apply(value);
            Object found = backing == null || backing == value ? null : behind(backing, test);
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    /** Gives the value, and all that a change to it goes to. */
    static void forEachBehind(Object value, Consumer<Object> action) {
        action.accept(value);
        List<Function<Object, @Nullable Object>> backings = of(value).backings;
        for (int i = 0; i < backings.size(); i++) {
            Object backing = backings.get(i).apply(value);
            if (backing != null && backing != value) {
                forEachBehind(backing, action);
            }
        }
    }

    /** Whether the value may change a collection that it does not lead to, as a map's entry does. */
    static boolean isUnattachedView(Object value) {
        PartType type = of(value);
        return type.isInner && type.backings.isEmpty();
    }

    boolean needsClaims() {
        return isChangeable || forced;
    }

    /** From now on the class counts as one that can be changed. The action gives its objects their claims. */
    void force(Runnable claimAll) {
        if (!forcedAll) {
            forced = true;
            claimed = true;
            WriteBarrier.switchOn();
            Fences.atSafepoints();
            claimAll.run(); // threads that come together each do it
            forcedAll = true;
        }
    }

    boolean mayBeClaimed() {
        return claimed;
    }

    /**
     * Comes before an object of this class is claimed. A thread that changes one meanwhile has either finished the change
     * before the fence, or looks at the flags after it.
     */
    void claiming() {
        if (!announced) {
            if (isChangeable) {
                claimed = true;
            }
            WriteBarrier.switchOn();
            if (isChangeable) {
                Fences.atSafepoints();
            }
            announced = true;
        }
    }

    /**
     * Whether the value is a collection with no data of its own, which only shows the target. Whoever keeps one in a field of
     * the target has changed nothing that a save could lose.
     */
    public static boolean isViewOf(Object target, Object value) {
        Class<?> type = value.getClass();
        List<Field> own = fields(type).stream()
                .filter(field -> field.getDeclaringClass().getClassLoader() != null
                        || !Modifier.isAbstract(field.getDeclaringClass().getModifiers()))
                .toList();
        return !own.isEmpty()
                && own.stream()
                        .allMatch(
                                field -> Modifier.isFinal(field.getModifiers()) && Fields.read(field, value) == target);
    }

    /** Whether {@code get} or {@code next} changes the value. */
    static boolean isChangedByReads(Object value) {
        return value instanceof Iterator
                || (value instanceof LinkedHashMap && Boolean.TRUE.equals(AccessOrder.GETTER.apply(value)));
    }

    private static int slot(Class<?> type) {
        return System.identityHashCode(type) & (CACHE.length - 1);
    }

    private static List<Field> fields(Class<?> type) {
        try {
            return Fields.of(type);
        } catch (NoClassDefFoundError _) {
            return List.of(); // it names a missing class, so it cannot be saved
        }
    }

    /** Collections keep their arrays and nodes to themselves, and a hash set its map. A map only caches its views, and so does a synchronized list. */
    private static boolean isBacking(Field field) {
        Class<?> owner = field.getDeclaringClass();
        if (owner == DatagramPacket.class || owner == Formatter.class) {
            return field.getType() == byte[].class || field.getType() == Appendable.class;
        }
        if (owner.getClassLoader() != null) {
            return false;
        }
        if (!Modifier.isFinal(field.getModifiers())) {
            return owner != HashSet.class
                    && !JdkClass.SYNCHRONIZED_COLLECTION.includes(owner)
                    && (Collection.class.isAssignableFrom(owner) || Iterator.class.isAssignableFrom(owner))
                    && (Collection.class.isAssignableFrom(field.getType())
                            || Map.class.isAssignableFrom(field.getType()));
        }
        if (MemorySegment.class.isAssignableFrom(owner)) {
            return field.getType() == Object.class; // a heap segment's array
        }
        return field.getType().isArray()
                ? Buffer.class.isAssignableFrom(owner)
                        || owner.getName().equals(JdkClass.ARRAY_AS_LIST.className())
                        || owner.getName().matches("java\\.util\\.concurrent\\.atomic\\.Atomic\\w+Array")
                : Stream.of(Collection.class, Map.class, Iterator.class, Map.Entry.class, Buffer.class)
                        .anyMatch(container -> container.isAssignableFrom(field.getType()));
    }

    private static final class AccessOrder {
        static final Function<Object, @Nullable Object> GETTER = Fields.getter(JdkField.LINKED_MAP_ACCESS_ORDER.get());
    }
}
