package dev.weft.values;

import dev.weft.values.Layout.Entry;
import dev.weft.wire.In;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads objects that another version of their class wrote, and writes them again with the fields that today's class
 * lacks. Fields are matched by name:
 *
 * <ul>
 *   <li>in both: the value must fit today's type without loss;
 *   <li>only in the class: it gets its initialiser's value;
 *   <li>only in the bytes: it is carried along, unless the class declares it transient or static, which drops it;
 *   <li>one only in the class and one only in the bytes, of one type: refused, since it looks like a rename.
 * </ul>
 */
final class EvolvedKind extends Kind {
    private final ObjectKind today;
    private final List<Entry> saved;
    private final List<Entry> savedReferences;
    private final Set<String> carried = new HashSet<>();
    private final List<Slot> retyped = new ArrayList<>();
    private final List<Consumer<Node>> initialisers = new ArrayList<>();

    /** For a saved field, the added field that may be the same one under a new name. */
    private final Map<String, String> lookalikes = new HashMap<>();

    private EvolvedKind(Layout savedLayout, ObjectKind today, SortedMap<String, Entry> written) {
        super(today.layout.withFields(written.values()), SETTLES | (today.is(HOOKED) ? HOOKED : 0));
        this.today = today;
        this.saved = savedLayout.fields();
        this.savedReferences = referencesIn(saved);
        Map<String, Entry> added = byName(today.layout);
        for (Entry field : saved) {
            Entry now = added.remove(field.name());
            if (now == null && written.containsKey(field.name())) {
                carried.add(field.name());
            } else if (now != null && !now.hasTypeOf(field)) {
                retyped.add(Objects.requireNonNull(today.slots.get(field.name())));
            }
        }
        for (Entry field : saved) {
            for (Entry other : added.values()) {
                if (carried.contains(field.name()) && !field.carried() && other.hasTypeOf(field)) {
                    lookalikes.put(field.name(), other.name());
                }
            }
        }
        Constructors constructors = new Constructors(today.type);
        // In the order of the source, since one initialiser may use another's field.
        for (Field field : Internals.fields(today.type)) {
            for (String name : added.keySet()) {
                Slot slot = Objects.requireNonNull(today.slots.get(name));
                if (slot.field.equals(field)) {
                    Optional.ofNullable(
                                    Initialisers.maybeOfAdded(constructors, field, layout.form() == Layout.Form.BODY))
                            .ifPresent(initialisers::add);
                }
            }
        }
    }

    /** The kind that reads this layout into today's class. */
    static Kind reading(Layout saved, ObjectKind today) {
        Layout now = today.layout;
        if (!saved.base().equals(now.base())) {
            throw new Unfit(now.name() + " has another JDK superclass than when it was written. Put the old one back");
        }
        boolean sameFields = saved.fields().equals(now.fields());
        String origin = NumberedClass.description(saved.origin());
        if (today.type.isAnonymousClass() && !(sameFields && origin.equals(NumberedClass.description(now.origin())))) {
            throw new Unfit("it holds the anonymous class " + saved.name() + " (a " + origin + "), and that name"
                    + " now belongs to a class that differs. Put the anonymous classes back as they were, and use"
                    + " named classes in state");
        }
        if (sameFields) {
            return today;
        }
        SortedMap<String, Entry> written = byName(now);
        Set<String> dropped = declaredNames(today.type);
        for (Entry field : saved.fields()) {
            if (!dropped.contains(field.name())) {
                written.putIfAbsent(field.name(), new Entry(field.name(), field.primitive(), field.typeHash(), true));
            }
        }
        return new EvolvedKind(saved, today, written);
    }

    private static Set<String> declaredNames(Class<?> type) {
        Set<String> names = new HashSet<>();
        for (Class<?> level = type; level != null; level = level.getSuperclass()) {
            for (Field field : level.getDeclaredFields()) {
                if ((field.getModifiers() & (Modifier.TRANSIENT | Modifier.STATIC)) != 0) {
                    names.add(field.getName());
                }
            }
        }
        return names;
    }

    private static SortedMap<String, Entry> byName(Layout layout) {
        SortedMap<String, Entry> entries = new TreeMap<>();
        layout.fields().forEach(field -> entries.put(field.name(), field));
        return entries;
    }

    private static List<Entry> referencesIn(List<Entry> fields) {
        return fields.stream()
                .filter(field -> field.primitive() == Primitive.NONE)
                .toList();
    }

    @Override
    Object create(In head, int parts, GraphReader reader) {
        today.requireParts(parts, savedReferences.size());
        return today.blank(reader);
    }

    @Override
    void fill(Node node, GraphReader reader) {
        Map<String, @Nullable Object> extra = new HashMap<>();
        int part = 0;
        for (Entry field : saved) {
            Primitive primitive = field.primitive();
            boolean isReference = primitive == Primitive.NONE;
            Object value = isReference ? node.parts[part++] : primitive.box(primitive.read(node.head));
            Slot slot = today.slots.get(field.name());
            if (slot != null) {
                slot.set(node.value, retyped.contains(slot) ? Conversions.convert(value, slot.field) : value);
            } else if (carried.contains(field.name())) {
                if (lookalikes.containsKey(field.name())
                        && value != null
                        && (isReference || Primitive.bits(value) != 0)) {
                    throw renamed(field.name());
                }
                extra.put(field.name(), value);
            }
        }
        if (!extra.isEmpty()) {
            reader.hold(extra);
            today.carried().put(node.value, this, extra);
        }
        today.fillRest(node, part, reader);
    }

    private Unfit renamed(String old) {
        return new Unfit(layout.name() + " has lost the field " + old + " and gained " + lookalikes.get(old)
                + " of the same type, which looks like a rename and would hide the saved value. Use the name " + old
                + " again; or, if its data is not wanted, declare " + old + " as a transient field");
    }

    @Override
    void settle(Node node) {
        today.settleBase(node);
        for (Slot slot : retyped) {
            Conversions.checkContents(slot.get(node.value), slot.field);
        }
        initialisers.forEach(initialiser -> initialiser.accept(node));
        today.initialiseTransients(node);
    }

    @Override
    boolean keepsHashes() {
        return today.keepsHashes();
    }

    @Override
    Object resolve(Object copy) {
        return today.resolve(copy);
    }

    @Override
    boolean isIntact(Node node, boolean thorough) {
        return today.isIntact(node, thorough);
    }

    @Override
    boolean ignores(int part) {
        return part < savedReferences.size()
                && !today.slots.containsKey(savedReferences.get(part).name());
    }

    @Override
    @Nullable
    Object[] write(Object value, GraphWriter writer) {
        Map<String, @Nullable Object> extra = today.carried().valuesOf(value);
        writer.hold(extra);
        @Nullable Object[] own = today.referencesOf(value);
        List<@Nullable Object> parts = new ArrayList<>();
        int next = 0;
        for (Entry field : layout.fields()) {
            Slot slot = today.slots.get(field.name());
            if (field.primitive() == Primitive.NONE) {
                parts.add(slot == null ? extra.get(field.name()) : own[next++]);
            } else {
                long bits = slot == null
                        ? Primitive.bits(Objects.requireNonNull(extra.get(field.name())))
                        : slot.bits(value);
                field.primitive().write(writer.out, bits);
            }
        }
        return today.base == null ? parts.toArray() : today.base.write(value, parts.toArray(), writer);
    }

    @Override
    String step(Node node, int part) {
        List<Entry> fields = node.isBeingRead() ? savedReferences : referencesIn(layout.fields());
        return part < fields.size() ? "." + fields.get(part).name() : "[" + (part - fields.size()) + "]";
    }
}
