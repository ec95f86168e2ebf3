package dev.weft.values.naming;

import dev.weft.RefusedError;
import dev.weft.RenamedFrom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names that {@link RenamedFrom} gives to classes, and with them to the classes that are declared inside those. */
public final class FormerNames {
    /** Each class's renames are in the order of its annotation. */
    private static final Map<ClassLoader, List<Rename>> BY_LOADER = new WeakHashMap<>();

    private record Rename(String former, String current) {}

    private FormerNames() {}

    /** Told by whoever scans the loader's classes, since a former name cannot be looked up in any other way. */
    public static synchronized void declare(ClassLoader loader, String current, List<String> former) {
        List<Rename> renames = BY_LOADER.computeIfAbsent(loader, _ -> new ArrayList<>());
        former.stream()
                .map(name -> new Rename(name, current))
                .filter(rename -> !renames.contains(rename))
                .forEach(renames::add);
    }

    /** The name under which a shared class's objects are stored. Its own annotation counts even if no scan has seen it. */
    public static String first(Class<?> type) {
        RenamedFrom renamed = type.getAnnotation(RenamedFrom.class);
        if (renamed != null && type.getClassLoader() != null) {
            declare(type.getClassLoader(), type.getName(), List.of(renamed.value()));
        }
        String clash = maybeClash(type.getClassLoader());
        if (clash != null) {
            throw new RefusedError(clash);
        }
        return first(type.getClassLoader(), type.getName());
    }

    /** Why what was saved under some name could belong to either of two classes, if so. */
    public static @Nullable String maybeClash(@Nullable ClassLoader loader) {
        Map<String, String> heirs = new HashMap<>();
        for (Rename rename : renames(loader)) {
            String other = heirs.put(rename.former, rename.current);
            if (other != null && !other.equals(rename.current)) {
                return "Both " + other + " and " + rename.current + " are @RenamedFrom " + rename.former
                        + ", so they would be given each other's saved objects. Keep that name on one of them.";
            }
            if (!rename.former.equals(rename.current)
                    && Objects.requireNonNull(loader).getResource(rename.former.replace('.', '/') + ".class") != null) {
                return rename.current + " is @RenamedFrom " + rename.former
                        + ", and there is also a class of that name,"
                        + " so they would be given each other's saved objects. Give that class a name that was never used,"
                        + " or delete it if it is left from an older build.";
            }
        }
        return null;
    }

    private static synchronized List<Rename> renames(@Nullable ClassLoader loader) {
        List<Rename> all = new ArrayList<>();
        for (ClassLoader level = loader; level != null; level = level.getParent()) {
            all.addAll(BY_LOADER.getOrDefault(level, List.of()));
        }
        return all;
    }

    /** The first name of the class that has this name today. */
    public static String first(@Nullable ClassLoader loader, String current) {
        return translate(loader, current, false);
    }

    /** Today's name of the class, or array class, that was saved under this name. */
    public static String current(ClassLoader loader, String saved) {
        if (saved.startsWith("[") && saved.endsWith(";")) {
            int element = saved.indexOf('L') + 1;
            return saved.substring(0, element) + current(loader, saved.substring(element, saved.length() - 1)) + ";";
        }
        return translate(loader, saved, true);
    }

    /** Each name that a type may have had, with its type arguments, given today's. */
    public static synchronized Set<String> ofType(@Nullable ClassLoader loader, String typeName) {
        Set<String> names = new HashSet<>(Set.of(typeName));
        for (ClassLoader level = loader; level != null; level = level.getParent()) {
            // Inner classes first, since a rename of the outer one would hide theirs.
            for (Rename rename : BY_LOADER.getOrDefault(level, List.of()).stream()
                    .sorted(Comparator.comparingInt(one -> -one.current.length()))
                    .toList()) {
                Pattern current = Pattern.compile("(?<![^<\\s])" + Pattern.quote(rename.current) + "(?![^<>,$\\[\\s])");
                for (String name : List.copyOf(names)) {
                    names.add(current.matcher(name).replaceAll(Matcher.quoteReplacement(rename.former)));
                }
            }
        }
        return names;
    }

    /** The rename of the innermost class wins. */
    private static synchronized String translate(@Nullable ClassLoader loader, String name, boolean forward) {
        String result = name;
        int matched = 0;
        for (ClassLoader level = loader; level != null; level = level.getParent()) {
            for (Rename rename : BY_LOADER.getOrDefault(level, List.of())) {
                String from = forward ? rename.former : rename.current;
                if (from.length() > matched && (name.equals(from) || name.startsWith(from + "$"))) {
                    matched = from.length();
                    result = (forward ? rename.current : rename.former) + name.substring(matched);
                }
            }
        }
        return result;
    }
}
