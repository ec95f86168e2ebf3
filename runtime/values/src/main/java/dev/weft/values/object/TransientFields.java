package dev.weft.values.object;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.ConstructorAnalysis;
import dev.weft.values.bytecode.FieldReads;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.Step;
import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.classfile.CodeElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The fields that a class leaves out of its copies, and how a copy gets them back: by their initialisers, and then by
 * {@code readObject}. Where a constructor does something to such a field that neither repeats, the original is refused,
 * since its copy would fail or answer wrongly only later.
 */
final class TransientFields {
    private final List<Step> steps = new ArrayList<>();
    private final List<Lost> lost = new ArrayList<>();
    private final SerialHooks hooks;
    private final List<FieldSlot> slots;
    private final boolean any;

    /** Threads may race here: the worst is another trial. */
    private boolean areTried;

    private boolean isTrusted;

    private record Lost(FieldSlot slot, boolean byFilling) {}

    private final class Hook implements Step {
        private final Consumer<GraphNode> code;

        Hook(Consumer<GraphNode> code) {
            this.code = code;
        }

        @Override
        public Kind kind() {
            return Kind.HOOK;
        }

        @Override
        public void run(GraphNode node) {
            code.accept(node);
        }

        @Override
        public boolean recover(GraphNode node, ValueException failure) {
            return survive(failure);
        }
    }

    TransientFields(Class<?> type, List<Field> fields, boolean isBody) {
        hooks = SerialHooks.of(type);
        slots = fields.stream().map(FieldSlot::new).toList();
        any = !fields.isEmpty();
        if (!any) {
            return;
        }
        ConstructorAnalysis constructors = new ConstructorAnalysis(type);
        // An exception keeps what cannot travel in transient fields, and refusing it would hide the failure.
        boolean trusted = hooks.reads() || (hooks.mayRebuild() && !isBody) || Throwable.class.isAssignableFrom(type);
        isTrusted = trusted;
        boolean needsArguments = isBody || Classes.isAny(type, Map.class, Collection.class);
        for (Field field : constructors.inOrder(fields)) {
            Step initialiser = Initialisers.maybeOfTransient(constructors, field, isBody);
            if (initialiser != null) {
                steps.add(initialiser);
            }
            if (trusted) {
                continue;
            }
            if ((initialiser == null && isOnlySetAtBirth(constructors, field, needsArguments))
                    || (constructors.setUp(field) && !constructors.isLazy(field))) {
                lost.add(new Lost(new FieldSlot(field), false));
            }
        }
        if (hooks.reads()) {
            steps.add(new Hook(node -> readObject(node, constructors)));
        }
    }

    private void readObject(GraphNode node, ConstructorAnalysis constructors) {
        Object value = node.self();
        List<@Nullable Object> before =
                slots.stream().<@Nullable Object>map(slot -> slot.get(value)).toList();
        try {
            node.setValidations(hooks.read(value).stream()
                    .<Step>map(validation -> new Hook(_ -> validation.run()))
                    .toList());
        } catch (ValueException e) {
            if (value == node.value()) {
                markUnfinished(value, before, constructors, e);
            }
            throw e;
        }
    }

    /**
     * A field that {@code readObject} uses is finished only if it has been given a value, and is never read there, as a sum or an
     * index that is being filled would be. One that is null, and is set when it is found so, needs no value.
     */
    private void markUnfinished(
            Object value, List<@Nullable Object> before, ConstructorAnalysis constructors, ValueException failure) {
        ClassLoader loader = value.getClass().getClassLoader();
        List<CodeElement> code = ClassFiles.chain(value.getClass()).stream()
                .flatMap(model -> model.methods().stream())
                .filter(method -> method.methodName().equalsString("readObject"))
                .flatMap(method -> ClassFiles.code(method).stream())
                .toList();
        Set<String> read = FieldReads.of(code, loader);
        Set<String> assigned = FieldReads.assignedBy(code, loader);
        for (int i = 0; i < slots.size(); i++) {
            FieldSlot slot = slots.get(i);
            Object now = slot.get(value);
            boolean isAsBefore = slot.isReference() ? now == before.get(i) : Objects.equals(now, before.get(i));
            String name = slot.field().getName();
            if ((read.contains(name) || (isAsBefore && assigned.contains(name)))
                    && !(now == null && constructors.isLazy(slot.field()))) {
                UnsetFields.add(value, slot.field(), failure);
            }
        }
    }

    /** Whether {@code transient} marks data here. A library's collection passes the habit on to its entries and inner views. */
    static boolean areSaved(Class<?> type) {
        boolean inner = type.isMemberClass() && !Modifier.isStatic(type.getModifiers());
        return SerialHooks.writesItself(type)
                || Map.Entry.class.isAssignableFrom(type)
                || (inner && Classes.isAny(type, Map.class, Collection.class));
    }

    /** A count of changes, which no constructor sets, is meant to stay behind. So is an argument that is only stored, unless a collection wraps it. */
    private static boolean isOnlySetAtBirth(ConstructorAnalysis constructors, Field field, boolean needsArguments) {
        boolean direct =
                !constructors.assigning(field).isEmpty() && (needsArguments || !constructors.onlyPassOn(field));
        return field.getType().isPrimitive()
                ? direct
                : (direct || constructors.assignElsewhere(field)) && !constructors.isLazy(field);
    }

    boolean any() {
        return any;
    }

    void copy(Object from, Object to, UnaryOperator<@Nullable Object> translation) {
        slots.forEach(slot -> slot.set(to, translation.apply(slot.get(from))));
    }

    boolean mayBeLost() {
        return !lost.isEmpty();
    }

    /** The initialisers in the order of the source, and then {@code readObject}. */
    List<Step> steps() {
        return steps;
    }

    /** Whether code that was written for Java's serialisation runs on a copy. */
    boolean needHooks() {
        return any && hooks.mayRebuild();
    }

    /** Whether those hooks are needed, and no copy has yet shown that they work. */
    boolean areUntried() {
        return !areTried && needHooks();
    }

    void markTried() {
        areTried = true;
    }

    /** Whether a saved object goes on after a hook has thrown this. A trial would then refuse its every release. */
    boolean survive(ValueException failure) {
        if (SerialHooks.isFromOutside(failure)) {
            return false;
        }
        markTried();
        return true;
    }

    /** Refuses an object that has something in them which its copy would need, and lack. */
    void requireRepeatable(Object value) {
        if (!isTrusted) {
            Births.requireRepeatable(value);
        }
        for (int i = 0; i < lost.size(); i++) {
            FieldSlot slot = lost.get(i).slot;
            boolean byFilling = lost.get(i).byFilling;
            if (slot.isReference() ? holdsSomething(slot.get(value), byFilling) : slot.bits(value) != 0) {
                throw new ValueException("a constructor " + (byFilling ? "configures, fills or starts" : "sets")
                        + " the transient field "
                        + Fields.name(slot.field()) + " in a way that cannot be repeated when the object is loaded or"
                        + " copied. Do all of that in the field's initialiser, which may call a method that takes no"
                        + " monitor and assigns no saved field; or set the field when it is found null; or remove"
                        + " `transient`");
            }
        }
    }

    static boolean holdsSomething(@Nullable Object value, boolean byFilling) {
        return switch (value) {
            case null -> false;
            case Collection<?> elements when byFilling -> !elements.isEmpty();
            case Map<?, ?> map when byFilling -> !map.isEmpty();
            case CharSequence text when byFilling -> !text.isEmpty();
            default -> !(byFilling && isEmptyScalaContainer(value));
        };
    }

    private static boolean isEmptyScalaContainer(Object value) {
        try {
            return ConstructorAnalysis.isScalaContainer(value.getClass())
                    && (boolean) value.getClass().getMethod("isEmpty").invoke(value);
        } catch (ReflectiveOperationException _) {
            return false;
        }
    }
}
