package dev.weft.values.naming;

import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.Classes;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.stream.BaseStream;

/** The errors for classes whose objects cannot be copied. Each says why, and what to use instead. */
public final class UnsupportedTypes {
    private static final String TRANSIENT = "Keep it in a transient field, or pass what is needed to make it again";

    private UnsupportedTypes() {}

    public static ValueException of(Class<?> type) {
        return new ValueException(type.getName() + " " + reason(type));
    }

    public static ValueException ofSubclass(Class<?> type, Class<?> jdk) {
        return new ValueException(type.getName() + " extends " + jdk.getName() + ", which " + reason(jdk));
    }

    private static String reason(Class<?> type) {
        if (type.isHidden() && Classes.isJdk(type)) {
            return "is a lambda of the JDK's that Weft cannot copy. Write a lambda of your own that does the same";
        }
        if (Proxy.class.isAssignableFrom(type)) {
            return "is a dynamic proxy, which belongs to one process. Pass the object behind it, or keep it in a transient field";
        }
        if (type.isHidden()) {
            return "is a lambda that was made outside the application's woven classes. Write it in the application,"
                    + " or cast it to an interface that is Serializable";
        }
        if (Classes.isAny(
                type, Iterator.class, java.util.Enumeration.class, java.util.Spliterator.class, BaseStream.class)) {
            return "is a live view of its source, and a copy would not follow it. Collect the elements into a list,"
                    + " or use List.copyOf(source).iterator()";
        }
        if (Map.Entry.class.isAssignableFrom(type)) {
            return "is a live view of a map's entry, and a copy would not follow it. Use Map.Entry.copyOf(entry)";
        }
        if (Classes.isAny(type, Collection.class, Map.class)
                && (type.isMemberClass() || !Modifier.isPublic(type.getModifiers()) || type.isAnonymousClass())) {
            return liveView();
        }
        if (Thread.class.isAssignableFrom(type)) {
            return "belongs to one process, and each call may run on another. Remember an owner by Weft.currentThread(),"
                    + " and a worker by the LogicalThread from Weft.start, or in a transient field";
        }
        if (Classes.isAny(type, Executor.class, Future.class)) {
            return "belongs to one process. Use the LogicalThread from Weft.start, or a transient field";
        }
        if (Classes.isAny(
                type, AutoCloseable.class, ThreadLocal.class, ClassLoader.class, java.lang.ref.Reference.class)) {
            return "belongs to one process. " + TRANSIENT;
        }
        return "is not among the JDK classes that Weft copies (docs/state.md lists them). " + TRANSIENT;
    }

    private static String liveView() {
        return "is a live view of another collection, and a copy would not follow it. Copy it first, as with"
                + " new ArrayList<>(view), Set.copyOf(view) or new TreeMap<>(view)";
    }

    public static ValueException ofView(Object view) {
        return new ValueException("this " + view.getClass().getName() + " " + liveView());
    }
}
