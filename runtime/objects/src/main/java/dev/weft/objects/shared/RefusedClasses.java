package dev.weft.objects.shared;

import dev.weft.RefusedError;
import dev.weft.spi.SharedClasses;
import dev.weft.values.reflect.SupertypesFirst;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;

/** Remembers why shared classes were refused. The JVM gives an initialiser's error only to the first who asks. */
public final class RefusedClasses {
    private static final Map<Class<?>, String> REFUSED = Collections.synchronizedMap(new WeakHashMap<>());

    private RefusedClasses() {}

    /** Returns the error for the class's initialiser to throw. */
    public static RefusedError refuse(Class<?> type, String cause) {
        String message = "The shared class " + type.getName() + " is refused: " + cause;
        REFUSED.put(type, message);
        return new RefusedError(message);
    }

    static void initialise(Class<?> type) {
        try {
            SupertypesFirst.prepare(type);
            Class.forName(type.getName(), true, type.getClassLoader());
        } catch (ClassNotFoundException | NoClassDefFoundError e) {
            repeatRefusal(type);
            throw SharedClasses.rethrow(e);
        }
    }

    /** Throws if the class or a superclass has been refused. */
    public static void repeatRefusal(Class<?> type) {
        for (Class<?> next = type; next != null; next = next.getSuperclass()) {
            String message = REFUSED.get(next);
            if (message != null) {
                throw new RefusedError(message);
            }
        }
    }
}
