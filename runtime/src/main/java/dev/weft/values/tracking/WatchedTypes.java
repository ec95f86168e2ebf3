package dev.weft.values.tracking;

import dev.weft.values.codec.ArrayCodec;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.FieldSlot;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The objects that a {@link StateIndex} takes to be unchanged unless the write barrier has reported them. They are those
 * that only woven stores can change, and the JDK's that change only when woven code calls them or a view of them.
 */
public final class WatchedTypes {
    private static final Set<Class<?>> JDK = Set.of(
            Object.class,
            ArrayList.class,
            LinkedList.class,
            ArrayDeque.class,
            PriorityQueue.class,
            HashMap.class,
            TreeMap.class,
            EnumMap.class,
            HashSet.class,
            LinkedHashSet.class,
            TreeSet.class,
            ConcurrentHashMap.class,
            ConcurrentSkipListMap.class,
            ConcurrentLinkedQueue.class,
            LinkedBlockingQueue.class,
            AtomicBoolean.class,
            AtomicInteger.class,
            AtomicLong.class,
            AtomicReference.class);

    private static final FieldSlot ACCESS_ORDER = FieldSlot.of(LinkedHashMap.class, "accessOrder");

    private static final FieldSlot MAP_OF_SET = FieldSlot.of(TreeSet.class, "m");

    private WatchedTypes() {}

    /** Whether a change to the value may be one to a collection of the JDK's that it shows or comes from. */
    public static boolean mayBeView(Object value) {
        Class<?> type = value.getClass();
        return type == TreeSet.class
                ? !(MAP_OF_SET.get(value) instanceof TreeMap)
                : type.getClassLoader() == null
                        && (value instanceof Collection
                                || value instanceof Map
                                || value instanceof Iterator
                                || value instanceof Map.Entry)
                        && !Modifier.isPublic(type.getModifiers());
    }

    static boolean is(Object value, TypeCodec codec) {
        if (codec instanceof ObjectCodec object && object.isWoven()) {
            return true;
        }
        Class<?> type = value.getClass();
        return codec instanceof ArrayCodec
                || codec.is(TypeCodec.IMMUTABLE)
                || JDK.contains(type)
                || (type == LinkedHashMap.class && ACCESS_ORDER.bits(value) == 0);
    }
}
