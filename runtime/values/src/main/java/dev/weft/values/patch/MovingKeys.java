package dev.weft.values.patch;

import dev.weft.values.bytecode.HashUse;
import dev.weft.values.codec.TypeCodec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A save is refused if two keys of a hash collection have become equal, and only a whole save looks for that. So one is asked for when a
 * key's own fields have changed its hash while it stayed in its collection.
 */
final class MovingKeys {
    private final Shadows shadows;

    /** The hash of each key that has been touched, from before that. */
    private Map<Shadow, Integer> hashes = new HashMap<>();

    /** The keys that the latest patch takes out. They stay keys unless that is adopted. */
    private Set<Shadow> takenOut = new HashSet<>();

    private boolean hasMoved;

    MovingKeys(Shadows shadows) {
        this.shadows = shadows;
    }

    void attached(Shadow holder, int at, @Nullable Object[] parts) {
        Class<?> harmless = String.class;
        for (int i = 0; i < parts.length; i++) {
            Object key = parts[i];
            if (key != null && key.getClass() != harmless && holder.isHashKey(at + i)) {
                Shadow shadow = shadows.maybeOfPart(key);
                if (shadow == null
                        || shadow.codec.is(TypeCodec.IMMUTABLE)
                        || HashUse.of(key.getClass()).byIdentity()) {
                    harmless = key.getClass();
                } else {
                    shadow.isKey = true;
                }
            }
        }
    }

    void beginPatch() {
        takenOut = takenOut.isEmpty() ? takenOut : new HashSet<>();
    }

    void removed(Shadow holder, int at, @Nullable Object part) {
        Shadow shadow = holder.isHashKey(at) ? shadows.maybeOfPart(part) : null;
        if (shadow != null) {
            takenOut.add(shadow);
        }
    }

    void changing(Shadow shadow) {
        if (shadow.isKey) {
            var _ = Keys.ask(shadows.codecs, () -> hashes.put(shadow, shadow.value.hashCode()) == null);
        }
    }

    void requireInPlace() {
        hashes.forEach((key, hash) ->
                hasMoved |= !takenOut.contains(key) && !Keys.ask(shadows.codecs, () -> key.value.hashCode() == hash));
        if (hasMoved) {
            throw new PatchWriter.NeedsWholeSave();
        }
    }

    /** Whether the hold that is being saved has changed a key's hash. */
    boolean hasMoved() {
        return hasMoved;
    }

    void adopt() {
        takenOut.forEach(key -> key.isKey = false);
        hashes = hashes.isEmpty() ? hashes : new HashMap<>();
    }
}
