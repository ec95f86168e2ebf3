package dev.weft.values.object;

import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** Gives a clone its original's {@linkplain CarriedFields carried values}, as it would have the fields in a version that declares them. */
public final class Clones {
    /** For each class, the tables that have values for its objects. Each runtime in the process has its own. */
    private static final ClassValue<Set<CarriedFields>> TABLES = new ClassValue<>() {
        @Override
        protected Set<CarriedFields> computeValue(Class<?> type) {
            return Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
        }
    };

    private static volatile boolean any;

    private Clones() {}

    static void carrying(Class<?> type, CarriedFields table) {
        TABLES.get(type).add(table);
        any = true;
    }

    /** Follows the JDK's {@code clone}. */
    public static void made(Object original, @Nullable Object clone) {
        if (any && clone != null && clone.getClass() == original.getClass()) {
            TABLES.get(original.getClass()).forEach(table -> table.copy(original, clone));
        }
    }
}
