package dev.weft.objects;

import dev.weft.objects.Cursors.Cursor;
import dev.weft.values.reflect.Fields;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Lets a loop over a map's values or entries go on in the map itself, whose copy has the same order. So it sees and makes changes as before. */
final class MapCursors {
    private static final Set<Class<?>> MAPS = Set.of(HashMap.class, LinkedHashMap.class, TreeMap.class);

    /** What a variable has. The order is part of the wire format. */
    enum View {
        VALUES,
        ENTRIES,
        /** No iterator, but the entry that one has given last. */
        ENTRY
    }

    /** @param keys tells whether keys have come or gone since */
    record Place(View view, int keys, boolean isAtEnd) {
        static Place read(In in) {
            return new Place(View.values()[in.u8()], in.i32(), in.bool());
        }

        void write(Out out) {
            out.u8(view.ordinal()).i32(keys).bool(isAtEnd);
        }
    }

    /** Stands for an iterator whose map has gained or lost a key. */
    private static final class Overtaken implements Iterator<Object> {
        @Override
        public boolean hasNext() {
            return true;
        }

        @Override
        public Object next() {
            throw new ConcurrentModificationException();
        }

        @Override
        public void remove() {
            throw new ConcurrentModificationException();
        }
    }

    private MapCursors() {}

    /** Null unless a new iterator of the map's, so many steps on, would be just as this one. */
    static @Nullable Cursor maybeOf(Object iterator, Map<?, ?> map, int position) {
        for (View view : MAPS.contains(map.getClass()) ? new View[] {View.VALUES, View.ENTRIES} : new View[0]) {
            Iterator<?> twin = at(map, view, position);
            if (twin.getClass() == iterator.getClass()
                    && Fields.references(twin.getClass()).stream()
                            .allMatch(slot -> slot.get(twin) == slot.get(iterator))) {
                return new Cursor(map, position, new Place(view, keysOf(map), !twin.hasNext()));
            }
        }
        return null;
    }

    /** Null unless the value is the entry that the loop is at. */
    static @Nullable Cursor maybeEntryOf(Cursor loop, Object value) {
        Place place = loop.inMap();
        return place != null
                        && loop.position() > 0
                        && value instanceof Map.Entry
                        && at((Map<?, ?>) loop.source(), View.ENTRIES, loop.position() - 1)
                                        .next()
                                == value
                ? new Cursor(loop.source(), loop.position() - 1, new Place(View.ENTRY, place.keys, false))
                : null;
    }

    /** What the variable has in the map's copy. */
    static Object in(Map<?, ?> map, int position, Place place) {
        boolean hasSameKeys = keysOf(map) == place.keys;
        if (place.view != View.ENTRY) {
            return hasSameKeys
                    ? at(map, place.view, position)
                    : place.isAtEnd ? Collections.emptyIterator() : new Overtaken();
        }
        if (!hasSameKeys) {
            throw new ConcurrentModificationException("a map has gained or lost a key during a loop over its entries");
        }
        return at(map, View.ENTRIES, position).next();
    }

    private static Iterator<?> at(Map<?, ?> map, View view, int position) {
        Iterator<?> iterator = (view == View.VALUES ? map.values() : map.entrySet()).iterator();
        for (int i = 0; i < position; i++) {
            iterator.next();
        }
        return iterator;
    }

    /** It runs none of the application's code, so other keys than these are only counted. */
    private static int keysOf(Map<?, ?> map) {
        int hash = 1;
        for (Object key : map.keySet()) {
            boolean isPlain = key instanceof String || key instanceof Integer || key instanceof Long;
            hash = 31 * hash + (isPlain ? key.hashCode() : 1);
        }
        return hash;
    }
}
