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
import java.util.HashSet;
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

    /** The names of the fields whose initialisers are among the steps. */
    private final Set<String> initialised = new HashSet<>();

    /** The fields that a constructor assigns in a way that no load repeats. */
    private final List<FieldSlot> lost = new ArrayList<>();

    private final SerialHooks hooks;
    private final List<FieldSlot> slots;
    private final boolean any;

    /** Threads may race here: the worst is another trial. */
    private boolean areTried;

    /** Whether its own code answers for its transient fields, so that none of its objects is refused. */
    private final boolean isTrusted;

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
        // An exception keeps what cannot travel in transient fields, and refusing it would hide the failure.
        isTrusted = !any || hooks.reads() || (hooks.mayRebuild() && !isBody) || Throwable.class.isAssignableFrom(type);
        if (!any) {
            return;
        }
        ConstructorAnalysis constructors = new ConstructorAnalysis(type);
        boolean needsArguments = isBody || Classes.isAny(type, Map.class, Collection.class);
        for (Field field : constructors.inOrder(fields)) {
            Step initialiser = Initialisers.maybeOfTransient(constructors, field, isBody);
            if (initialiser != null) {
                steps.add(initialiser);
                initialised.add(field.getName());
            }
            if (isTrusted) {
                continue;
            }
            if ((initialiser == null && isOnlySetAtBirth(constructors, field, needsArguments))
                    || (constructors.setUp(field) && !constructors.isLazy(field))) {
                lost.add(new FieldSlot(field));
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
        for (int i = 0; i < lost.size(); i++) {
            FieldSlot slot = lost.get(i);
            if (slot.isReference() ? slot.get(value) != null : slot.bits(value) != 0) {
                throw refusal("sets", slot.field());
            }
        }
        for (Births.Change change : isTrusted ? List.<Births.Change>of() : Births.changesOf(value)) {
            // A load repeats what one field's initialiser does to another field.
            if (!initialised.contains(change.assigned())) {
                throw refusal("configures, fills or starts", change.field());
            }
        }
    }

    private static ValueException refusal(String does, Field field) {
        return new ValueException("a constructor " + does + " the transient field " + Fields.name(field)
                + " in a way that cannot be repeated when the object is loaded or copied. Do all of that in the field's"
                + " initialiser, which may call a method that takes no monitor and assigns no saved field; or in a"
                + " shared class's @OnLoad; or set the field when a later call finds it null; or remove `transient`");
    }
}
