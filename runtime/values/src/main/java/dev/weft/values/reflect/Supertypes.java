package dev.weft.values.reflect;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What a layout records of a class's superclasses and interfaces. Part of the stored format. */
public final class Supertypes {
    /** The weaver adds interfaces of this package, and no application names them. */
    private static final String WOVEN = "dev.weft.objects.";

    private static final Set<Class<?>> IMPLIED = Set.of(Object.class, Record.class, Enum.class);

    private static final ClassValue<List<Integer>> HASHES = new ClassValue<>() {
        @Override
        protected List<Integer> computeValue(Class<?> type) {
            return type.isArray() ? get(type.componentType()) : Classes.isJdk(type) ? List.of() : find(type);
        }
    };

    private Supertypes() {}

    /** The hashes of their names, in ascending order. No edit changes a class of the JDK's, so that has none. */
    public static List<Integer> of(Class<?> type) {
        return HASHES.get(type);
    }

    private static List<Integer> find(Class<?> type) {
        Set<Class<?>> found = new HashSet<>();
        ArrayDeque<Class<?>> due = new ArrayDeque<>(List.of(type));
        for (Class<?> next; (next = due.poll()) != null; ) {
            if (!IMPLIED.contains(next) && (next == type || !next.getName().startsWith(WOVEN)) && found.add(next)) {
                due.addAll(List.of(next.getInterfaces()));
                if (next.getSuperclass() != null) {
                    due.add(next.getSuperclass());
                }
            }
        }
        found.remove(type);
        if (type.isHidden()) {
            List.of(type.getInterfaces()).forEach(found::remove); // a lambda's origin names its own interface
        }
        return found.stream().map(one -> one.getName().hashCode()).sorted().toList();
    }
}
