package dev.weft.objects.shared;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Knows the interfaces of the shared classes that this process has used, or has found on a class path. */
public final class SharedInterfaces {
    private static final ClassValue<AtomicBoolean> IMPLEMENTED = new ClassValue<>() {
        @Override
        protected AtomicBoolean computeValue(Class<?> type) {
            return new AtomicBoolean();
        }
    };

    private static final Set<String> DECLARED = ConcurrentHashMap.newKeySet();

    private SharedInterfaces() {}

    /** Told by whoever scans for shared classes, which loads none. */
    public static void declare(String name) {
        DECLARED.add(name);
    }

    /** A mere mark, such as Serializable, says nothing of whom a proxy stands for. */
    private static boolean isMark(Class<?> face) {
        return face.getMethods().length == 0;
    }

    static void noteAllOf(Class<?> type) {
        for (Class<?> face : type.getInterfaces()) {
            IMPLEMENTED.get(face).set(!isMark(face));
            noteAllOf(face);
        }
    }

    public static boolean includes(Class<?> face) {
        return IMPLEMENTED.get(face).get() || (DECLARED.contains(face.getName()) && !isMark(face));
    }
}
