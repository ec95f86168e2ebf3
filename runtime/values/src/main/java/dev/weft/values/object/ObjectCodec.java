package dev.weft.values.object;

import dev.weft.values.bytecode.CodeHashes;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.Step;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.identity.Constants;
import dev.weft.values.identity.SameData;
import dev.weft.values.jdk.JdkConstants;
import dev.weft.values.jdk.Loggers;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.KotlinObject;
import dev.weft.values.reflect.RawMemory;
import dev.weft.values.reflect.ResolvedType;
import dev.weft.values.reflect.Supertypes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Objects that are written field by field: primitives in the head, references as parts, both in order of name. */
public final class ObjectCodec extends TypeCodec {
    private final Class<?> type;
    final @Nullable JdkSuperclass base;

    private final SortedMap<String, FieldSlot> slots;

    private final FieldSlot[] references;
    private final int[] viewCaches;
    private final boolean mayBeSentinel;

    private final boolean mayBeFixed;
    private final boolean isScalaEnum;
    private final boolean hasScalasNumbers;
    private final @Nullable KotlinObject kotlinObject;

    private final boolean dropsFields;

    private final TransientFields transients;

    private final boolean isWoven;

    private final boolean keepsHashes;
    private final Constants constants;
    private final @Nullable FieldSlot hashCache;
    private final FieldSlot[] primitives;
    private final boolean isBody;
    private final boolean isOnlyFields;
    private final @Nullable SpecialCase specialCase;
    private final @Nullable Object jdkConstant;

    /** Null until an object of this class is read with a field that the class does not have. */
    private volatile @Nullable CarriedFields carried;

    private ObjectCodec(
            Class<?> type,
            TypeLayout layout,
            SortedMap<String, FieldSlot> slots,
            @Nullable JdkSuperclass base,
            TransientFields transients) {
        super(layout, traits(type, slots.values(), base, transients, layout.form()));
        this.transients = transients;
        this.type = type;
        this.base = base;
        this.slots = slots;
        references = slots.values().stream().filter(FieldSlot::isReference).toArray(FieldSlot[]::new);
        primitives = slots.values().stream().filter(slot -> !slot.isReference()).toArray(FieldSlot[]::new);
        viewCaches = CachedViews.among(references);
        isBody = layout.form() == TypeLayout.Form.BODY;
        mayBeSentinel = base == null && mayBeSentinel(type, slots.values());
        mayBeFixed = base == null && mayBeFixed(type, slots.values());
        isScalaEnum = ScalaEnums.includes(type);
        hasScalasNumbers = ScalaEnums.hasNumbers(type);
        kotlinObject = base == null ? KotlinObject.maybeOf(type, slots.values()) : null;
        dropsFields = transients.any();
        isWoven = base == null
                && slots.values().stream()
                        .map(slot -> slot.field())
                        .allMatch(field -> Modifier.isFinal(field.getModifiers())
                                || !(Classes.isJdk(field.getDeclaringClass())
                                        || Modifier.isTransient(field.getModifiers())));
        HashUse hashUse = HashUse.of(type);
        keepsHashes = hashUse.keepsHashes() || HashUse.hashesThroughHelper(type);
        constants = Constants.of(type);
        hashCache = hashUse.cache() == null ? null : slots.get(hashUse.cache());
        specialCase = SpecialCase.maybeOf(type, references);
        jdkConstant = Classes.isJdk(type) ? JdkConstants.maybeOf(type) : null;
        isOnlyFields = base == null
                && specialCase == null
                && hashCache == null
                && viewCaches.length == 0
                && !dropsFields
                && !is(HOOKED)
                && layout().origin().isEmpty()
                && !Classes.isJdk(type);
    }

    /** {@code naming} is the layout without its fields. */
    public static ObjectCodec of(Class<?> type, TypeLayout naming) {
        return of(type, naming, null);
    }

    /** For a class that extends a JDK class whose contents need that codec. */
    public static ObjectCodec ofSubclass(Class<?> type, TypeLayout naming, Class<?> jdkClass, TypeCodec jdkCodec) {
        return of(type, naming, new JdkSuperclass(jdkClass, jdkCodec));
    }

    private static ObjectCodec of(Class<?> type, TypeLayout naming, @Nullable JdkSuperclass base) {
        if (Modifier.isAbstract(type.getModifiers())) {
            throw new ValueException(type.getName() + " is abstract");
        }
        boolean transientToo = naming.form() == TypeLayout.Form.OBJECT && TransientFields.areSaved(type);
        List<Field> fields = new ArrayList<>();
        List<Field> dropped = new ArrayList<>();
        Map<String, Integer> uses = new HashMap<>();
        for (Field field : Fields.of(type)) {
            boolean inJdk = Classes.isJdk(field.getDeclaringClass());
            if (Modifier.isTransient(field.getModifiers()) ? transientToo && !inJdk : base == null || !inJdk) {
                fields.add(field);
                uses.put(field.getName(), uses.getOrDefault(field.getName(), 0) + 1);
            } else if (!inJdk && !field.isSynthetic()) {
                dropped.add(field);
            }
        }
        SortedMap<String, FieldSlot> slots = new TreeMap<>();
        for (Field field : fields) {
            boolean hidden = uses.getOrDefault(field.getName(), 0) > 1 || Namesakes.hidesAnUnsavedField(field);
            slots.put(hidden ? Fields.name(field) : field.getName(), new FieldSlot(field));
        }
        List<TypeLayout.FieldEntry> entries = new ArrayList<>();
        for (var named : slots.entrySet()) {
            FieldSlot slot = named.getValue();
            int typeHash = slot.isReference()
                    ? slot.field().getGenericType().getTypeName().hashCode()
                    : 0;
            entries.add(new TypeLayout.FieldEntry(named.getKey(), slot.primitive(), typeHash, false));
        }
        String baseName =
                TypeLayout.baseOf(base == null ? "" : base.codec.layout().name(), ResolvedType.superclassesOf(type));
        // A shared object's supertypes matter to those that hold it, so its references record them.
        List<Integer> supertypes = naming.form() == TypeLayout.Form.BODY ? List.of() : Supertypes.of(type);
        int code = isTable(type, base, naming.form()) ? CodeHashes.ofLoader(type) : 0;
        return new ObjectCodec(
                type,
                new TypeLayout(
                        naming.form(),
                        naming.name(),
                        naming.origin(),
                        baseName,
                        entries,
                        code,
                        supertypes,
                        LazyValBits.named(slots)),
                slots,
                base,
                new TransientFields(type, dropped, naming.form() == TypeLayout.Form.BODY));
    }

    private static int traits(
            Class<?> type,
            Collection<FieldSlot> slots,
            @Nullable JdkSuperclass base,
            TransientFields transients,
            TypeLayout.Form form) {
        // An object without fields is there for its identity, like a lock.
        boolean immutable = base == null && (type.isRecord() || type.isHidden() || !slots.isEmpty());
        for (FieldSlot slot : slots) {
            int modifiers = slot.field().getModifiers();
            immutable &= Modifier.isFinal(modifiers);
        }
        boolean isBody = form == TypeLayout.Form.BODY;
        // Filling an object again would leave in its transient fields what was undone.
        boolean refillable = base == null && (isBody || !transients.any());
        boolean resolves = form == TypeLayout.Form.OBJECT
                && (SerialHooks.of(type).resolves() || (base == null && KotlinObject.maybeOf(type, slots) != null));
        boolean hooked = resolves || (form == TypeLayout.Form.OBJECT && transients.needHooks());
        return (immutable ? IMMUTABLE : 0)
                | (refillable ? REFILLABLE : 0)
                | (Classes.isLambdaOrInner(type) && (base == null || Classes.addsCodeAndData(type)) ? INNER : 0)
                | (hooked ? HOOKED : 0)
                | (resolves ? RESOLVES : 0)
                | (isTable(type, base, form) ? TABLE : 0)
                | (base == null && KeyArrays.maybeOf(type) != null ? KEY_ARRAYS : 0)
                | (transients.steps().isEmpty() ? 0 : REBUILDS)
                | (base == null ? 0 : base.codec.traitsAmong(SETTLES | ORDERED));
    }

    private static boolean isTable(Class<?> type, @Nullable JdkSuperclass base, TypeLayout.Form form) {
        return base == null && form == TypeLayout.Form.OBJECT && KeyTable.maybeOf(type) != null;
    }

    /** Whether objects of this class cannot change, and have nothing but their identity to be told apart by. */
    private static boolean mayBeSentinel(Class<?> type, Collection<FieldSlot> slots) {
        return (type == Object.class || !Classes.isJdk(type))
                && slots.stream().allMatch(slot -> Modifier.isFinal(slot.field().getModifiers()))
                && (slots.isEmpty() || !Classes.overrides(type, "equals", Object.class));
    }

    /** Whether it is a library's collection, or an application's class whose fields are final, or else private and plain. */
    private static boolean mayBeFixed(Class<?> type, Collection<FieldSlot> slots) {
        if (Classes.isAny(type, Map.class, Collection.class) && SerialHooks.writesItself(type)) {
            return true;
        }
        return !Classes.isJdk(type)
                && (type.isRecord() || !slots.isEmpty())
                && slots.stream()
                        .allMatch(slot -> Modifier.isFinal(slot.field().getModifiers())
                                || (slot.field().getModifiers() == Modifier.PRIVATE
                                        && (!slot.isReference()
                                                || slot.field().getType() == String.class
                                                || slot.field().getType().isEnum())));
    }

    public Class<?> type() {
        return type;
    }

    @Override
    public Class<?> maybeClassRead() {
        return type;
    }

    /** The saved fields by their names in the layout. */
    public SortedMap<String, FieldSlot> slots() {
        return slots;
    }

    /** The saved reference fields, in the order of its parts. */
    public FieldSlot[] references() {
        return references;
    }

    /** The saved primitive fields, in the order of its head. */
    public FieldSlot[] primitives() {
        return primitives;
    }

    /** The field in which its objects keep their hash code. It is written as zero. */
    public @Nullable FieldSlot maybeHashCache() {
        return hashCache;
    }

    /** Whether its objects cannot change, and have nothing but their identity to be told apart by. */
    public boolean mayBeSentinel() {
        return mayBeSentinel;
    }

    /** Whether an object of it may never change, and so could be a constant that keeps its identity. */
    public boolean mayBeFixed() {
        return mayBeFixed;
    }

    /** Whether its objects are among the {@link ScalaEnums}. */
    public boolean isScalaEnum() {
        return isScalaEnum;
    }

    /** Whether the application has declared fields in it that are not written. */
    public boolean dropsFields() {
        return dropsFields;
    }

    /** Whether each store into its saved fields is one that the write barrier reports. */
    public boolean isWoven() {
        return isWoven;
    }

    /** Whether its serialisation hooks are needed, and no copy has yet shown that they work. */
    public boolean isUntried() {
        return transients.areUntried();
    }

    public void markTried() {
        transients.markTried();
    }

    /** Whether its class extends a JDK class that has a codec of its own. */
    public boolean hasJdkSuperclass() {
        return base != null;
    }

    /** The codec of that JDK class, whose parts follow those of the fields. */
    public @Nullable TypeCodec jdkCodec() {
        return base == null ? null : base.codec;
    }

    /** Gives one object of the class what another has in the fields that are not written. */
    public void copyTransients(Object from, Object to, UnaryOperator<@Nullable Object> translation) {
        if (type.isInstance(to)) {
            transients.copy(from, to, translation);
        }
    }

    /** Whether {@link #requireRepeatableTransients} refuses some objects. */
    public boolean mayLoseTransients() {
        return transients.mayBeLost();
    }

    /** Refuses an object that has something in a transient field which its copy would need, and lack. */
    public void requireRepeatableTransients(Object value) {
        transients.requireRepeatable(value);
    }

    /** A codec for the same class, whose layout has this origin. */
    public ObjectCodec withOrigin(String origin) {
        return of(type, new TypeLayout(TypeLayout.Form.OBJECT, layout().name(), origin, "", List.of()), null);
    }

    @Override
    public TypeCodec forValue(Object value) {
        CarriedFields some = carried;
        return some == null ? this : some.codecOf(value, this);
    }

    /** Whether its objects are all in their saved fields, and reading one is no more than setting those. */
    public boolean isOnlyFields() {
        return isOnlyFields;
    }

    /** Whether some of its objects carry the values of fields that the class no longer has. */
    public boolean carriesFields() {
        return carried != null;
    }

    /** Gives one object of the class the values of such fields that another has. */
    public void copyCarried(Object from, Object to) {
        CarriedFields some = carried;
        if (some != null) {
            some.copy(from, to);
        }
    }

    /** An object that is filled again must not keep what it has been given to carry since. */
    void dropCarried(Object value) {
        CarriedFields some = carried;
        if (some != null) {
            some.drop(value);
        }
    }

    /** Whether its objects need no look at what they are or hold. */
    public boolean isOrdinary() {
        return !mayBeSentinel && !isScalaEnum && !dropsFields && constants.isEmpty();
    }

    @Override
    public boolean keepsHashes() {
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
    public @Nullable Object[] write(Object value, WriteContext writer) {
        writePrimitives(value, writer.out());
        @Nullable Object[] parts = referencesOf(value);
        return base == null ? parts : base.write(value, parts, writer);
    }

    /** They begin its head. */
    public void writePrimitives(Object value, Out out) {
        for (FieldSlot slot : primitives) {
            // A copy works out its own hash, which may depend on the process. Nor is working it out a change.
            slot.primitive().write(out, slot == hashCache ? 0 : slot.bits(value));
        }
    }

    /** One of those objects whose hash the value may have stored. */
    public @Nullable Object maybeHashedAmong(Object value, Set<Object> among) {
        return specialCase instanceof StoredHashCheck check ? check.maybeHashedAmong(value, among) : null;
    }

    /** The values to write for {@link #references}. */
    @Nullable
    Object[] referencesOf(Object value) {
        @Nullable Object[] parts = references.length == 0 ? NO_PARTS : new Object[references.length];
        for (int i = 0; i < parts.length; i++) {
            parts[i] = references[i].get(value);
        }
        for (int at : viewCaches) {
            parts[at] = CachedViews.isOne(parts[at]) ? null : parts[at];
        }
        if (specialCase != null) {
            specialCase.beforeWrite(value, parts);
        }
        return parts;
    }

    @Override
    public Object create(In head, int parts, ReadContext reader) {
        requireParts(parts, references.length);
        return blank(reader);
    }

    void requireParts(int found, int fields) {
        if (base == null ? found != fields : found < fields) {
            throw new IllegalArgumentException("malformed input: a " + layout().name() + " of " + found + " parts");
        }
    }

    Object blank(ReadContext reader) {
        return isBody ? reader.body(type) : RawMemory.blank(type);
    }

    /** A body that belongs to no shared object. */
    public Object scratch() {
        return RawMemory.blank(type);
    }

    @Override
    public void fill(GraphNode node, ReadContext reader) {
        dropCarried(node.value());
        for (FieldSlot slot : primitives) {
            slot.setBits(node.value(), slot.primitive().read(node.head()));
        }
        for (int i = 0; i < references.length; i++) {
            references[i].set(
                    node.value(), Loggers.fitting(references[i].field().getType(), node.parts()[i]));
        }
        fillRest(node, references.length, reader);
        if (jdkConstant != null && (slots.isEmpty() || jdkConstant.equals(node.value()))) {
            reader.replace(node, jdkConstant);
        }
    }

    /** What follows the object's own fields. */
    void fillRest(GraphNode node, int ownParts, ReadContext reader) {
        if (base != null) {
            base.fill(node, ownParts, reader);
        }
        if (specialCase != null) {
            specialCase.afterFill(node.value(), reader);
        }
    }

    @Override
    public void settle(GraphNode node) {
        if (base != null) {
            base.change(node, base.codec::settle);
        }
    }

    @Override
    public void keepAll(GraphNode node, boolean callsKeys) {
        if (base != null) {
            base.change(node, plain -> base.codec.keepAll(plain, callsKeys));
        }
    }

    @Override
    public List<@Nullable Object> keys(GraphNode node) {
        return base == null ? List.of() : base.codec.keys(JdkSuperclass.plain(node));
    }

    @Override
    public boolean reorder(GraphNode node) {
        boolean filledAgain = base != null && base.codec.reorder(JdkSuperclass.plain(node));
        if (base != null && filledAgain) {
            base.change(node, _ -> {});
        }
        return filledAgain;
    }

    @Override
    public List<Step> steps(GraphNode node) {
        return node.needsInitialisers() ? transients.steps() : List.of();
    }

    @Override
    public boolean survivesResolve(ValueException failure) {
        return !hasScalasNumbers && transients.survive(failure);
    }

    public boolean isKotlinObject() {
        return kotlinObject != null;
    }

    /** Whether an equal copy can take the place of one of its objects. */
    public boolean hasEquals() {
        return SerialHooks.of(type).hasEquals();
    }

    @Override
    public Object resolve(Object copy) {
        Object today = hasScalasNumbers ? ScalaEnums.maybeToday(copy) : null;
        if (today != null) {
            return today;
        }
        Object instance = kotlinObject == null ? null : kotlinObject.maybeInstance();
        if (instance != null) {
            return SameData.in(copy, instance) ? instance : copy;
        }
        SerialHooks hooks = SerialHooks.of(type);
        Object resolved = dropsFields ? hooks.rebuilt(copy) : hooks.canonical(copy);
        // A pooled instance that lacks what was saved must not take its place. A hook that gives a new object each time
        // only
        // rebuilds the copy.
        boolean losesData = resolved != copy
                && resolved.getClass() == type
                && !isScalaEnum
                && hooks.hasEquals()
                && !SameData.in(copy, resolved)
                && (!dropsFields || hooks.rebuilt(copy) == resolved);
        return losesData ? copy : resolved;
    }

    @Override
    public boolean isIntact(GraphNode node, boolean thorough) {
        return base == null || base.codec.isIntact(JdkSuperclass.plain(node), thorough);
    }

    @Override
    public String step(GraphNode node, int part) {
        if (part >= references.length) {
            return "[" + (part - references.length) + "]";
        }
        // The fields of the JDK's wrappers mean nothing to a user.
        boolean wrapper = Classes.isJdk(type) && !Throwable.class.isAssignableFrom(type);
        return wrapper ? "" : "." + references[part].field().getName();
    }
}
