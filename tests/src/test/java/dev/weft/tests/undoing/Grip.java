package dev.weft.tests.undoing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * What somebody holds of a collection across an undoing, and does with it afterwards.
 *
 * @param steps how many elements an iterator passes beforehand. An entry is the last of those
 * @param writes whether the use changes the collection
 */
record Grip(Kind kind, int steps, boolean writes, String name) {
    enum Kind {
        ITERATOR,
        ENTRY,
        ITSELF,
        VIEW
    }

    boolean isAPlace() {
        return kind == Kind.ITERATOR || kind == Kind.ENTRY;
    }

    Object take(Object container) {
        if (!isAPlace()) {
            return kind == Kind.ITSELF ? container : Collections.unmodifiableCollection(Container.elements(container));
        }
        Iterator<?> iterator = Container.elements(container).iterator();
        Object last = iterator.next();
        for (int i = 1; i < steps; i++) {
            last = iterator.next();
        }
        return kind == Kind.ITERATOR ? iterator : last;
    }

    /** Returns all that it reads. */
    @SuppressWarnings("unchecked")
    List<String> use(Object held) {
        List<String> read = new ArrayList<>();
        if (held instanceof Iterator<?> iterator) {
            if (writes) {
                iterator.remove();
            }
            while (iterator.hasNext()) {
                read.add(Container.text(iterator.next()));
            }
        } else if (held instanceof Map.Entry<?, ?> entry) {
            read.add(Container.text(entry));
            if (writes) {
                ((Map.Entry<String, String>) entry).setValue(name);
            }
        } else {
            read.addAll(Container.texts(held));
            if (writes) {
                Container.add(held, name);
            }
        }
        return read;
    }
}
