package dev.weft.values.bytecode;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The instruction that takes a value off the stack.
 *
 * @param at its place in the code
 * @param operand the value's place among those that it takes, so 0 for a receiver or an array
 */
record OperandUse(Instruction by, int at, int operand) {
    private record Effect(int pops, int pushes) {}

    /** The use of what the instruction at that place pushes. Null if a jump or the like comes first. */
    static @Nullable OperandUse maybeOf(List<CodeElement> code, int at) {
        int above = 0;
        for (int next = at + 1; next < code.size(); next++) {
            if (code.get(next) instanceof Instruction step) {
                Effect effect = maybeEffect(step);
                if (effect == null) {
                    return null;
                }
                if (effect.pops > above) {
                    return new OperandUse(step, next, effect.pops - above - 1);
                }
                above += effect.pushes - effect.pops;
            }
        }
        return null;
    }

    /** Counts values, not slots. */
    private static @Nullable Effect maybeEffect(Instruction step) {
        return switch (step) {
            case LoadInstruction _, ConstantInstruction _, NewObjectInstruction _ -> new Effect(0, 1);
            case ConvertInstruction _, NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ ->
                new Effect(1, 1);
            case TypeCheckInstruction _ -> new Effect(0, 0);
            case ArrayLoadInstruction _ -> new Effect(2, 1);
            case ArrayStoreInstruction _ -> new Effect(3, 0);
            case InvokeInstruction call -> ofCall(call.typeSymbol(), call.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
            case InvokeDynamicInstruction site -> ofCall(site.typeSymbol(), 0);
            case FieldInstruction _ ->
                switch (step.opcode()) {
                    case GETSTATIC -> new Effect(0, 1);
                    case GETFIELD -> new Effect(1, 1);
                    case PUTSTATIC -> new Effect(1, 0);
                    default -> new Effect(2, 0);
                };
            case OperatorInstruction _ ->
                switch (step.opcode()) {
                    case INEG, LNEG, FNEG, DNEG, ARRAYLENGTH -> new Effect(1, 1);
                    default -> new Effect(2, 1);
                };
            default ->
                step.opcode() == Opcode.DUP ? new Effect(0, 1) : step.opcode() == Opcode.POP ? new Effect(1, 0) : null;
        };
    }

    private static Effect ofCall(MethodTypeDesc type, int receivers) {
        return new Effect(type.parameterCount() + receivers, type.returnType().equals(ConstantDescs.CD_void) ? 0 : 1);
    }
}
