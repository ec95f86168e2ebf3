package dev.weft.values;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.BaseStream;

/** The reasons for which a value is refused, each with its fix. */
final class Refusals {
    private static final String TRANSIENT = "Keep it in a transient field, or pass what is needed to make it again";

    private Refusals() {}

    static Unfit of(Class<?> type) {
        return new Unfit(type.getName() + " " + reason(type));
    }

    static Unfit ofSubclass(Class<?> type, Class<?> jdk) {
        return new Unfit(type.getName() + " extends " + jdk.getName() + ", which " + reason(jdk));
    }

    private static String reason(Class<?> type) {
        if (type.isHidden() && Internals.isJdk(type)) {
            return "is a lambda of the JDK's that Weft cannot copy. Write a lambda of your own that does the same";
        }
        if (Proxy.class.isAssignableFrom(type)) {
            return "is a dynamic proxy, which belongs to one process. Pass the object behind it, or keep it in a transient field";
        }
        if (type.isHidden()) {
            return "is a lambda that was made outside the application's woven classes. Write it in the application,"
                    + " or cast it to an interface that is Serializable";
        }
        if (isAny(type, Iterator.class, java.util.Enumeration.class, java.util.Spliterator.class, BaseStream.class)) {
            return "is a live view of its source, and a copy would not follow it. Collect the elements into a list,"
                    + " or use List.copyOf(source).iterator()";
        }
        if (Map.Entry.class.isAssignableFrom(type)) {
            return "is a live view of a map's entry, and a copy would not follow it. Use Map.Entry.copyOf(entry)";
        }
        if (isAny(type, Collection.class, Map.class)
                && (type.isMemberClass() || !Modifier.isPublic(type.getModifiers()) || type.isAnonymousClass())) {
            return liveView();
        }
        if (Thread.class.isAssignableFrom(type)) {
            return "belongs to one process, and each call may run on another. Remember an owner by Weft.currentThread(),"
                    + " and a worker by the LogicalThread from Weft.start, or in a transient field";
        }
        if (isAny(type, Executor.class, Future.class)) {
            return "belongs to one process. Use the LogicalThread from Weft.start, or a transient field";
        }
        if (isAny(type, AutoCloseable.class, ThreadLocal.class, ClassLoader.class, java.lang.ref.Reference.class)) {
            return "belongs to one process. " + TRANSIENT;
        }
        return "is not among the JDK classes that Weft copies (docs/state.md lists them). " + TRANSIENT;
    }

    private static String liveView() {
        return "is a live view of another collection, and a copy would not follow it. Copy it first, as with"
                + " new ArrayList<>(view), Set.copyOf(view) or new TreeMap<>(view)";
    }

    static Unfit ofView(Object view) {
        return new Unfit("this " + view.getClass().getName() + " " + liveView());
    }

    static boolean isAny(Class<?> type, Class<?>... supertypes) {
        return Arrays.stream(supertypes).anyMatch(supertype -> supertype.isAssignableFrom(type));
    }

    /** Whether values of this class are there only for threads to meet at. */
    static boolean isMeetingPlace(Class<?> type) {
        return type == Object.class
                || (Internals.isJdk(type)
                        && (type.getPackageName().equals("java.util.concurrent.locks")
                                || isAny(type, Semaphore.class, CountDownLatch.class, CyclicBarrier.class)));
    }

    static Unfit ofMeetingPlace(Class<?> type) {
        return new Unfit("a copy of a " + type.getName() + " would be another one, which excludes and signals nobody."
                + " Lock or wait on a shared object instead, or use this one only in its own object's methods");
    }

    static Unfit keysCollapsed() {
        return new Unfit("keys that were different in it are equal now, or cannot be found. Make equals, hashCode and"
                + " the comparator depend only on saved fields that do not change while the key is in a collection");
    }

    static Unfit transientKeys(Throwable cause) {
        return new Unfit(
                "its keys could not be found again after loading, since their equals, hashCode or order depends on a"
                        + " transient field. Remove `transient`, or compare only saved fields",
                cause);
    }

    static Unfit thrownWhileSettling(RuntimeException thrown) {
        return thrown instanceof Unfit unfit
                ? unfit
                : new Unfit(
                        "a key's hashCode, equals or comparison threw " + thrown + ". Make them depend only on saved"
                                + " fields, not on transient ones",
                        thrown);
    }

    static String name(Field field) {
        return field.getDeclaringClass().getName() + "." + field.getName();
    }
}
