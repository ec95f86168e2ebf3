package dev.weft.values.bytecode;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.StackMapFrameInfo;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.DiscontinuedInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each instruction takes from the stack, found in one pass over the code. Where paths with different values meet,
 * the value becomes unknown, which always leads to the general, slower weaving.
 */
public final class Operands {
    /** One value; a long or a double fills two stack slots with the same one. */
    public static final class Value {
        /** The static type, or null if it is unknown or no reference. */
        public final @Nullable ClassDesc type;

        public final boolean isThis;

        /** The instruction that gives it, or -1. */
        private int producer = -1;

        /** The instructions that take it. */
        public final List<Integer> consumers = new ArrayList<>(1);

        private boolean lost;

        private List<Value> merges = List.of();

        private Value(@Nullable ClassDesc type, boolean isThis) {
            this.type = type;
            this.isThis = isThis;
        }

        int producer() {
            return producer;
        }

        /** Whether it also goes somewhere that was not followed. */
        public boolean isLost() {
            return lost;
        }

        /** The unknown values that it becomes where paths meet. */
        public List<Value> merges() {
            return merges;
        }

        private void mergeInto(Value union) {
            merges = Stream.concat(merges.stream(), Stream.of(union)).toList();
            lost = true;
        }
    }

    private final Value[][] inputs;
    private final Value[] outputs;
    private final Map<Label, List<Value>> arriving = new HashMap<>();
    private final Map<Integer, @Nullable ClassDesc> locals = new HashMap<>();
    public final boolean thisIsFixed;
    private List<Value> stack = new ArrayList<>();
    private boolean fallsThrough = true;
    private int index;

    public Operands(ClassDesc owner, MethodModel method, CodeModel code, Listing listing) {
        inputs = new Value[listing.size()][];
        outputs = new Value[listing.size()];
        boolean isStatic = (method.flags().flagsMask() & ClassFile.ACC_STATIC) != 0;
        boolean fixed = !isStatic;
        Set<Label> joins = new HashSet<>();
        for (CodeElement element : listing.elements) {
            joins.addAll(Listing.targets(element));
            fixed &= !(element instanceof StoreInstruction store && store.slot() == 0);
        }
        thisIsFixed = fixed;
        for (ExceptionCatch range : listing.catches) {
            joins.add(range.handler());
            arriving.put(range.handler(), List.of(unknown()));
        }
        Map<Label, StackMapFrameInfo> frames = new HashMap<>();
        code.findAttribute(Attributes.stackMapTable())
                .ifPresent(table -> table.entries().forEach(frame -> frames.put(frame.target(), frame)));
        int slot = 0;
        for (ClassDesc type : (isStatic
                        ? method.methodTypeSymbol()
                        : method.methodTypeSymbol().insertParameterTypes(0, owner))
                .parameterList()) {
            locals.put(slot, type);
            slot += TypeKind.from(type).slotSize();
        }
        for (index = 0; index < listing.size(); index++) {
            CodeElement element = listing.elements.get(index);
            if (element instanceof LabelTarget target && joins.contains(target.label())) {
                join(target.label(), frames.get(target.label()));
            } else if (element instanceof Instruction instruction) {
                step(instruction);
            }
        }
    }

    /** The value in this slot of those that the instruction takes, the deepest being 0. */
    public Value input(int instruction, int slot) {
        return inputs[instruction][slot];
    }

    /** Empty for an instruction that only rearranges the stack. */
    public List<Value> inputs(int instruction) {
        return inputs[instruction] == null ? List.of() : Arrays.asList(inputs[instruction]);
    }

    /** The instruction that gives that value, or -1 if it is not known. */
    public int producer(int instruction, int slot) {
        return input(instruction, slot).producer;
    }

    public int producerOfArgument(int instruction, InvokeInstruction call, int argument) {
        int slot = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
        for (int i = 0; i < argument; i++) {
            slot += TypeKind.from(call.typeSymbol().parameterType(i)).slotSize();
        }
        return producer(instruction, slot);
    }

    /** Null if the instruction makes no value. */
    public @Nullable Value output(int instruction) {
        return outputs[instruction];
    }

    private void join(Label label, @Nullable StackMapFrameInfo frame) {
        if (fallsThrough) {
            jump(label);
        }
        stack = new ArrayList<>(arriving.getOrDefault(label, List.of()));
        fallsThrough = true;
        locals.clear();
        int slot = 0;
        for (var local : frame == null ? List.of() : frame.locals()) {
            if (local instanceof StackMapFrameInfo.ObjectVerificationTypeInfo object) {
                locals.put(slot, object.classSymbol());
            }
            boolean wide = local == StackMapFrameInfo.SimpleVerificationTypeInfo.LONG
                    || local == StackMapFrameInfo.SimpleVerificationTypeInfo.DOUBLE;
            slot += wide ? 2 : 1;
        }
    }

    private void jump(Label label) {
        List<Value> merged = new ArrayList<>(stack);
        List<Value> earlier = arriving.get(label);
        for (int i = 0; earlier != null && i < merged.size(); i++) {
            Value other = earlier.size() == merged.size() ? earlier.get(i) : unknown();
            if (other != merged.get(i)) {
                Value union = unknown();
                other.mergeInto(union);
                merged.set(i, union).mergeInto(union);
            }
        }
        arriving.put(label, merged);
    }

    private void step(Instruction instruction) {
        Opcode opcode = instruction.opcode();
        switch (instruction) {
            case LoadInstruction load -> {
                take(0);
                give(new Value(locals.get(load.slot()), thisIsFixed && load.slot() == 0), load.typeKind());
            }
            case StoreInstruction store ->
                locals.put(store.slot(), take(store.typeKind().slotSize())[0].type);
            case ConstantInstruction constant ->
                apply(
                        0,
                        constant.typeKind(),
                        opcode == Opcode.ACONST_NULL || constant.constantValue() instanceof String
                                ? ConstantDescs.CD_String
                                : null);
            case FieldInstruction field -> {
                int receiver = opcode == Opcode.GETFIELD || opcode == Opcode.PUTFIELD ? 1 : 0;
                if (opcode == Opcode.GETFIELD || opcode == Opcode.GETSTATIC) {
                    apply(receiver, TypeKind.from(field.typeSymbol()), field.typeSymbol());
                } else {
                    take(receiver + TypeKind.from(field.typeSymbol()).slotSize());
                }
            }
            case InvokeInstruction invoke -> invoke(opcode == Opcode.INVOKESTATIC ? 0 : 1, invoke.typeSymbol());
            case InvokeDynamicInstruction dynamic -> invoke(0, dynamic.typeSymbol());
            case ArrayLoadInstruction load -> {
                ClassDesc array = take(2)[0].type;
                give(new Value(array == null ? null : array.componentType(), false), load.typeKind());
            }
            case ArrayStoreInstruction store -> take(2 + store.typeKind().slotSize());
            case NewObjectInstruction made ->
                apply(0, TypeKind.REFERENCE, made.className().asSymbol());
            case NewPrimitiveArrayInstruction made ->
                apply(1, TypeKind.REFERENCE, made.typeKind().upperBound().arrayType());
            case NewReferenceArrayInstruction made ->
                apply(1, TypeKind.REFERENCE, made.componentType().asSymbol().arrayType());
            case NewMultiArrayInstruction made ->
                apply(made.dimensions(), TypeKind.REFERENCE, made.arrayType().asSymbol());
            case TypeCheckInstruction check ->
                apply(1, TypeKind.INT, opcode == Opcode.CHECKCAST ? check.type().asSymbol() : null);
            case ConvertInstruction convert -> apply(convert.fromType().slotSize(), convert.toType(), null);
            case OperatorInstruction operator -> operate(opcode, operator.typeKind());
            case StackInstruction _ -> shuffle(opcode);
            case BranchInstruction _ -> {
                fallsThrough = opcode != Opcode.GOTO && opcode != Opcode.GOTO_W;
                take(!fallsThrough ? 0 : opcode.name().startsWith("IF_") ? 2 : 1);
            }
            case MonitorInstruction _ -> take(1);
            case TableSwitchInstruction _, LookupSwitchInstruction _, ThrowInstruction _ -> leave(1);
            case ReturnInstruction exit -> leave(exit.typeKind().slotSize());
            case DiscontinuedInstruction.RetInstruction _ -> leave(0);
            case DiscontinuedInstruction.JsrInstruction _ -> locals.clear();
            default -> take(0);
        }
        for (Label target : Listing.targets(instruction)) {
            jump(target);
        }
    }

    private void leave(int slots) {
        take(slots);
        fallsThrough = false;
    }

    private void invoke(int receiver, MethodTypeDesc type) {
        int slots = receiver;
        for (int i = 0; i < type.parameterCount(); i++) {
            slots += TypeKind.from(type.parameterType(i)).slotSize();
        }
        apply(slots, TypeKind.from(type.returnType()), type.returnType());
    }

    private void operate(Opcode opcode, TypeKind kind) {
        int size = kind.slotSize();
        switch (opcode) {
            case ARRAYLENGTH -> apply(1, TypeKind.INT, null);
            case INEG, LNEG, FNEG, DNEG -> apply(size, kind, null);
            case LSHL, LSHR, LUSHR -> apply(3, kind, null);
            case LCMP, DCMPL, DCMPG -> apply(4, TypeKind.INT, null);
            default -> apply(2 * size, kind, null);
        }
    }

    private void shuffle(Opcode opcode) {
        switch (opcode) {
            case POP -> pop(1);
            case POP2 -> pop(2);
            case DUP -> reorder(1, 0, 0);
            case DUP_X1 -> reorder(2, 1, 0, 1);
            case DUP_X2 -> reorder(3, 2, 0, 1, 2);
            case DUP2 -> reorder(2, 0, 1, 0, 1);
            case DUP2_X1 -> reorder(3, 1, 2, 0, 1, 2);
            case DUP2_X2 -> reorder(4, 2, 3, 0, 1, 2, 3);
            default -> reorder(2, 1, 0);
        }
    }

    private void reorder(int slots, int... order) {
        Value[] taken = pop(slots);
        for (int slot : order) {
            stack.add(taken[slot]);
        }
    }

    private void apply(int slots, TypeKind result, @Nullable ClassDesc type) {
        take(slots);
        give(new Value(type, false), result);
    }

    private Value[] take(int slots) {
        inputs[index] = pop(slots);
        for (Value value : inputs[index]) {
            value.consumers.add(index);
        }
        return inputs[index];
    }

    private Value[] pop(int slots) {
        Value[] taken = new Value[slots];
        for (int i = slots - 1; i >= 0; i--) {
            taken[i] = stack.isEmpty() ? unknown() : stack.removeLast();
        }
        return taken;
    }

    private void give(Value value, TypeKind kind) {
        for (int i = 0; i < kind.slotSize(); i++) {
            outputs[index] = value;
            value.producer = index;
            stack.add(value);
        }
    }

    private static Value unknown() {
        return new Value(null, false);
    }
}
