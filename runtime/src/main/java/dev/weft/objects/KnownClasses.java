package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.claims.Claim;
import dev.weft.config.PrivateFiles;
import dev.weft.objects.shared.SharedType;
import dev.weft.thread.api.Threads;
import dev.weft.values.naming.FormerNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The shared classes that a node has run with, listed in its data folder. It tells a renamed class from a new one: while
 * a class that is gone still has objects, no object of a class that has come since is made, for it would start afresh
 * where its caller expects the saved one.
 *
 * <p>Invariant: the list has every class that the node has run with, but for those found to be gone and empty.
 */
public final class KnownClasses {
    public static final KnownClasses NONE = new KnownClasses(null, Map.of(), Map.of());

    private static final String FILE = "classes";

    /** Comes before the name of a class that is gone, or that has come while another was gone. */
    private static final String IN_DOUBT = "?";

    private final @Nullable Path file;

    /** Each stored name, and whether its class needs no check. Replaced, never changed. */
    private volatile Map<String, Boolean> listed;

    /** The listed names that no class is stored under, each with the class name that it stands for today. The same. */
    private volatile Map<String, String> gone;

    private KnownClasses(@Nullable Path file, Map<String, Boolean> listed, Map<String, String> gone) {
        this.file = file;
        this.listed = listed;
        this.gone = gone;
    }

    /** For a node, whose application has shared classes with these stored names. */
    public static KnownClasses open(Path folder, ClassLoader loader, List<String> storedNames) {
        Path file = folder.resolve(FILE);
        Map<String, Boolean> before = read(file);
        Map<String, String> gone = new TreeMap<>();
        SortedMap<String, Boolean> now = new TreeMap<>(before);
        for (String name : before.keySet()) {
            if (!isStoredName(name, loader)) {
                gone.put(name, FormerNames.current(loader, name));
                now.put(name, false);
            }
        }
        storedNames.forEach(name -> now.merge(name, gone.isEmpty(), Boolean::logicalOr));
        KnownClasses known = new KnownClasses(file, before, gone);
        known.list(now);
        return known;
    }

    private static Map<String, Boolean> read(Path file) {
        Map<String, Boolean> listed = new TreeMap<>();
        try {
            String text = Files.exists(file) ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8) : "";
            for (String line : text.lines().toList()) {
                boolean inDoubt = line.startsWith(IN_DOUBT);
                listed.put(inDoubt ? line.substring(IN_DOUBT.length()) : line, !inDoubt);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file + ": " + e.getMessage(), e);
        }
        return listed;
    }

    static boolean isStoredName(String name, ClassLoader loader) {
        try {
            Class<?> type = Class.forName(FormerNames.current(loader, name), false, loader);
            return type.isAnnotationPresent(Shared.class)
                    && FormerNames.first(type).equals(name);
        } catch (ClassNotFoundException | LinkageError e) {
            return false;
        }
    }

    /** Called before an object is constructed. Asks every shard, but only after a class has gone and another come. */
    void requireNoOrphans(SharedType type, Threads threads) {
        requireNoOrphans(type.type, type.storedName, name -> threads.refs(name).size());
    }

    void requireNoOrphans(Class<?> type, String storedName, ToIntFunction<String> objectsOf) {
        requireOneName(type, objectsOf);
        if (file == null || listed.getOrDefault(storedName, false) || storedName.equals(Claim.CLASS)) {
            return;
        }
        for (String name : gone.keySet()) {
            int objects = objectsOf.applyAsInt(name);
            if (objects > 0) {
                throw new RefusedError("The shared class " + type.getName() + " is new, and " + name + " is gone"
                        + " although it has saved objects (" + objects + "). That looks like a rename, which would hide"
                        + " them. If it is one, put @RenamedFrom(\"" + name + "\") on the new class. If not, keep an"
                        + " empty @Shared class of the old name until its objects are deleted.");
            }
            forget(name);
        }
        accept(storedName);
    }

    /** Called before an object is loaded too. A class that is given another's name must not lose sight of its own objects. */
    void requireOneName(Class<?> type, ToIntFunction<String> objectsOf) {
        for (var entry : gone.entrySet()) {
            if (entry.getValue().equals(type.getName())) {
                int objects = objectsOf.applyAsInt(entry.getKey());
                if (objects > 0) {
                    throw new RefusedError("The shared class " + type.getName() + " has saved objects (" + objects
                            + ") under the name " + entry.getKey()
                            + ", and its @RenamedFrom would hide them behind those"
                            + " of " + FormerNames.first(type)
                            + ". Two shared classes cannot be merged by a rename. Keep both, and"
                            + " move the data in your code.");
                }
                forget(entry.getKey());
            }
        }
    }

    private synchronized void forget(String empty) {
        SortedMap<String, Boolean> now = new TreeMap<>(listed);
        now.remove(empty);
        list(now);
        Map<String, String> left = new TreeMap<>(gone);
        left.remove(empty);
        gone = left;
    }

    private synchronized void accept(String name) {
        SortedMap<String, Boolean> now = new TreeMap<>(listed);
        now.put(name, true);
        list(now);
    }

    private void list(SortedMap<String, Boolean> now) {
        if (file != null && !now.equals(listed)) {
            try {
                PrivateFiles.replace(
                        file,
                        now.entrySet().stream()
                                .map(entry -> (entry.getValue() ? "" : IN_DOUBT) + entry.getKey())
                                .collect(Collectors.joining("\n")));
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write " + file + ": " + e.getMessage(), e);
            }
        }
        listed = now;
    }
}
