package dev.weft.jdk;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringTokenizer;

/**
 * The JDK's classes whose non-transient fields are all their state. Nearly all have these fields as their serial form.
 * Most are private, and saved states hold their names.
 */
public final class PlainJdkClasses {
    static final Set<String> NAMES = names();

    private PlainJdkClasses() {}

    public static boolean includes(Class<?> type) {
        return NAMES.contains(type.getName());
    }

    private static Set<String> names() {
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
        for (var tokens = new StringTokenizer(words); tokens.hasMoreTokens(); ) {
            names.add(prefix.concat(tokens.nextToken()));
        }
    }
}
