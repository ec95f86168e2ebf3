package dev.weft.tests.undoing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;

/** The kinds of collection in the seeded cases. The same code works on a shelf's and on its model, which is a plain one of that kind. */
enum Container {
    ARRAY_LIST,
    LINKED_LIST,
    ARRAY_DEQUE,
    HEAP,
    HASH_SET,
    LINKED_SET,
    TREE_SET,
    HASH_MAP,
    LINKED_MAP,
    TREE_MAP,
    SYNCHRONIZED_MAP,
    COPY_ON_WRITE_LIST,
    CONCURRENT_MAP,
    SKIP_LIST_MAP,
    SKIP_LIST_SET,
    CONCURRENT_QUEUE,
    CONCURRENT_DEQUE,
    TRANSFER_QUEUE,
    BLOCKING_QUEUE,
    BLOCKING_DEQUE,
    ARRAY_QUEUE;

    @SuppressWarnings("JdkObsolete")
    Object make() {
        return switch (this) {
            case ARRAY_LIST -> new ArrayList<>();
            case LINKED_LIST -> new LinkedList<>();
            case ARRAY_DEQUE -> new ArrayDeque<>();
            case HEAP -> new PriorityQueue<>();
            case HASH_SET -> new HashSet<>();
            case LINKED_SET -> new LinkedHashSet<>();
            case TREE_SET -> new TreeSet<>();
            case HASH_MAP -> new HashMap<>();
            case LINKED_MAP -> new LinkedHashMap<>();
            case TREE_MAP -> new TreeMap<>();
            case SYNCHRONIZED_MAP -> Collections.synchronizedMap(new HashMap<>());
            case COPY_ON_WRITE_LIST -> new CopyOnWriteArrayList<>();
            case CONCURRENT_MAP -> new ConcurrentHashMap<>();
            case SKIP_LIST_MAP -> new ConcurrentSkipListMap<>();
            case SKIP_LIST_SET -> new ConcurrentSkipListSet<>();
            case CONCURRENT_QUEUE -> new ConcurrentLinkedQueue<>();
            case CONCURRENT_DEQUE -> new ConcurrentLinkedDeque<>();
            case TRANSFER_QUEUE -> new LinkedTransferQueue<>();
            case BLOCKING_QUEUE -> new LinkedBlockingQueue<>();
            case BLOCKING_DEQUE -> new LinkedBlockingDeque<>();
            case ARRAY_QUEUE -> new ArrayBlockingQueue<>(32);
        };
    }

    boolean isConcurrent() {
        return compareTo(COPY_ON_WRITE_LIST) >= 0;
    }

    boolean isConcurrentQueue() {
        return isConcurrent() && make() instanceof Queue;
    }

    /** A map's elements are its entries. */
    static Collection<?> elements(Object container) {
        return container instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) container;
    }

    static List<String> texts(Object container) {
        List<String> texts = new ArrayList<>();
        for (Object element : elements(container)) {
            texts.add(text(element));
        }
        return texts;
    }

    static String text(Object element) {
        return element instanceof Map.Entry<?, ?> entry
                ? (String) entry.getKey() + "=" + (String) entry.getValue()
                : (String) element;
    }

    @SuppressWarnings("unchecked")
    static void add(Object container, String name) {
        if (container instanceof Map<?, ?> map) {
            ((Map<String, String>) map).put(name, "new");
        } else {
            ((Collection<String>) container).add(name);
        }
    }

    static void remove(Object container, String name) {
        (container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container).remove(name);
    }

    /** Only a map or a list can put something else in an element's place. */
    @SuppressWarnings("unchecked")
    static void overwrite(Object container, String name) {
        if (container instanceof Map<?, ?> map) {
            ((Map<String, String>) map).replace(name, "undone");
        } else if (container instanceof List<?> list && list.contains(name)) {
            ((List<String>) list).set(list.indexOf(name), "undone");
        }
    }
}
