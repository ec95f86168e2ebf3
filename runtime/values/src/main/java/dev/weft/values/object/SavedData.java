package dev.weft.values.object;

import dev.weft.Shared;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.IdentityIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What some objects that have just been read have in their saved fields, down to the nodes and arrays inside the JDK's
 * collections. It is noted before the application's code runs on them and put back afterwards, so that no load changes what
 * was saved.
 */
public final class SavedData {
    private static final Set<String> INSIDES =
            Set.of("java.util", "java.util.concurrent", "java.util.concurrent.atomic");

    private record Place(FieldSlot slot, boolean inJdk, boolean transientToo) {
        /** Whether a change to the owner's field need not be one of data. To find out reads its class file. */
        boolean isCacheOf(Object owner) {
            return !inJdk
                    && (transientToo
                            || slot.field()
                                    .getName()
                                    .equals(HashUse.of(owner.getClass()).cache()));
        }
    }

    private record Plan(List<Place> saved, List<FieldSlot> dropped) {}

    private static final ClassValue<Plan> PLANS = new ClassValue<>() {
        @Override
        protected Plan computeValue(Class<?> type) {
            boolean transientToo = !type.isAnnotationPresent(Shared.class) && TransientFields.areSaved(type);
            Plan plan = new Plan(new ArrayList<>(), new ArrayList<>());
            for (Field field : Fields.of(type)) {
                boolean inJdk = Classes.isJdk(field.getDeclaringClass());
                if (inJdk || transientToo || !Modifier.isTransient(field.getModifiers())) {
                    plan.saved.add(new Place(new FieldSlot(field), inJdk, transientToo));
                } else if (!field.isSynthetic()) {
                    plan.dropped.add(new FieldSlot(field));
                }
            }
            return plan;
        }
    };

    private final List<Object> objects = new ArrayList<>();
    private final IdentityIndex known = new IdentityIndex();
    private final List<@Nullable Object> references = new ArrayList<>();
    private final LongArrayList numbers = new LongArrayList();

    public SavedData(List<Object> read) {
        read.forEach(this::add);
        for (int i = 0; i < objects.size(); i++) {
            note(objects.get(i));
        }
    }

    private void add(Object value) {
        if (known.numberOrAdd(value) < 0) {
            objects.add(value);
        }
    }

    private void note(Object value) {
        if (value.getClass().isArray()) {
            int length = Array.getLength(value);
            Object copy = Array.newInstance(value.getClass().getComponentType(), length);
            System.arraycopy(value, 0, copy, 0, length);
            references.add(copy);
            if (copy instanceof Object[] elements) {
                Arrays.stream(elements).forEach(this::addIfInside);
            }
            return;
        }
        for (Place place : PLANS.get(value.getClass()).saved) {
            if (place.slot.isReference()) {
                Object part = place.slot.get(value);
                references.add(part);
                if (place.inJdk) {
                    addIfInside(part);
                }
            } else {
                numbers.add(place.slot.bits(value));
            }
        }
    }

    /** What the whole process shares is left alone. */
    private void addIfInside(@Nullable Object part) {
        if (part != null
                && (part.getClass().isArray()
                        || INSIDES.contains(part.getClass().getPackageName()))
                && !(part instanceof Enum || part instanceof Locale || part instanceof Currency)) {
            add(part);
        }
    }

    /**
     * Returns whether more had changed than caches.
     *
     * @param isAdded whether an object's field was not in the saved state, and so stays as it is
     */
    public boolean restore(BiPredicate<Object, Field> isAdded) {
        boolean changed = false;
        int nextReference = 0;
        int nextNumber = 0;
        for (Object value : objects) {
            if (value.getClass().isArray()) {
                changed |= restoreArray(Objects.requireNonNull(references.get(nextReference++)), value);
                continue;
            }
            for (Place place : PLANS.get(value.getClass()).saved) {
                FieldSlot slot = place.slot;
                if (slot.isReference()) {
                    Object then = references.get(nextReference++);
                    Object now = slot.get(value);
                    if (now != then && !isAdded.test(value, slot.field()) && !isShownCopy(value, then, now)) {
                        slot.set(value, then);
                        changed |= then != null && !place.isCacheOf(value);
                    }
                } else {
                    long then = numbers.getLong(nextNumber++);
                    if (slot.bits(value) != then && !isAdded.test(value, slot.field())) {
                        slot.setBits(value, then);
                        changed |= !place.isCacheOf(value);
                    }
                }
            }
        }
        return changed;
    }

    /** The objects that are no longer as they were, but for caches and the views that the JDK's collections keep. */
    List<Object> changed() {
        List<Object> changed = new ArrayList<>();
        int nextReference = 0;
        int nextNumber = 0;
        for (Object value : objects) {
            boolean differs = value.getClass().isArray()
                    && !isSameArray(Objects.requireNonNull(references.get(nextReference++)), value);
            for (Place place : PLANS.get(value.getClass()).saved) {
                FieldSlot slot = place.slot;
                if (slot.isReference()) {
                    Object then = references.get(nextReference++);
                    differs |= slot.get(value) != then && !(then == null && keepsAView(slot.field()));
                } else {
                    differs |= slot.bits(value) != numbers.getLong(nextNumber++)
                            && !slot.field()
                                    .getName()
                                    .equals(HashUse.of(value.getClass()).cache());
                }
            }
            if (differs) {
                changed.add(value);
            }
        }
        return changed;
    }

    private static boolean keepsAView(Field field) {
        return Fields.isLazyInit(field)
                || (Classes.isJdk(field.getDeclaringClass())
                        && Classes.isAny(field.getDeclaringClass(), Map.class, Collection.class)
                        && Classes.isAny(field.getType(), Map.class, Collection.class));
    }

    private static boolean isSameArray(Object then, Object array) {
        return then instanceof Object[] elements
                ? Arrays.equals(elements, (Object[]) array, (one, other) -> one == other ? 0 : 1)
                : Objects.deepEquals(then, array);
    }

    private static boolean restoreArray(Object then, Object array) {
        boolean same = isSameArray(then, array);
        if (!same) {
            System.arraycopy(then, 0, array, 0, Array.getLength(then));
        }
        return !same;
    }

    /** A defensive copy stays if a transient field shows it, since that would otherwise miss all later changes. */
    private static boolean isShownCopy(Object holder, @Nullable Object then, @Nullable Object now) {
        if (then == null || now == null) {
            return false;
        }
        boolean[] shown = {false};
        for (FieldSlot slot : PLANS.get(holder.getClass()).dropped) {
            Reachable.walk(slot.get(holder), part -> {
                shown[0] |= part == now;
                return part != holder && !shown[0];
            });
        }
        return shown[0] && Objects.deepEquals(then, now);
    }
}
