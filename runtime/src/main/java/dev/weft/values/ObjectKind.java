package dev.weft.values;

import dev.weft.wire.In;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Objects that are written field by field: primitives in the head, references as parts, both in order of name. */
final class ObjectKind extends Kind {
    final Class<?> type;
    final @Nullable Base base;

    /** The saved fields by their names in the layout. */
    final SortedMap<String, Slot> slots;

    final Slot[] references;
    final boolean mayBeSentinel;

    /** Whether an object of it could be one of the {@link ValueConstants}. */
    final boolean mayBeFixed;

    /** Whether the application has declared fields in it that are not written. */
    final boolean dropsFields;

    final Transients transients;
    final HashUse hashUse;

    /** Whether its hooks are needed, and no copy has yet shown that they work. Raced: the worst is another trial. */
    boolean isUntried;

    /** Whether each store into its saved fields is one that the write barrier reports. */
    final boolean isWoven;

    /** Raced: null until it is worked out, and empty if the class is not flat. */
    @SuppressWarnings("NullableOptional")
    private @Nullable Optional<FlatClass> flat;

    private final boolean keepsHashes;
    private final AtomicReference<IdentityHashMap<Object, Class<?>>> constants;
    private final @Nullable Slot hashCache;
    final Slot[] primitives;
    private final boolean isBody;
    private final @Nullable Quirk quirk;
    private final @Nullable Object jdkConstant;

    /** Null until an object of this class is read with a field that the class does not have. */
    private volatile @Nullable CarriedFields carried;

    /** Whether a state of this class has been large enough for a {@link Revision}; also a hint. */
    boolean hasBeenLarge;

    private ObjectKind(
            Class<?> type, Layout layout, SortedMap<String, Slot> slots, @Nullable Base base, Transients transients) {
        super(layout, traits(type, slots.values(), base, transients, layout.form()));
        this.transients = transients;
        this.type = type;
        this.base = base;
        this.slots = slots;
        List<Slot> wide = new ArrayList<>();
        List<Slot> flat = new ArrayList<>();
        for (Slot slot : slots.values()) {
            (slot.isReference() ? wide : flat).add(slot);
        }
        references = wide.toArray(new Slot[0]);
        primitives = flat.toArray(new Slot[0]);
        isBody = layout.form() == Layout.Form.BODY;
        mayBeSentinel = base == null && Constants.mayBeSentinel(type, slots.values());
        mayBeFixed = base == null && ValueConstants.mayBeFixed(type, slots.values());
        dropsFields = transients.any();
        isUntried = transients.needHooks();
        isWoven = base == null
                && slots.values().stream()
                        .map(slot -> slot.field)
                        .allMatch(field -> Modifier.isFinal(field.getModifiers())
                                || !(Internals.isJdk(field.getDeclaringClass())
                                        || Modifier.isTransient(field.getModifiers())));
        hashUse = HashUse.of(type);
        keepsHashes = hashUse.keepsHashes();
        constants = Constants.announced(type);
        hashCache = hashUse.cache() == null ? null : slots.get(hashUse.cache());
        quirk = Quirk.maybeOf(type, references);
        jdkConstant = Internals.isJdk(type) ? JdkConstants.maybeOf(type) : null;
    }

    static ObjectKind of(Class<?> type, Layout naming, @Nullable Base base) {
        if (Modifier.isAbstract(type.getModifiers())) {
            throw new Unfit(type.getName() + " is abstract");
        }
        boolean transientToo = naming.form() == Layout.Form.OBJECT && Quirk.savesTransients(type);
        List<Field> fields = new ArrayList<>();
        List<Field> dropped = new ArrayList<>();
        Map<String, Integer> uses = new HashMap<>();
        for (Field field : Internals.fields(type)) {
            boolean inJdk = Internals.isJdk(field.getDeclaringClass());
            if (Modifier.isTransient(field.getModifiers()) ? transientToo && !inJdk : base == null || !inJdk) {
                fields.add(field);
                uses.put(field.getName(), uses.getOrDefault(field.getName(), 0) + 1);
            } else if (!inJdk && !field.isSynthetic()) {
                dropped.add(field);
            }
        }
        SortedMap<String, Slot> slots = new TreeMap<>();
        for (Field field : fields) {
            boolean hidden = uses.getOrDefault(field.getName(), 0) > 1;
            slots.put(hidden ? Refusals.name(field) : field.getName(), new Slot(field));
        }
        List<Layout.Entry> entries = new ArrayList<>();
        for (var named : slots.entrySet()) {
            Slot slot = named.getValue();
            int typeHash = slot.isReference()
                    ? slot.field.getGenericType().getTypeName().hashCode()
                    : 0;
            entries.add(new Layout.Entry(named.getKey(), slot.primitive, typeHash, false));
        }
        String baseName = base == null ? "" : base.kind.layout.name();
        return new ObjectKind(
                type,
                new Layout(naming.form(), naming.name(), naming.origin(), baseName, entries),
                slots,
                base,
                new Transients(type, dropped, naming.form() == Layout.Form.BODY));
    }

    private static int traits(
            Class<?> type, Collection<Slot> slots, @Nullable Base base, Transients transients, Layout.Form form) {
        // An object without fields is there for its identity, like a lock.
        boolean immutable = base == null && (type.isRecord() || type.isHidden() || !slots.isEmpty());
        for (Slot slot : slots) {
            int modifiers = slot.field.getModifiers();
            immutable &= Modifier.isFinal(modifiers);
        }
        boolean isBody = form == Layout.Form.BODY;
        // Filling an object again would leave in its transient fields what was undone.
        boolean refillable = base == null && (isBody || !transients.any());
        boolean hooked = form == Layout.Form.OBJECT
                && (transients.needHooks() || SerialHooks.of(type).resolves());
        return (immutable ? IMMUTABLE : 0)
                | (refillable ? REFILLABLE : 0)
                | (hooked ? HOOKED : 0)
                | (transients.needWork() || (base != null && base.kind.is(SETTLES)) ? SETTLES : 0);
    }

    @Override
    Kind forValue(Object value) {
        CarriedFields some = carried;
        return some == null ? this : some.kindOf(value, this);
    }

    /** Whether its objects are all in their saved fields, and reading one is no more than setting those. */
    boolean isOnlyFields() {
        return base == null
                && quirk == null
                && hashCache == null
                && !dropsFields
                && !is(HOOKED)
                && layout.origin().isEmpty()
                && !Internals.isJdk(type);
    }

    /** Null if it has none, or if some of its objects carry fields. */
    @Nullable
    FlatClass flat(Kinds kinds) {
        Optional<FlatClass> known = flat;
        if (known == null) {
            known = Optional.ofNullable(FlatClass.maybeOf(this, kinds));
            flat = known;
        }
        return carried == null ? known.orElse(null) : null;
    }

    /** Whether its objects need no look at what they are or hold. */
    boolean isOrdinary() {
        return !mayBeSentinel
                && !dropsFields
                && (!mayBeFixed || Objects.requireNonNull(constants.get()).isEmpty());
    }

    @Override
    boolean keepsHashes() {
        return keepsHashes;
    }

    synchronized CarriedFields carried() {
        CarriedFields some = carried;
        if (some == null) {
            some = new CarriedFields();
            carried = some;
        }
        return some;
    }

    @Override
    @Nullable
    Object[] write(Object value, GraphWriter writer) {
        for (Slot slot : primitives) {
            // A copy works out its own hash, which may depend on the process. Nor is working it out a change.
            slot.primitive.write(writer.out, slot == hashCache ? 0 : slot.bits(value));
        }
        @Nullable Object[] parts = referencesOf(value);
        return base == null ? parts : base.write(value, parts, writer);
    }

    /** The values to write for {@link #references}. */
    @Nullable
    Object[] referencesOf(Object value) {
        @Nullable Object[] parts = references.length == 0 ? NO_PARTS : new Object[references.length];
        for (int i = 0; i < parts.length; i++) {
            parts[i] = references[i].get(value);
        }
        if (quirk != null) {
            quirk.beforeWrite(value, parts);
        }
        return parts;
    }

    @Override
    Object create(In head, int parts, GraphReader reader) {
        requireParts(parts, references.length);
        return blank(reader);
    }

    void requireParts(int found, int fields) {
        if (base == null ? found != fields : found < fields) {
            throw new IllegalArgumentException("malformed input: a " + layout.name() + " of " + found + " parts");
        }
    }

    Object blank(GraphReader reader) {
        return isBody ? reader.body(type) : Memory.blank(type);
    }

    /** A body that belongs to no shared object. */
    Object scratch() {
        return Memory.blank(type);
    }

    @Override
    void fill(Node node, GraphReader reader) {
        for (Slot slot : primitives) {
            slot.setBits(node.value, slot.primitive.read(node.head));
        }
        for (int i = 0; i < references.length; i++) {
            references[i].set(node.value, node.parts[i]);
        }
        fillRest(node, references.length, reader);
        if (jdkConstant != null && (slots.isEmpty() || jdkConstant.equals(node.value))) {
            reader.replace(node, jdkConstant);
        }
    }

    /** What follows the object's own fields. */
    void fillRest(Node node, int ownParts, GraphReader reader) {
        if (base != null) {
            base.fill(node, ownParts, reader);
        }
        if (quirk != null) {
            quirk.afterFill(node.value);
        }
    }

    @Override
    void settle(Node node) {
        settleBase(node);
        initialiseTransients(node);
    }

    void settleBase(Node node) {
        if (base != null && base.kind.is(SETTLES)) {
            base.settle(node);
        }
    }

    void initialiseTransients(Node node) {
        if (node.isNew) {
            transients.rebuild(node);
            node.isNew = false;
        }
    }

    @Override
    Object resolve(Object copy) {
        return dropsFields
                ? SerialHooks.of(type).rebuilt(copy)
                : SerialHooks.of(type).canonical(copy);
    }

    @Override
    boolean isIntact(Node node, boolean thorough) {
        return base == null || base.isIntact(node, thorough);
    }

    @Override
    String step(Node node, int part) {
        if (part >= references.length) {
            return "[" + (part - references.length) + "]";
        }
        // The fields of the JDK's wrappers mean nothing to a user.
        boolean wrapper = Internals.isJdk(type) && !Throwable.class.isAssignableFrom(type);
        return wrapper ? "" : "." + references[part].field.getName();
    }
}
