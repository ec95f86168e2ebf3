package dev.weft.weave.hierarchy;

import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Scans classes that cannot be listed, by following the names in their class files. It loads none of them. */
public final class ReachScan {
    private final Hierarchy hierarchy;
    private final Predicate<String> isListed;
    private final Set<String> scanned = ConcurrentHashMap.newKeySet();

    /** @param isListed true for the classes that another scan has covered */
    public ReachScan(Hierarchy hierarchy, Predicate<String> isListed) {
        this.hierarchy = hierarchy;
        this.isListed = isListed;
    }

    /** Scans this class and all that it leads to. It holds no lock, so threads that come together each do the work. */
    public void scanFrom(String start) {
        Set<String> seen = new HashSet<>();
        List<String> found = new ArrayList<>();
        Deque<String> due = new ArrayDeque<>(List.of(start));
        while (!due.isEmpty()) {
            String name = due.remove();
            if (seen.add(name) && !name.startsWith("[") && !scanned.contains(name) && !isListed.test(name)) {
                byte[] bytes = hierarchy.wovenFile(name);
                if (bytes != null) {
                    found.add(name);
                    due.addAll(namesIn(bytes));
                }
            }
        }
        hierarchy.scan(found);
        scanned.addAll(found);
    }

    /** A broken file names nothing. The JVM reports it if the class is ever loaded. */
    private static List<String> namesIn(byte[] classFile) {
        List<String> names = new ArrayList<>();
        try {
            for (PoolEntry entry : ClassFile.of().parse(classFile).constantPool()) {
                if (entry instanceof ClassEntry type) {
                    names.add(type.asInternalName());
                }
            }
            return names;
        } catch (IllegalArgumentException e) {
            return List.of();
        }
    }
}
