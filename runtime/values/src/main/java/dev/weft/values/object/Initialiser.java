package dev.weft.values.object;

import dev.weft.values.bytecode.ConstructorAnalysis;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.Step;
import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.JdkValues;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives one field the value of an expression, which takes the object. */
final class Initialiser implements Step {
    private static final long LONGEST_TICK_NANOS = 20_000_000;

    private final Kind kind;
    private final FieldSlot slot;
    private final MethodHandle expression;
    private final boolean seesState;
    private final Set<String> reads;
    private final Supplier<List<Initialiser>> inputs;

    /** Whether its code shows that the expression draws its value, or a run after a tick of the clock has. */
    private volatile boolean draws;

    private volatile boolean hasRunAfterATick;

    /** {@code inputs} are those of the object's saved fields that the expression reads, as far as they can run again. */
    Initialiser(
            Kind kind,
            FieldSlot slot,
            MethodHandle expression,
            boolean seesState,
            Set<String> reads,
            Supplier<List<Initialiser>> inputs,
            boolean draws) {
        this.draws = draws;
        this.kind = kind;
        this.slot = slot;
        this.expression = expression;
        this.seesState = seesState;
        this.reads = reads;
        this.inputs = inputs;
    }

    @Override
    public Kind kind() {
        return kind;
    }

    @Override
    public String field() {
        return slot.field().getName();
    }

    @Override
    public boolean seesState() {
        return seesState;
    }

    @Override
    public Set<String> reads() {
        return reads;
    }

    @Override
    public void run(GraphNode node) {
        try {
            Object value = expression.invoke(node.self());
            DrawnFields drawn = kind == Kind.ADDED_FIELD ? DrawnFields.maybeWatcher() : null;
            if (drawn != null && (draws || drawn.hasAny(node.value(), reads) || changesWhenRunAgain(value, node))) {
                drawn.add(node.value(), slot);
            }
            slot.set(node.value(), value);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new ValueException("the initialiser of " + Fields.name(slot.field()) + " threw " + e, e);
        }
    }

    /** This finds a source that lies behind an interface. Only plain values can be compared, and some of them only by their text. */
    private boolean changesWhenRunAgain(@Nullable Object value, GraphNode node) throws Throwable {
        if (value == null || !JdkValues.contains(value.getClass().getName())) {
            return false;
        }
        return differs(value, node) || (!hasRunAfterATick && differsAfterATick(value, node));
    }

    private boolean differs(Object value, GraphNode node) throws Throwable {
        return !value.toString().equals(String.valueOf((Object) expression.invoke(node.self())));
    }

    /** It takes up to a millisecond, so its answer stands for all objects. */
    private boolean differsAfterATick(Object value, GraphNode node) throws Throwable {
        long start = System.currentTimeMillis();
        long deadline = System.nanoTime() + LONGEST_TICK_NANOS;
        while (System.currentTimeMillis() == start && System.nanoTime() - deadline < 0) {
            Thread.onSpinWait();
        }
        if (differs(value, node)) {
            draws = true;
        }
        hasRunAfterATick = true;
        return draws;
    }

    /**
     * In one process the expression met only the first values of the fields that it reads, so it is given those. If it throws
     * on them too, the field is left {@linkplain UnsetFields unset}.
     */
    @Override
    public boolean recover(GraphNode node, ValueException failure) {
        if (kind == Kind.ADDED_FIELD || !seesState || SerialHooks.isFromOutside(failure)) {
            return false;
        }
        List<Initialiser> first = inputs.get();
        List<@Nullable Object> saved = first.stream()
                .<@Nullable Object>map(input -> input.slot.get(node.value()))
                .toList();
        try {
            first.forEach(input -> input.run(node));
            run(node);
        } catch (ValueException _) {
            // The first failure is the one that is logged.
            if (!slot.isReference() || !new ConstructorAnalysis(node.value().getClass()).isLazy(slot.field())) {
                UnsetFields.add(node.value(), slot.field(), failure);
            }
        } finally {
            for (int i = 0; i < first.size(); i++) {
                first.get(i).slot.set(node.value(), saved.get(i));
            }
        }
        return true;
    }
}
