package dev.weft.objects.shared;

import java.util.concurrent.atomic.AtomicBoolean;

/** Knows the interfaces of the shared classes that this process has used. */
public final class SharedInterfaces {
    private static final ClassValue<AtomicBoolean> IMPLEMENTED = new ClassValue<>() {
        @Override
        protected AtomicBoolean computeValue(Class<?> type) {
            return new AtomicBoolean();
        }
    };

    private SharedInterfaces() {}

    static void noteAllOf(Class<?> type) {
        for (Class<?> face : type.getInterfaces()) {
            // A mere mark, such as Serializable, says nothing of whom a proxy stands for.
            IMPLEMENTED.get(face).set(face.getMethods().length > 0);
            noteAllOf(face);
        }
    }

    public static boolean includes(Class<?> face) {
        return IMPLEMENTED.get(face).get();
    }
}
