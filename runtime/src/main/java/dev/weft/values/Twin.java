package dev.weft.values;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Makes one object of a JDK class take over the insides of another. */
final class Twin {
    /** Views that a map caches: they would still show the object that they were made for. */
    private static final Set<String> VIEWS = Set.of("keySet", "values", "entrySet", "navigableKeySet", "descendingMap");

    private final Supplier<Object> blanks;
    private final List<Slot> slots = new ArrayList<>();

    Twin(Class<?> type) {
        blanks = Internals.blanks(type);
        for (Field field : Internals.fields(type)) {
            if (!VIEWS.contains(field.getName())) {
                slots.add(new Slot(field));
            }
        }
    }

    Object blank() {
        return blanks.get();
    }

    void copy(Object from, Object to) {
        for (Slot slot : slots) {
            slot.copy(from, to);
        }
    }
}
