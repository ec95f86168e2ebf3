package dev.weft.values.object;

import dev.weft.values.identity.NewObjectMap;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Sees which transient fields a constructor changes. Woven code reports each use of such a field. Its contents are noted at the first
 * use in a constructor, and compared at the end, so it does not matter which code makes the change.
 */
public final class Births {
    /**
     * A constructor has changed what the field holds.
     *
     * @param assigned the transient field whose value the constructor was working out just then, or else empty
     */
    record Change(Field field, String assigned) {}

    private static final class Birth {
        /** A constructor's tasks add to it too. */
        final Map<FieldSlot, FieldContents> noted = new ConcurrentHashMap<>();

        final boolean isInInitialiser;
        String assigned = "";

        Birth(boolean isInInitialiser) {
            this.isInInitialiser = isInInitialiser;
        }
    }

    private record OwnedChange(WeakReference<Object> owner, Change change) {}

    private static final ClassValue<List<FieldSlot>> SLOTS = new ClassValue<>() {
        @Override
        protected List<FieldSlot> computeValue(Class<?> type) {
            return Fields.of(type).stream()
                    .filter(field -> Modifier.isTransient(field.getModifiers())
                            && !field.getType().isPrimitive())
                    .map(FieldSlot::new)
                    .toList();
        }
    };

    /**
     * The constructors that are running. Each keeps its own entry alive in a local variable, since the notes may lead to the object,
     * and a constructor that throws removes nothing.
     */
    private static final NewObjectMap<WeakReference<Birth>> OPEN = new NewObjectMap<>();

    private static final NewObjectMap<List<Change>> CHANGES = new NewObjectMap<>();

    /**
     * The changes to what classes' initialisers have made. Any of those objects may yet become a constant, so none is hashed. There
     * may be very many, so a change is only appended, and the search is left to the object's saves.
     */
    private static final ClassValue<Queue<OwnedChange>> IN_INITIALISERS = new ClassValue<>() {
        @Override
        protected Queue<OwnedChange> computeValue(Class<?> type) {
            return new ConcurrentLinkedQueue<>();
        }
    };

    private Births() {}

    /** A constructor has called its superclass's, or another of its own class. Returns what it must pass to {@link #end}. */
    public static Object begin(Object object, boolean isInInitialiser) {
        Birth birth = new Birth(isInInitialiser);
        if (isInInitialiser) {
            OPEN.putLikelyConstant(object, new WeakReference<>(birth));
        } else {
            OPEN.put(object, new WeakReference<>(birth));
        }
        return birth;
    }

    /** Any code is about to read or assign the field. */
    public static void using(Object object, String field, boolean assigns) {
        note(object, field, assigns ? FieldContents::markAssigned : _ -> {});
    }

    /** Code is about to change what the field holds, in a way that no comparison would show. */
    public static void commanding(Object object, String field) {
        note(object, field, FieldContents::markCommanded);
    }

    private static void note(Object object, String field, Consumer<FieldContents> use) {
        WeakReference<Birth> open = OPEN.get(object);
        Birth birth = open == null ? null : open.get();
        if (birth == null) {
            return;
        }
        for (FieldSlot slot : SLOTS.get(object.getClass())) {
            Object value = slot.field().getName().equals(field) ? slot.get(object) : null;
            if (value != null) {
                use.accept(birth.noted.computeIfAbsent(slot, _ -> new FieldContents(object, value)));
            }
        }
    }

    /** The constructor begins a statement that assigns this transient field, or with an empty name any other code. */
    public static void turnTo(Object object, Object begun, String assigned) {
        Birth birth = (Birth) begun;
        birth.noted.forEach((slot, contents) -> {
            if (contents.differFrom(slot.get(object))) {
                add(object, birth, new Change(slot.field(), birth.assigned));
            }
        });
        birth.noted.clear();
        birth.assigned = assigned;
    }

    private static void add(Object object, Birth birth, Change change) {
        if (birth.isInInitialiser) {
            IN_INITIALISERS.get(object.getClass()).add(new OwnedChange(new WeakReference<>(object), change));
        } else {
            List<Change> all = new ArrayList<>(Objects.requireNonNullElse(CHANGES.get(object), List.of()));
            all.add(change);
            CHANGES.put(object, all);
        }
    }

    public static void end(Object object, Object begun) {
        turnTo(object, begun, "");
        OPEN.remove(object);
    }

    static List<Change> changesOf(Object object) {
        List<Change> changes = CHANGES.get(object);
        if (changes != null) {
            return changes;
        }
        Queue<OwnedChange> ofClass = IN_INITIALISERS.get(object.getClass());
        return ofClass.isEmpty()
                ? List.of()
                : ofClass.stream()
                        .filter(one -> one.owner.refersTo(object))
                        .map(OwnedChange::change)
                        .toList();
    }
}
