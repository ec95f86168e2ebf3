package dev.weft.values.object;

import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.WeakIdentityMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** PROTOTYPE. Sees, and does not guess, whether a constructor changes what a transient field holds. */
public final class Births {
    private static final WeakIdentityMap<Map<String, SavedData>> OPEN = new WeakIdentityMap<>();
    private static final WeakIdentityMap<String> FILLED = new WeakIdentityMap<>();
    private static final Map<String, SavedData> ENDED = Map.of();

    private Births() {}

    public static void begin(Object object) {
        OPEN.put(object, new HashMap<>());
    }

    public static void reading(Object object, String field) {
        Map<String, SavedData> seen = OPEN.get(object);
        if (seen != null && seen != ENDED && !seen.containsKey(field)) {
            FieldSlot slot = FieldSlot.of(object.getClass(), field);
            if (slot.isReference() && slot.get(object) != null) {
                List<Object> parts = new ArrayList<>();
                Reachable.walk(
                        slot.get(object),
                        part -> part != object
                                && !(part instanceof Thread || part instanceof Class)
                                && parts.add(part));
                seen.put(field, new SavedData(parts));
            }
        }
    }

    public static void end(Object object) {
        Map<String, SavedData> seen = OPEN.get(object);
        OPEN.put(object, ENDED);
        (seen == null ? ENDED : seen).forEach((field, before) -> {
            if (before.differs()) {
                FILLED.put(object, field);
            }
        });
    }

    static void requireRepeatable(Object object) {
        String field = FILLED.isEmpty() ? null : FILLED.get(object);
        if (field != null
                && TransientFields.holdsSomething(
                        FieldSlot.of(object.getClass(), field).get(object), true)) {
            throw new ValueException(
                    "a constructor configures, fills or starts the transient field "
                            + object.getClass().getName() + "." + field
                            + ", and no load repeats that. Do it in the field's initialiser or at its first use, or remove `transient`");
        }
    }
}
