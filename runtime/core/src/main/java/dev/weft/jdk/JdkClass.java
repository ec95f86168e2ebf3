package dev.weft.jdk;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The JDK's private classes that Weft names. Saved states hold the names of those that have a codec. */
public enum JdkClass {
    // Threads and the JVM
    VIRTUAL_THREAD("java.lang.VirtualThread"),
    VIRTUAL_THREAD_BUILDER("java.lang.ThreadBuilders$VirtualThreadBuilder"),
    CONTINUATION("jdk.internal.vm.Continuation"),
    TIMER_THREAD("java.util.TimerThread"),
    SHUTDOWN("java.lang.Shutdown"),
    MODULES("jdk.internal.module.Modules"),
    UNSAFE("jdk.internal.misc.Unsafe"),
    SOCKET_POLLER("sun.nio.ch.Poller"),
    INSTRUMENTATION("sun.instrument.InstrumentationImpl"),

    // Handles and updaters
    LOOKUP("java.lang.invoke.MethodHandles$Lookup"),
    DIRECT_METHOD_HANDLE("java.lang.invoke.DirectMethodHandle"),
    FIELD_METHOD_HANDLE("java.lang.invoke.DirectMethodHandle$Accessor"),
    ARRAY_ACCESSOR("java.lang.invoke.MethodHandleImpl$ArrayAccessor"),
    ADAPTED_VAR_HANDLE("java.lang.invoke.IndirectVarHandle"),
    FIELD_VAR_HANDLE("java.lang.invoke.VarHandleReferences$FieldInstanceReadOnly"),
    INT_UPDATER("java.util.concurrent.atomic.AtomicIntegerFieldUpdater$AtomicIntegerFieldUpdaterImpl"),
    LONG_UPDATER("java.util.concurrent.atomic.AtomicLongFieldUpdater$CASUpdater"),
    REFERENCE_UPDATER("java.util.concurrent.atomic.AtomicReferenceFieldUpdater$AtomicReferenceFieldUpdaterImpl"),

    // The nodes of collections
    HASH_NODE("java.util.HashMap$Node"),
    HASH_TREE_NODE("java.util.HashMap$TreeNode"),
    HASHTABLE_NODE("java.util.Hashtable$Entry"),
    CONCURRENT_NODE("java.util.concurrent.ConcurrentHashMap$Node"),
    CONCURRENT_TREE_NODE("java.util.concurrent.ConcurrentHashMap$TreeNode"),
    CONCURRENT_TREE_BIN("java.util.concurrent.ConcurrentHashMap$TreeBin"),
    LINKED_QUEUE_NODE("java.util.concurrent.LinkedBlockingQueue$Node"),
    LINKED_DEQUE_NODE("java.util.concurrent.LinkedBlockingDeque$Node"),

    // Immutable collections and wrappers
    IMMUTABLE_LIST("java.util.ImmutableCollections$AbstractImmutableList"),
    LIST_12("java.util.ImmutableCollections$List12"),
    LIST_N("java.util.ImmutableCollections$ListN"),
    SET_12("java.util.ImmutableCollections$Set12"),
    SET_N("java.util.ImmutableCollections$SetN"),
    MAP_1("java.util.ImmutableCollections$Map1"),
    MAP_N("java.util.ImmutableCollections$MapN"),
    EMPTY_LIST("java.util.Collections$EmptyList"),
    EMPTY_SET("java.util.Collections$EmptySet"),
    EMPTY_MAP("java.util.Collections$EmptyMap"),
    EMPTY_NAVIGABLE_SET("java.util.Collections$UnmodifiableNavigableSet$EmptyNavigableSet"),
    EMPTY_NAVIGABLE_MAP("java.util.Collections$UnmodifiableNavigableMap$EmptyNavigableMap"),
    ARRAY_AS_LIST("java.util.Arrays$ArrayList"),
    SET_FROM_MAP("java.util.Collections$SetFromMap"),
    SYNCHRONIZED_COLLECTION("java.util.Collections$SynchronizedCollection"),
    SYNCHRONIZED_MAP("java.util.Collections$SynchronizedMap"),

    // Synchronizers
    FAIR_SYNC("java.util.concurrent.locks.ReentrantLock$FairSync"),
    NONFAIR_SYNC("java.util.concurrent.locks.ReentrantLock$NonfairSync"),
    FAIR_READ_WRITE_SYNC("java.util.concurrent.locks.ReentrantReadWriteLock$FairSync"),
    NONFAIR_READ_WRITE_SYNC("java.util.concurrent.locks.ReentrantReadWriteLock$NonfairSync"),
    BARRIER_GENERATION("java.util.concurrent.CyclicBarrier$Generation"),
    STRIPED_NUMBER("java.util.concurrent.atomic.Striped64"),

    // Others
    STRING_BUILDER_BASE("java.lang.AbstractStringBuilder"),
    CASE_INSENSITIVE_ORDER("java.lang.String$CaseInsensitiveComparator"),
    REVERSE_ORDER("java.util.Collections$ReverseComparator"),
    QUICKSORT("java.util.DualPivotQuicksort"),
    ZONE_REGION("java.time.ZoneRegion");

    /** The names that this stands for are checked one by one, here and in {@link PlainJdkClasses}. */
    private static final Pattern READ_ONLY_COLLECTION = Pattern.compile(
            "java\\.util\\.(ImmutableCollections\\$.*|Collections\\$(Unmodifiable|Empty|Singleton|Copies).*)");

    private final String className;

    @SuppressWarnings("ImmutableEnumChecker") // threads that race all find the same class
    private @Nullable Class<?> found;

    JdkClass(String className) {
        this.className = className;
    }

    public static @Nullable JdkClass maybeNamed(String className) {
        for (JdkClass known : values()) {
            if (known.className.equals(className)) {
                return known;
            }
        }
        return null;
    }

    /** Whether the type is one of the JDK's immutable collections or unmodifiable views. */
    public static boolean isReadOnlyCollection(Class<?> type) {
        return READ_ONLY_COLLECTION.matcher(type.getName()).matches();
    }

    public String className() {
        return className;
    }

    /** The class, which this does not initialise. */
    public Class<?> get() {
        Class<?> type = find();
        if (type == null) {
            throw JdkInternals.lacking(List.of(describe()));
        }
        return type;
    }

    /** Whether the type is this class or a subclass of it. */
    public boolean includes(Class<?> type) {
        return get().isAssignableFrom(type);
    }

    @Nullable
    Class<?> find() {
        Class<?> type = found;
        if (type == null) {
            type = JdkInternals.findClass(className);
            found = type;
        }
        return type;
    }

    String describe() {
        return "the class " + className;
    }
}
