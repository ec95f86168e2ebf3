package dev.weft.objects.shared;

import java.util.Set;
import java.util.regex.Pattern;

/** What code does with a value that it has read from a field, which decides whether a copy will do. */
public enum Use {
    /** Only numbers and booleans come out of it. */
    PEEK,
    /** It is not changed, but what it contains may be. */
    READ,
    /** It may be changed, locked or kept. */
    ANY;

    private static final Set<String> READERS = Set.of("""
            size isEmpty contains containsAll containsKey containsValue indexOf lastIndexOf get getOrDefault getFirst
            getLast peek peekFirst peekLast element first last firstKey lastKey floor floorKey ceiling ceilingKey higher
            higherKey lower lowerKey length charAt toString hashCode equals intValue longValue doubleValue sum stream
            forEach toArray hasNext hasPrevious nextIndex previousIndex getKey getValue getCount availablePermits
            cardinality comparator spliterator parallelStream forEachRemaining isPresent getClass clone""".split("\\s+"));

    private static final Set<String> VIEWS = Set.of("""
            iterator listIterator descendingIterator next previous keySet values entrySet subList reversed headMap tailMap
            subMap headSet tailSet subSet descendingMap descendingSet firstEntry lastEntry floorEntry ceilingEntry
            higherEntry lowerEntry""".split("\\s+"));

    /** Of {@code Arrays} and {@code Collections}. A change through a wrapper that they give is seen when it is made. */
    private static final Pattern STATIC_READER = Pattern.compile("""
            (unmodifiable|synchronized|checked|singleton|empty|deep|compare|copyOf).*|new\\w*SetFromMap|asList|asLifoQueue|\
            binarySearch|equals|hashCode|mismatch|spliterator|stream|toString|disjoint|enumeration|frequency|\
            (lastI|i)ndexOfSubList|list|max|min|nCopies|reverseOrder""");

    private static final Pattern ACCESSOR = Pattern.compile("""
            java.lang.reflect.(Field|Array)|java.lang.invoke.VarHandle|(sun|jdk.internal).misc.Unsafe|\
            java.util.concurrent.atomic.\\w*Updater""");

    private static final Pattern ACCESSORS_STORE =
            Pattern.compile("(set|put|getAnd|compareAnd|weakCompare|lazySet|\\w+AndGet).*");

    /** Whether the class's methods reach into the fields or the elements of their first argument. Its name may have dots or slashes. */
    public static boolean isAccessor(String className) {
        return ACCESSOR.matcher(className).matches();
    }

    /** Whether such a class's method of this name stores there. */
    public static boolean isAccessorsStore(String method) {
        return ACCESSORS_STORE.matcher(method).matches();
    }

    /** Whether it is a method of {@code Arrays} or {@code Collections} that may change its first argument. */
    public static boolean changesFirstArgument(String className, String method) {
        return (className.equals("java.util.Arrays") || className.equals("java.util.Collections"))
                && !STATIC_READER.matcher(method).matches();
    }

    /** Whether a JDK method of this name leaves its receiver as it is. */
    public static boolean onlyReads(String method) {
        return READERS.contains(method);
    }

    /** Whether a JDK method of this name may give something through which its receiver can be changed. */
    public static boolean givesView(String method) {
        return VIEWS.contains(method);
    }

    /** The wider of the two. */
    public Use or(Use other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
