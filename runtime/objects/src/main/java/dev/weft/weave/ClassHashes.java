package dev.weft.weave;

import dev.weft.jdk.JdkLoaders;
import dev.weft.values.identity.IdentityHashes;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;

/** Gives the classes that a {@link Transformer} weaves the hash codes that an {@link AppLoader} would. */
final class ClassHashes {
    /** For each loader, the hashes of the classes that it is about to define, by their names. */
    private final Map<ClassLoader, Map<String, Integer>> due = new WeakHashMap<>();

    /** The hash is worked out here, since that takes a lock, which the loader's listener may not. */
    void expect(ClassLoader loader, String name) {
        dueIn(loader).put(name, IdentityHashes.ofClass(loader, name));
    }

    synchronized Map<String, Integer> dueIn(ClassLoader loader) {
        Map<String, Integer> known = due.get(loader);
        if (known != null) {
            return known;
        }
        Map<String, Integer> hashes = new ConcurrentHashMap<>();
        JdkLoaders.watch(loader, type -> {
            Integer hash = hashes.remove(type.getName());
            if (hash != null) {
                IdentityHashes.give(type, hash);
            }
        });
        due.put(loader, hashes);
        return hashes;
    }
}
