package dev.weft.objects;

import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.ShallowCopier;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lets a frame move in the middle of a loop over one of the JDK's collections, whose iterator cannot be copied. */
final class Cursors {
    /**
     * @param source a list, a map or an array. An array may have only the elements that are left
     * @param inMap null unless the source is a map
     */
    record Cursor(Object source, int position, MapCursors.@Nullable Place inMap) {
        Cursor(Object source, int position) {
            this(source, position, null);
        }
    }

    private static final ClassDesc ITERATOR = ClassDesc.of(Iterator.class.getName());

    /** Whether a class's code may do more with an iterator than go forward, or pass it to code that does. */
    private static final ClassValue<Boolean> MAY_EDIT = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return CodeInReach.anyMatch(
                    type,
                    code -> code.stream()
                            .anyMatch(element -> element instanceof InvokeInstruction call
                                    && (call.owner().asInternalName().equals("java/util/ListIterator")
                                            || call.typeSymbol().parameterList().contains(ITERATOR)
                                            || (call.owner().asInternalName().equals("java/util/Iterator")
                                                    && call.name().equalsString("remove")))));
        }
    };

    /**
     * These yield what they had left, unless a change makes them fail. Others need not: a loop over a map's values sees those that are put
     * meanwhile, and one over an EnumMap even sees new keys.
     */
    private static final Set<Class<?>> WITH_A_FIXED_REST = Stream.<Iterator<?>>of(
                    new HashSet<>().iterator(),
                    new LinkedHashSet<>().iterator(),
                    new TreeSet<>().iterator(),
                    new TreeSet<>().descendingIterator(),
                    new TreeSet<Integer>().headSet(0).iterator(),
                    new ArrayDeque<>().iterator(),
                    new ArrayDeque<>().descendingIterator(),
                    new PriorityQueue<>().iterator(),
                    EnumSet.noneOf(Thread.State.class).iterator(),
                    Set.of(1, 2, 3).iterator())
            .map(Object::getClass)
            .collect(Collectors.toUnmodifiableSet());

    private Cursors() {}

    /** Null unless the value is an iterator whose place can be told. It is left as it is. */
    static @Nullable Cursor maybeOf(Object value, Class<?> user) {
        Class<?> type = value.getClass();
        if (!(value instanceof Iterator) || !type.getPackageName().equals("java.util") || !type.isMemberClass()) {
            return null;
        }
        List<Object> inside = Fields.references(type).stream()
                .map(slot -> slot.get(value))
                .filter(Objects::nonNull)
                .toList();
        if (inside.stream().anyMatch(Iterator.class::isInstance)) {
            return null; // a copy of it would move that one on
        }
        List<Object> rest = new ArrayList<>();
        ShallowCopier copier = new ShallowCopier(type);
        Iterator<?> copy = (Iterator<?>) copier.blank();
        copier.copy(value, copy);
        copy.forEachRemaining(rest::add);
        for (Object field : inside) {
            Cursor inMap =
                    field instanceof Map<?, ?> map ? MapCursors.maybeOf(value, map, map.size() - rest.size()) : null;
            if (inMap != null) {
                return inMap;
            }
            if (field instanceof List<?> list && list.iterator().getClass() == type) {
                return value instanceof ListIterator && MAY_EDIT.get(user)
                        ? null
                        : new Cursor(list, list.size() - rest.size());
            }
            if (field instanceof Object[] array && type.getNestHost() == Arrays.class) {
                return new Cursor(array, array.length - rest.size());
            }
        }
        return MAY_EDIT.get(user) || !WITH_A_FIXED_REST.contains(type) ? null : new Cursor(rest.toArray(), 0);
    }

    static Iterator<?> iterator(Object source, int position) {
        Iterator<?> iterator = (source instanceof Object[] array ? Arrays.asList(array) : (List<?>) source).iterator();
        for (int i = 0; i < position; i++) {
            if (!iterator.hasNext()) {
                throw new ConcurrentModificationException("a list has shrunk during a loop over it");
            }
            iterator.next();
        }
        return iterator;
    }
}
