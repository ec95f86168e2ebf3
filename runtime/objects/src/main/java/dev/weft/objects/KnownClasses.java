package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.claims.Claim;
import dev.weft.config.SealedText;
import dev.weft.objects.shared.SharedType;
import dev.weft.thread.api.Threads;
import dev.weft.values.naming.FormerNames;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shared classes that a node has run with, listed in its data folder. It tells a renamed class from a new one: while
 * a class that is gone still has objects, no object of a class that has come since is made, for it would start afresh
 * where its caller expects the saved one.
 *
 * <p>Invariant: the list has every class that the node has run with, but for those found to be gone and empty. A node that
 * has missed a release, or began on an empty folder or a damaged list, learns the rest from the other nodes' lists.
 */
public final class KnownClasses {
    public static final KnownClasses NONE =
            new KnownClasses(null, ClassLoader.getPlatformClassLoader(), false, Map.of());

    private static final Logger log = LoggerFactory.getLogger(KnownClasses.class);

    private static final String FILE = "classes";

    /** Versions 1 and 2 had only names, so damage shows there only where it makes one impossible. */
    private static final SealedText FORMAT = new SealedText(3, text -> !text.contains("# f") && !text.contains(", c"));

    /** What the JVM allows, but for control characters and bytes that were no UTF-8. */
    private static final Pattern POSSIBLE_NAME = Pattern.compile("[^;\\[/\\p{Cntrl}\\x{FFFD}]+");

    /** Comes before the name of a class that is gone, or that has come while another was gone. */
    private static final String IN_DOUBT = "?";

    private final @Nullable Path file;
    private final ClassLoader loader;

    /** Whether the list that it began with may have lacked any name. */
    private final boolean beganEmpty;

    /** What another node has listed, and which of those classes it does not have. */
    private record Told(Map<String, Boolean> listed, Set<String> gone) {}

    /** Each stays here until it has been taken into account. */
    private final Queue<Told> told = new ConcurrentLinkedQueue<>();

    /** Each stored name, and whether its class needs no check. Replaced, never changed. */
    private volatile Map<String, Boolean> listed = Map.of();

    /** The listed names that no class is stored under, each with the class name that it stands for today. The same. */
    private volatile Map<String, String> gone;

    private KnownClasses(@Nullable Path file, ClassLoader loader, boolean beganEmpty, Map<String, String> gone) {
        this.loader = loader;
        this.beganEmpty = beganEmpty;
        this.file = file;
        this.gone = gone;
    }

    /** The name of each class that the node has, with the one under which its objects are stored. */
    Map<String, String> storedNames() {
        return listed.keySet().stream()
                .filter(name -> isStoredName(name, loader))
                .collect(Collectors.toMap(name -> FormerNames.current(loader, name), name -> name));
    }

    /** For a node, whose application has shared classes with these stored names. */
    public static KnownClasses open(Path folder, ClassLoader loader, List<String> storedNames) {
        Path file = folder.resolve(FILE);
        Map<String, Boolean> before = read(file);
        boolean isDamaged = before.keySet().removeIf(name -> !isPossible(name));
        if (isDamaged) {
            log.warn(
                    "{} has names that no class can have; they are dropped, and the other nodes' lists fill the gaps",
                    file);
        }
        Map<String, String> gone = new TreeMap<>();
        SortedMap<String, Boolean> now = new TreeMap<>(before);
        for (String name : before.keySet()) {
            if (!isStoredName(name, loader)) {
                gone.put(name, FormerNames.current(loader, name));
                now.put(name, false);
            }
        }
        storedNames.forEach(name -> now.merge(name, gone.isEmpty(), Boolean::logicalOr));
        KnownClasses known = new KnownClasses(file, loader, isDamaged || before.isEmpty(), gone);
        known.list(now);
        return known;
    }

    private static Map<String, Boolean> read(Path file) {
        Map<String, Boolean> listed = new TreeMap<>();
        try {
            for (String line : FORMAT.read(file).lines().toList()) {
                boolean inDoubt = line.startsWith(IN_DOUBT);
                listed.put(inDoubt ? line.substring(IN_DOUBT.length()) : line, !inDoubt);
            }
        } catch (NoSuchFileException _) {
            // The folder is new.
        } catch (AccessDeniedException e) {
            throw new UncheckedIOException("this user may not read " + file, e);
        } catch (IOException e) {
            log.warn("{} cannot be used ({}); the list is learnt anew from the other nodes", file, e.getMessage());
        }
        return listed;
    }

    private static boolean isPossible(String name) {
        return POSSIBLE_NAME.matcher(name).matches();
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

    /** Writes the list for another node's {@link #hear}. Never blocks. */
    public void tell(Out out) {
        Map<String, String> missing = gone;
        listed.forEach((name, isChecked) -> out.string(name).bool(isChecked).bool(missing.containsKey(name)));
    }

    /** Never blocks. Returns whether there is something to {@link #learn}, which no later check gets ahead of. */
    public boolean hear(In in) {
        Told other = new Told(new TreeMap<>(), new HashSet<>());
        while (in.remaining() > 0) {
            String name = in.string();
            other.listed.put(name, in.bool());
            if (in.bool()) {
                other.gone.add(name);
            }
        }
        other.listed.keySet().removeIf(name -> !isPossible(name));
        return file != null && !listed.keySet().containsAll(other.listed.keySet()) && told.add(other);
    }

    /** May load classes and write the file. */
    public void learn() {
        if (!told.isEmpty()) {
            synchronized (this) {
                for (Told other; (other = told.peek()) != null; told.remove()) {
                    learn(other);
                }
            }
        }
    }

    /**
     * A class that the other node names, and this one lacks, is gone. A class of this node's may be its heir, unless the other has
     * the two side by side, has checked it, or has lost it too. A node that only has more classes may just be newer.
     */
    private void learn(Told other) {
        SortedMap<String, Boolean> now = new TreeMap<>(listed);
        Map<String, String> nowGone = new TreeMap<>(gone);
        for (String name : other.listed.keySet()) {
            if (listed.containsKey(name) || isStoredName(name, loader)) {
                continue;
            }
            boolean isGoneThere = other.gone.contains(name);
            List<String> heirs = listed.keySet().stream()
                    .filter(own -> !gone.containsKey(own) && !other.gone.contains(own))
                    .filter(own ->
                            isGoneThere ? !other.listed.getOrDefault(own, false) : !other.listed.containsKey(own))
                    .toList();
            if (beganEmpty || isGoneThere || !heirs.isEmpty()) {
                nowGone.put(name, FormerNames.current(loader, name));
                now.put(name, false);
                heirs.forEach(own -> now.put(own, false));
            }
        }
        list(now);
        gone = nowGone;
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

    /** False if {@link #requireOneName} has nothing to do. */
    boolean isInDoubt() {
        return !told.isEmpty() || !gone.isEmpty();
    }

    /** Called before an object is loaded too. A class that is given another's name must not lose sight of its own objects. */
    void requireOneName(Class<?> type, ToIntFunction<String> objectsOf) {
        learn();
        if (gone.isEmpty()) {
            return;
        }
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
        String text = now.entrySet().stream()
                .map(entry -> (entry.getValue() ? "" : IN_DOUBT) + entry.getKey())
                .collect(Collectors.joining("\n"));
        if (file != null && !now.equals(listed) && !FORMAT.holds(file, text)) {
            try {
                FORMAT.write(file, text);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write " + file + ": " + e.getMessage(), e);
            }
        }
        listed = now;
    }
}
