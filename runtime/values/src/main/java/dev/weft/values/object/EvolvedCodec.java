package dev.weft.values.object;

import dev.weft.values.bytecode.ConstructorAnalysis;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.Step;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.Primitive;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.TypeLayout.FieldEntry;
import dev.weft.values.format.ValueException;
import dev.weft.values.jdk.Loggers;
import dev.weft.values.naming.FormerNames;
import dev.weft.values.naming.NumberedClass;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads objects that another version of their class wrote, and writes them again with the fields that today's class
 * lacks. Fields are matched by name:
 *
 * <ul>
 *   <li>in both: the value must fit today's type without loss;
 *   <li>only in the class: it gets its initialiser's value;
 *   <li>only in the bytes: it is carried along, unless the class declares it transient or static, which drops it once no other version runs;
 *   <li>one only in the class and one only in the bytes, of one type: refused, since it looks like a rename.
 * </ul>
 */
public final class EvolvedCodec extends TypeCodec {
    private static final ScopedValue<Boolean> KEEPING = ScopedValue.newInstance();

    /** In the name of the field of a lazy val of Scala 3, before its number. */
    private static final String LAZY_VAL = "$lzy";

    private final ObjectCodec today;
    private final List<TypeLayout.LazyVal> savedLazyVals;
    private final List<FieldEntry> saved;
    private final List<FieldEntry> savedReferences;
    private final Set<String> carried = new HashSet<>();
    private final List<FieldSlot> retyped = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();
    private final Set<Field> addedFields = new HashSet<>();

    private final List<LazyValBits> lazyVals;
    private final boolean hasOtherTypeArguments;

    /** For a saved field, the added fields that may be the same one under a new name. */
    private final Map<String, List<String>> lookalikes = new TreeMap<>();

    /** The added fields whose types name a class that may have been renamed. */
    private final List<Field> ofOwnTypes = new ArrayList<>();

    /** The lost fields that have been found to be no renames, each with the types that it held. */
    private final Set<Map.Entry<String, Set<TypeLayout>>> merelyLost = ConcurrentHashMap.newKeySet();

    /** The saved fields that today's class declares transient or static. */
    private final Set<String> unwanted;

    private final boolean isLibrarysCollection;

    /** Null unless this codec drops fields: its twin that carries them, for when it may not. */
    private @Nullable EvolvedCodec keeper;

    private BooleanSupplier mayDrop = () -> true;

    private EvolvedCodec(
            TypeLayout savedLayout, ObjectCodec today, SortedMap<String, FieldEntry> written, Set<String> unwanted) {
        super(
                today.layout().withFields(written.values()),
                REBUILDS | today.traitsAmong(SETTLES | ORDERED | HOOKED | RESOLVES | TABLE | KEY_ARRAYS | INNER));
        this.today = today;
        this.unwanted = unwanted;
        this.isLibrarysCollection =
                layout().form() == TypeLayout.Form.OBJECT && LibraryFields.isCollection(today.type());
        this.savedLazyVals = savedLayout.lazyVals();
        this.saved = savedLayout.fields();
        this.hasOtherTypeArguments = savedLayout.hasOtherTypeArguments(today.layout());
        this.savedReferences = referencesIn(saved);
        Map<String, FieldEntry> added = byName(today.layout());
        for (FieldEntry field : saved) {
            FieldEntry now = added.remove(field.name());
            if (now == null && written.containsKey(field.name())) {
                carried.add(field.name());
            } else if (now != null && !now.hasTypeOf(field)) {
                retyped.add(Objects.requireNonNull(today.slots().get(field.name())));
            }
        }
        for (FieldEntry field : saved) {
            for (FieldEntry other : added.values()) {
                if (isLost(field)
                        && mayHaveBeen(
                                Objects.requireNonNull(today.slots().get(other.name()))
                                        .field(),
                                field,
                                today)) {
                    lookalikes
                            .computeIfAbsent(field.name(), _ -> new ArrayList<>())
                            .add(other.name());
                }
            }
        }
        lazyVals = LazyValBits.of(today.slots(), saved);
        steps.add(new Check(this::checkParts));
        ConstructorAnalysis constructors = new ConstructorAnalysis(today.type());
        // In the order of the source, since one initialiser may use another's field.
        for (Field field : constructors.inOrder(Fields.of(today.type()))) {
            for (String name : added.keySet()) {
                FieldSlot slot = Objects.requireNonNull(today.slots().get(name));
                if (slot.field().equals(field)) {
                    addedFields.add(field);
                    if (GoneNames.mayBeIn(field)) {
                        ofOwnTypes.add(field);
                    }
                    LibraryFields.requireAddable(field, today.type(), constructors);
                    Optional.ofNullable(Initialisers.maybeOfAdded(
                                    constructors,
                                    field,
                                    layout().form() == TypeLayout.Form.BODY,
                                    LibraryFields.mayNotHaveBeenSaved(field, today.type(), savedLayout)))
                            .ifPresent(steps::add);
                }
            }
        }
        if (!lookalikes.isEmpty()) {
            steps.add(new Check(this::checkLookalikes));
        }
    }

    /** Whether the class that wrote the field had it, and today's says nothing of it. */
    private boolean isLost(FieldEntry field) {
        return carried.contains(field.name()) && !field.carried() && !unwanted.contains(field.name());
    }

    /** Whether today's field has the saved one's type, which may have been saved before some of its classes were renamed. */
    private static boolean mayHaveBeen(Field now, FieldEntry before, ObjectCodec today) {
        if (now.getType().isPrimitive() || before.primitive() != Primitive.NONE) {
            return Primitive.of(now.getType()) == before.primitive();
        }
        return FormerNames.ofType(
                        today.type().getClassLoader(), now.getGenericType().getTypeName())
                .stream()
                .anyMatch(name -> name.hashCode() == before.typeHash());
    }

    /** The codec that reads this layout into today's class. */
    public static TypeCodec reading(TypeLayout stored, ObjectCodec today, BooleanSupplier mayDrop) {
        TypeLayout saved = Namesakes.matching(stored, today.slots());
        TypeLayout now = today.layout();
        if (!saved.jdkBase().equals(now.jdkBase())) {
            throw new ValueException(
                    now.name() + " has another JDK superclass than when it was written. Put the old one back");
        }
        boolean sameFields = saved.fields().equals(now.fields());
        String origin = NumberedClass.description(saved.origin());
        if (today.type().isAnonymousClass()
                && !(sameFields && origin.equals(NumberedClass.description(now.origin())))) {
            throw new ValueException(
                    "it holds the anonymous class " + saved.name() + " (a " + origin + "), and that name"
                            + " now belongs to a class that differs. Put the anonymous classes back as they were, and use"
                            + " named classes in state");
        }
        if (sameFields
                && !saved.hasOtherTypeArguments(now)
                && (saved.lazyVals().isEmpty() || saved.lazyVals().equals(now.lazyVals()))) {
            return today;
        }
        SortedMap<String, FieldEntry> written = byName(now);
        Set<String> unwanted = new HashSet<>();
        for (FieldEntry field : saved.fields()) {
            FieldEntry kept = new FieldEntry(field.name(), field.primitive(), field.typeHash(), true);
            if (!field.name().equals(Namesakes.OUTDATED)
                    && written.putIfAbsent(field.name(), kept) == null
                    && isUnwanted(field, today)) {
                if (KEEPING.isBound() && !field.carried()) {
                    throw new ValueException(now.name() + " declares " + field.name()
                            + " transient or static, and so would drop its saved value");
                }
                unwanted.add(field.name());
            }
        }
        EvolvedCodec keeper = new EvolvedCodec(saved, today, written, unwanted);
        if (!written.keySet().removeAll(unwanted)) {
            return keeper;
        }
        EvolvedCodec dropper = new EvolvedCodec(saved, today, written, unwanted);
        dropper.keeper = keeper;
        dropper.mayDrop = mayDrop;
        return dropper;
    }

    /** Runs a load that refuses to drop a saved field. Each layout is judged once, so its codecs must be used for nothing else. */
    public static void keepingFields(Runnable load) {
        ScopedValue.where(KEEPING, true).run(load);
    }

    /** A superclass may always have had an unsaved field of that name. So it counts only if it is not the JDK's, and has the saved type. */
    private static boolean isUnwanted(FieldEntry saved, ObjectCodec today) {
        for (Class<?> level = today.type(); !Classes.isJdk(level); level = level.getSuperclass()) {
            for (Field field : level.getDeclaredFields()) {
                if ((field.getModifiers() & (Modifier.TRANSIENT | Modifier.STATIC)) != 0
                        && (Fields.name(field).equals(saved.name())
                                || (field.getName().equals(saved.name())
                                        && (level == today.type() || mayHaveBeen(field, saved, today))))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static SortedMap<String, FieldEntry> byName(TypeLayout layout) {
        SortedMap<String, FieldEntry> entries = new TreeMap<>();
        layout.fields().forEach(field -> entries.put(field.name(), field));
        return entries;
    }

    private static List<FieldEntry> referencesIn(List<FieldEntry> fields) {
        return fields.stream()
                .filter(field -> field.primitive() == Primitive.NONE)
                .toList();
    }

    @Override
    public Object create(In head, int parts, ReadContext reader) {
        today.requireParts(parts, savedReferences.size());
        return today.blank(reader);
    }

    @Override
    public void fill(GraphNode node, ReadContext reader) {
        if (keeper != null && !mayDrop.getAsBoolean()) {
            keeper.fill(node, reader);
            return;
        }
        Map<String, @Nullable Object> extra = new HashMap<>();
        Set<String> unevaluated = savedLazyVals.isEmpty() ? Set.of() : new HashSet<>();
        int part = 0;
        for (FieldEntry field : saved) {
            Primitive primitive = field.primitive();
            boolean isReference = primitive == Primitive.NONE;
            Object value = isReference ? node.parts()[part++] : primitive.box(primitive.read(node.head()));
            FieldSlot slot = today.slots().get(field.name());
            boolean isBitmap = false;
            for (TypeLayout.LazyVal lazy : savedLazyVals) {
                if (lazy.bitmap().equals(field.name())) {
                    isBitmap = true;
                    if (((Primitive.bits(Objects.requireNonNull(value)) >>> lazy.bit()) & 1) == 0) {
                        unevaluated.add(lazy.name());
                    }
                }
            }
            if (slot != null && isBitmap) {
                continue; // its width depends on the number of lazy vals, and it is set below
            }
            if (slot != null) {
                slot.set(
                        node.value(),
                        retyped.contains(slot)
                                ? Conversions.convert(value, slot.field())
                                : Loggers.fitting(slot.field().getType(), value));
            } else if (carried.contains(field.name())) {
                if (isLibrarysCollection && value != null && isLost(field)) {
                    throw LibraryFields.changed(today.type(), "lost", field.name());
                }
                List<String> others = lookalikes.get(field.name());
                if (others != null && value != null && (isReference || Primitive.bits(value) != 0)) {
                    throw renamed(field.name(), others.getLast());
                }
                if (isReference && value != null && !ofOwnTypes.isEmpty() && isLost(field)) {
                    requireNoRename(field, reader.layoutsIn(value));
                }
                extra.put(field.name(), value);
            }
        }
        markLazyVals(node.value(), unevaluated);
        if (extra.isEmpty()) {
            today.dropCarried(node.value());
        } else {
            reader.hold(extra);
            today.carried().put(node.value(), this, extra);
            UnmadeFields.loaded(node.value(), today, extra);
        }
        today.fillRest(node, part, reader);
    }

    /** Refuses a lost field that would have an added one's type, if the classes that it holds had been renamed. */
    private void requireNoRename(FieldEntry lost, Set<TypeLayout> held) {
        if (merelyLost.contains(Map.entry(lost.name(), held))) {
            return;
        }
        GoneNames names = new GoneNames(held, today.type().getClassLoader());
        for (Field added : ofOwnTypes) {
            if (names.explain(added, lost.typeHash())) {
                throw new ValueException(renamed(lost.name(), added.getName()).getMessage()
                        + ". A class that it holds has gone too. If that was renamed, give it @RenamedFrom");
            }
        }
        merelyLost.add(Map.entry(lost.name(), held));
    }

    private void markLazyVals(Object value, Set<String> unevaluated) {
        for (LazyValBits bits : lazyVals) {
            if (savedLazyVals.isEmpty()) {
                bits.renumber(value);
            } else {
                bits.mark(value, unevaluated);
            }
        }
        for (String name : unevaluated) {
            if (today.slots().containsKey(name)
                    && today.layout().lazyVals().stream()
                            .noneMatch(lazy -> lazy.name().equals(name))) {
                throw new ValueException(
                        layout().name() + "." + name + " was a lazy val that had not been worked out, and"
                                + " would now stay null or zero. Keep it lazy, or give the plain val another name");
            }
        }
    }

    private ValueException renamed(String old, String added) {
        if (old.contains(LAZY_VAL) && added.startsWith(old.substring(0, old.indexOf(LAZY_VAL)) + LAZY_VAL)) {
            return new ValueException(layout().name() + " keeps a lazy val in the field " + added + ", which was " + old
                    + ". Scala 3 numbers the lazy vals of one name in a source file, so put those of the file's other"
                    + " classes back as they were, and give new ones other names");
        }
        if (added.endsWith("." + old)) {
            return new ValueException(layout().name() + " now has several fields that are called " + old
                    + ", and the saved state does not say whose value it has. Give the new one another name");
        }
        return new ValueException(layout().name() + " has lost the field " + old + " and gained " + added
                + " of the same type, which looks like a rename and would hide the saved value. Use the name " + old
                + " again; or, if its data is not wanted, declare " + old + " as a transient field");
    }

    /** What needs the object's parts to be complete. */
    private void checkParts(Object value) {
        if (!carried.isEmpty() || keeper != null) {
            today.carried().loosen(value);
        }
        retyped.forEach(slot -> ContentsCheck.ofField(value, slot));
        if (hasOtherTypeArguments) {
            ContentsCheck.ofInherited(value);
        }
    }

    /** The lost fields held null or zero. A rename is harmless only if their lookalikes start so too. */
    private void checkLookalikes(Object value) {
        lookalikes.forEach((old, others) -> others.forEach(name -> {
            FieldSlot slot = Objects.requireNonNull(today.slots().get(name));
            if (slot.isReference() ? slot.get(value) != null : slot.bits(value) != 0) {
                throw renamed(old, name);
            }
        }));
    }

    private record Check(Consumer<Object> code) implements Step {
        @Override
        public Kind kind() {
            return Kind.CHECK;
        }

        @Override
        public boolean seesState() {
            return false;
        }

        @Override
        public void run(GraphNode node) {
            code.accept(node.value());
        }
    }

    @Override
    public List<Step> steps(GraphNode node) {
        List<Step> own = today.steps(node);
        return own.isEmpty()
                ? steps
                : Stream.concat(steps.stream(), own.stream()).toList();
    }

    @Override
    public Set<Field> addedFields() {
        return addedFields;
    }

    @Override
    public void settle(GraphNode node) {
        today.settle(node);
    }

    @Override
    public void keepAll(GraphNode node, boolean callsKeys) {
        today.keepAll(node, callsKeys);
    }

    @Override
    public List<@Nullable Object> keys(GraphNode node) {
        return today.keys(node);
    }

    @Override
    public boolean reorder(GraphNode node) {
        return today.reorder(node);
    }

    @Override
    public boolean survivesResolve(ValueException failure) {
        return today.survivesResolve(failure);
    }

    @Override
    public boolean keepsHashes() {
        return today.keepsHashes();
    }

    @Override
    public Object resolve(Object copy) {
        return today.resolve(copy);
    }

    @Override
    public boolean isIntact(GraphNode node, boolean thorough) {
        return today.isIntact(node, thorough);
    }

    @Override
    public boolean ignores(int part) {
        return part < savedReferences.size()
                && !today.slots().containsKey(savedReferences.get(part).name());
    }

    @Override
    public @Nullable Object[] write(Object value, WriteContext writer) {
        Map<String, @Nullable Object> extra = today.carried().valuesOf(value);
        writer.hold(extra);
        @Nullable Object[] own = today.referencesOf(value);
        List<@Nullable Object> parts = new ArrayList<>();
        int next = 0;
        for (FieldEntry field : layout().fields()) {
            FieldSlot slot = today.slots().get(field.name());
            if (field.primitive() == Primitive.NONE) {
                parts.add(slot == null ? extra.get(field.name()) : own[next++]);
            } else {
                long bits = slot == null
                        ? Primitive.bits(Objects.requireNonNull(extra.get(field.name())))
                        : slot.bits(value);
                field.primitive().write(writer.out(), bits);
            }
        }
        return today.base == null ? parts.toArray() : today.base.write(value, parts.toArray(), writer);
    }

    @Override
    public String step(GraphNode node, int part) {
        List<FieldEntry> fields = node.isBeingRead() ? savedReferences : referencesIn(layout().fields());
        return part < fields.size() ? "." + fields.get(part).name() : "[" + (part - fields.size()) + "]";
    }
}
