package dev.weft.values.object;

import dev.weft.values.format.ValueException;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The transient fields that a load could not rebuild, because the code for that threw on the saved values. The object loads, so its
 * saved data is not lost. But woven code cannot read such a field until it has been assigned, since its value would be wrong.
 */
public final class UnsetFields {
    /** For each object, by the fields' names, why they are unset. */
    private static final WeakIdentityMap<Map<String, String>> UNSET = new WeakIdentityMap<>();

    /** Need not be volatile: it is set before any other thread is given the object. */
    private static boolean any;

    private UnsetFields() {}

    static void add(Object owner, Field field, ValueException failure) {
        Map<String, String> fields = UNSET.get(owner);
        if (fields == null) {
            fields = new ConcurrentHashMap<>();
            UNSET.put(owner, fields);
        }
        fields.put(
                field.getName(),
                "The transient field " + Fields.name(field) + " has had no value since its object was loaded, because "
                        + failure.getMessage());
        any = true;
    }

    public static void requireSet(Object owner, String field) {
        Map<String, String> fields = maybeOf(owner);
        String reason = fields == null ? null : fields.get(field);
        if (reason != null) {
            throw new IllegalStateException(reason);
        }
    }

    public static void assigning(Object owner, String field) {
        Map<String, String> fields = maybeOf(owner);
        if (fields != null) {
            fields.remove(field);
        }
    }

    /** A look-up would give the object a hash, and one that is being constructed may yet become a constant. */
    private static @Nullable Map<String, String> maybeOf(Object owner) {
        return any && IdentityHashes.mayHaveOne(owner) ? UNSET.get(owner) : null;
    }
}
