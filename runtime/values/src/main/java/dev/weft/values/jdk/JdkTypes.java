package dev.weft.values.jdk;

import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSequentialList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.Vector;
import java.util.regex.Pattern;

/**
 * Sorts the JDK's classes. Besides enums and throwables, the only ones that are ever instantiated are those listed here as
 * written by fields, and those that {@link JdkCodecs} has a codec for.
 */
public final class JdkTypes {
    /** Classes whose non-transient fields are all their state. Nearly all have these fields as their serial form. */
    private static final Set<String> BY_FIELDS = byFields();

    /** The codec of a Pattern, which has no {@code equals} and so keeps its identity. That of its own name does not. */
    static final String PATTERN = "java.util.regex.Pattern object";

    private JdkTypes() {}

    private static Set<String> byFields() {
        Set<String> names = new HashSet<>();
        add(names, "java.lang.", "Object");
        add(names, "java.time.Clock$", "SystemClock FixedClock OffsetClock TickClock");
        add(names, "java.util.", """
                Optional OptionalInt OptionalLong OptionalDouble Random KeyValueHolder AbstractMap$SimpleEntry
                AbstractMap$SimpleImmutableEntry Arrays$ArrayList Comparators$NullComparator IntSummaryStatistics
                LongSummaryStatistics DoubleSummaryStatistics StringJoiner ImmutableCollections$SubList ImmutableCollections$ListItr""");
        add(names, "java.util.stream.", "Collectors$Partition");
        add(names, "jdk.internal.util.", "NullableKeyValueHolder");
        add(names, "java.util.Collections$", """
                SingletonList SingletonSet SingletonMap CopiesList ReverseComparator2 SetFromMap SequencedSetFromMap
                AsLIFOQueue UnmodifiableSequencedCollection UnmodifiableSequencedSet UnmodifiableSequencedMap
                CheckedQueue""");
        for (String wrapper : List.of("Unmodifiable", "Synchronized", "Checked")) {
            add(
                    names,
                    "java.util.Collections$" + wrapper,
                    "Collection List RandomAccessList Set SortedSet NavigableSet Map SortedMap NavigableMap");
        }
        add(names, "java.util.concurrent.", "CopyOnWriteArraySet CopyOnWriteArrayList$COWIterator");
        add(names, "java.util.concurrent.atomic.Atomic", """
                Boolean Integer Long Reference IntegerArray LongArray ReferenceArray StampedReference
                StampedReference$Pair MarkableReference MarkableReference$Pair""");
        add(names, "java.util.concurrent.locks.", """
                ReentrantLock ReentrantReadWriteLock ReentrantReadWriteLock$ReadLock ReentrantReadWriteLock$WriteLock
                AbstractQueuedSynchronizer$ConditionObject AbstractQueuedLongSynchronizer$ConditionObject""");
        return names;
    }

    private static void add(Set<String> names, String prefix, String words) {
        for (var tokens = new java.util.StringTokenizer(words); tokens.hasMoreTokens(); ) {
            names.add(prefix.concat(tokens.nextToken()));
        }
    }

    public static boolean isWrittenByFields(Class<?> type) {
        return BY_FIELDS.contains(type.getName());
    }

    /** Whether an application's subclass of this JDK class can be written field by field. */
    public static boolean addsOnlyPlainFields(Class<?> type) {
        return Fields.of(type).isEmpty()
                || isWrittenByFields(type)
                || Throwable.class.isAssignableFrom(type)
                || type == AbstractList.class
                || type == AbstractSequentialList.class
                || type == AbstractMap.class;
    }

    /** The name of the codec: the class's own, or the public type's where the class is an implementation's choice. */
    static String nameOf(Class<?> type) {
        if (type == Pattern.class) {
            return PATTERN;
        } else if (Classes.isJdk(type)) {
            for (Class<?> face : List.of(EnumSet.class, ZoneId.class, Charset.class, Path.class)) {
                if (face.isAssignableFrom(type)) {
                    return face.getName();
                }
            }
        } else if (Loggers.isSavedByName(type)) {
            return Loggers.SLF4J;
        }
        return type.getName();
    }

    /** Whether objects of this type are made to be changed by many threads without a lock. */
    public static boolean isConcurrent(Class<?> type) {
        if (type.isArray()) {
            return isConcurrent(type.getComponentType());
        }
        if (!Classes.isJdk(type)) {
            return type.getSuperclass() != null && isConcurrent(type.getSuperclass());
        }
        return (type.getPackageName().equals("java.util.concurrent") && !type.isEnum())
                || type.getPackageName().equals("java.util.concurrent.atomic")
                || type.getName().startsWith("java.util.Collections$Synchronized")
                || Vector.class.isAssignableFrom(type)
                || Hashtable.class.isAssignableFrom(type)
                || type == StringBuffer.class
                || type == Random.class;
    }
}
