package dev.weft.values;

import dev.weft.model.Ref;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** A hash of what a piece of code does, apart from line numbers, its place in the class and its lambdas' names. */
final class Fingerprints {
    static final String LAMBDA_PREFIX = "lambda$";

    private Fingerprints() {}

    /** Part of the stored format, since it is how a saved lambda finds its body. */
    static long of(List<CodeElement> code, ClassModel owner) {
        StringBuilder text = new StringBuilder();
        for (CodeElement element : code) {
            if (element instanceof Instruction instruction) {
                text.append(describe(instruction, owner)).append('\n');
            }
        }
        byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
        return Ref.hash(bytes, 0, bytes.length);
    }

    private static String describe(Instruction instruction, ClassModel owner) {
        String opcode = instruction.opcode().bytecode() + " ";
        return switch (instruction) {
            case ConstantInstruction constant -> describe(constant.constantValue(), owner);
            case FieldInstruction access -> opcode + describe(access.field());
            case InvokeInstruction call -> opcode + describe(call.method());
            case NewObjectInstruction creation -> opcode + creation.className().asInternalName();
            case TypeCheckInstruction check -> opcode + check.type().asInternalName();
            case LoadInstruction load -> opcode + load.slot();
            case StoreInstruction store -> opcode + store.slot();
            case IncrementInstruction step -> opcode + step.slot() + " " + step.constant();
            case InvokeDynamicInstruction site ->
                site.bootstrapArgs().stream()
                        .map(argument -> describe(argument, owner))
                        .collect(Collectors.joining(" ", opcode, ""));
            default -> opcode;
        };
    }

    private static String describe(MemberRefEntry member) {
        return member.owner().asInternalName() + "." + member.name().stringValue()
                + member.type().stringValue();
    }

    private static String describe(ConstantDesc constant, ClassModel owner) {
        return switch (constant) {
            case DirectMethodHandleDesc handle
            when handle.methodName().startsWith(LAMBDA_PREFIX) ->
                owner.methods().stream()
                        .filter(method -> method.methodName().equalsString(handle.methodName()))
                        .map(method -> Long.toString(of(ClassFiles.code(method), owner)))
                        .collect(Collectors.joining());
            case DirectMethodHandleDesc handle -> handle.owner().descriptorString() + handle.methodName();
            case ClassDesc type -> type.descriptorString();
            case Number number -> number.toString();
            case String text -> '"' + text;
            default -> "";
        };
    }
}
