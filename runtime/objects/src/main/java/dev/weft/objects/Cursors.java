package dev.weft.objects;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.ShallowCopier;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lets a frame move in the middle of a loop over one of the JDK's collections, whose iterator cannot be copied. */
final class Cursors {
    /** @param source a list, or an array of the elements that are left */
    record Cursor(Object source, int position) {}

    /** Whether a class's code may do more with an iterator than go forward. */
    private static final ClassValue<Boolean> MAY_EDIT = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return ClassFiles.chain(type).stream()
                    .flatMap(model -> model.methods().stream())
                    .flatMap(method -> ClassFiles.code(method).stream())
                    .anyMatch(element -> element instanceof InvokeInstruction call
                            && (call.owner().asInternalName().equals("java/util/ListIterator")
                                    || (call.owner().asInternalName().equals("java/util/Iterator")
                                            && call.name().equalsString("remove"))));
        }
    };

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
            if (field instanceof List<?> list && list.iterator().getClass() == type) {
                return value instanceof ListIterator && MAY_EDIT.get(user)
                        ? null
                        : new Cursor(list, list.size() - rest.size());
            }
        }
        return MAY_EDIT.get(user) ? null : new Cursor(rest.toArray(), 0);
    }

    static Iterator<?> iterator(Object source, int position) {
        if (source instanceof Object[] rest) {
            return Arrays.asList(rest).iterator();
        }
        Iterator<?> iterator = ((List<?>) source).iterator();
        for (int i = 0; i < position; i++) {
            if (!iterator.hasNext()) {
                throw new ConcurrentModificationException("a list has shrunk during a loop over it");
            }
            iterator.next();
        }
        return iterator;
    }
}
