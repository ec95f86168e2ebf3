package dev.weft.values.graph;

import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.IdentityIndex;
import dev.weft.values.registry.CapturedCopies;
import dev.weft.values.registry.OpaqueValue;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** The callbacks with data in a graph that is being read. Once that is complete, this tells {@link CapturedCopies} what they hold. */
final class ReadCallbacks {
    private final BitSet callbacks = new BitSet();

    /** The objects that have a list after the graph. An edit may have made one of them something other than a callback. */
    private final BitSet withLists = new BitSet();

    void add(int number) {
        callbacks.set(number);
    }

    void expectList(int number) {
        withLists.set(number);
    }

    /**
     * Reads the lists, which come next.
     *
     * @param originals how many of the objects the reader had beforehand
     * @param isWholeCopy whether all that a callback has captured is a copy, listed or not
     */
    void finish(
            In in,
            List<?> graphRoots,
            List<Object> objects,
            int originals,
            CapturedCopies copies,
            Predicate<Object> isWholeCopy) {
        IdentityIndex all = new IdentityIndex();
        IdentityIndex spared = new IdentityIndex();
        objects.forEach(all::numberOrAdd);
        objects.subList(0, originals).forEach(spared::numberOrAdd);
        BitSet numbers = (BitSet) callbacks.clone();
        numbers.or(withLists);
        List<Object> copied = new ArrayList<>();
        for (int number : numbers.stream().toArray()) {
            List<Object> list = withLists.get(number) ? readList(in, objects) : List.of();
            IdentityIndex listed = new IdentityIndex();
            IdentityIndex repeated = new IdentityIndex();
            list.forEach(one -> (listed.find(one) < 0 ? listed : repeated).numberOrAdd(one));
            if (objects.get(number) instanceof OpaqueValue carried) {
                carried.setCopies(list);
            }
            if (!callbacks.get(number) || spared.find(objects.get(number)) >= 0) {
                continue;
            }
            Object callback = objects.get(number);
            copied.add(callback);
            boolean isWhole = isWholeCopy.test(callback);
            List<Object> roots = new ArrayList<>(listed.items());
            if (isWhole) {
                roots.addAll(copies.capturedBy(callback));
            }
            copies.copied(
                    callback,
                    roots,
                    one -> all.find(one) < 0
                            ? mayBeInsideACollection(one)
                            : spared.find(one) < 0 && (isWhole || listed.find(one) >= 0),
                    one -> repeated.find(one) >= 0);
        }
        copies.allCopied(copied, graphRoots);
    }

    /** The nodes and arrays of the JDK's collections have no numbers. Any other object without one is a constant. */
    private static boolean mayBeInsideACollection(Object object) {
        return object.getClass().isArray() || Classes.isJdk(object.getClass());
    }

    private static List<Object> readList(In in, List<Object> objects) {
        List<Object> listed = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            int number = in.count();
            if (number >= objects.size()) {
                throw new IllegalArgumentException("malformed input: a callback's copy with number " + number);
            }
            listed.add(objects.get(number));
        }
        return listed;
    }
}
