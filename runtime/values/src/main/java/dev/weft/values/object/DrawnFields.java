package dev.weft.values.object;

import dev.weft.values.bytecode.ClosedCode;
import dev.weft.values.naming.AppLambdas;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The added fields to which a load has given a value from chance, a clock or a counter. Only a real load saves such a value, so the
 * object never has the one that a copy gets. The {@link UnmadeFields} count too, since their zeros are no values either.
 */
public final class DrawnFields {
    private static final ScopedValue<DrawnFields> WATCHER = ScopedValue.newInstance();

    private final IdentityHashMap<Object, List<FieldSlot>> slots = new IdentityHashMap<>(2);

    /** Runs the load of a copy. */
    public static DrawnFields during(Runnable load) {
        DrawnFields drawn = new DrawnFields();
        ScopedValue.where(WATCHER, drawn).run(load);
        return drawn;
    }

    /** Null unless such a load is running. */
    static @Nullable DrawnFields maybeWatcher() {
        return WATCHER.isBound() ? WATCHER.get() : null;
    }

    void add(Object owner, FieldSlot slot) {
        slots.computeIfAbsent(owner, _ -> new ArrayList<>()).add(slot);
    }

    boolean hasAny(Object owner, Set<String> names) {
        return slots.getOrDefault(owner, List.of()).stream()
                .anyMatch(slot -> names.contains(slot.field().getName()));
    }

    public boolean has(Object owner, Field field) {
        return !isEmpty() && hasAny(owner, Set.of(field.getName()));
    }

    public boolean isEmpty() {
        return slots.isEmpty();
    }

    /** As an error message names them. */
    public List<String> names() {
        return slots.values().stream()
                .flatMap(List::stream)
                .map(slot -> Fields.name(slot.field()))
                .distinct()
                .sorted()
                .toList();
    }

    /** Whether all are the body's own, and the function is a lambda whose code shows that it reads none. A part's could be returned unread. */
    public boolean areUnreadBy(Object function, Object body) {
        List<FieldSlot> own = slots.get(body);
        return own != null
                && slots.size() == 1
                && AppLambdas.maybeHost(function.getClass()) != null
                && ClosedCode.readsNone(
                        AppLambdas.describe(function.getClass()),
                        body.getClass(),
                        own.stream().map(slot -> slot.field().getName()).collect(Collectors.toSet()));
    }

    /** Gives each another value: null, zero, or one in place of zero. */
    public void spoil() {
        slots.forEach((owner, fields) -> fields.forEach(slot -> {
            if (slot.isReference()) {
                slot.set(owner, null);
            } else {
                slot.setBits(owner, slot.bits(owner) == 0 ? 1 : 0);
            }
        }));
    }
}
