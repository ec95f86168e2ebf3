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
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The shared classes that a node has run with, listed in its data folder. It tells a renamed class from a new one: while
 * a class that is gone still has objects, no object of a class that has come since is made, for it would start afresh
 * where its caller expects the saved one.
 */
public final class KnownClasses {
    public static final KnownClasses NONE = new KnownClasses(null, Set.of(), List.of());

    private static final String FILE = "classes";

    private final @Nullable Path file;

    /** The stored names of the classes that need no check. Replaced, never changed. */
    private volatile Set<String> accepted;

    /** The listed classes that the application lacks, until they are found to have no objects. */
    private volatile List<String> gone;

    private KnownClasses(@Nullable Path file, Set<String> accepted, List<String> gone) {
        this.file = file;
        this.accepted = accepted;
        this.gone = gone;
    }

    /** For a node, whose application has shared classes with these stored names. */
    public static KnownClasses open(Path folder, ClassLoader loader, List<String> storedNames) {
        Path file = folder.resolve(FILE);
        Set<String> listed = new TreeSet<>();
        try {
            if (Files.exists(file)) {
                listed.addAll(new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                        .lines()
                        .toList());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file + ": " + e.getMessage(), e);
        }
        List<String> gone =
                listed.stream().filter(name -> !isStoredName(name, loader)).toList();
        KnownClasses known = new KnownClasses(file, listed, gone);
        if (gone.isEmpty()) {
            known.accept(storedNames);
        }
        return known;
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
        if (file == null || accepted.contains(type.storedName) || type.storedName.equals(Claim.CLASS)) {
            return;
        }
        for (String name : gone) {
            int objects = threads.refs(name).size();
            if (objects > 0) {
                throw new RefusedError("The shared class " + type.type.getName() + " is new, and " + name + " is gone"
                        + " although it has saved objects (" + objects + "). That looks like a rename, which would hide"
                        + " them. If it is one, put @RenamedFrom(\"" + name + "\") on the new class. If not, keep an"
                        + " empty @Shared class of the old name until its objects are deleted.");
            }
        }
        accept(List.of(type.storedName));
    }

    private synchronized void accept(List<String> names) {
        Set<String> all = new TreeSet<>(accepted);
        all.addAll(names);
        gone.forEach(all::remove);
        if (file != null && !all.equals(accepted)) {
            try {
                PrivateFiles.replace(file, String.join("\n", all));
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write " + file + ": " + e.getMessage(), e);
            }
        }
        gone = List.of();
        accepted = all;
    }
}
