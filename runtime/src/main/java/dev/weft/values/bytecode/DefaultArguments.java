package dev.weft.values.bytecode;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Field;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the default of a property in a Kotlin class's constructor. Kotlin adds a constructor that also takes a mask, and
 * has {@code if ((mask & bit) != 0) parameter = expression} for each default.
 */
public final class DefaultArguments {
    private static final ClassDesc MARKER = ClassDesc.of("kotlin.jvm.internal.DefaultConstructorMarker");

    private DefaultArguments() {}

    /** Code that leaves {@code this} and the default on the stack. Null if there is none, or it uses a variable. */
    public static @Nullable List<CodeElement> maybeStatement(ConstructorAnalysis constructors, Field field) {
        for (MethodModel primary : constructors.assigning(field)) {
            MethodTypeDesc own = primary.methodTypeSymbol();
            MethodTypeDesc masked = own.insertParameterTypes(own.parameterCount(), ConstantDescs.CD_int, MARKER);
            List<CodeElement> defaults = primary.parent().orElseThrow().methods().stream()
                    .filter(method -> ClassFiles.isConstructor(method)
                            && method.methodTypeSymbol().equals(masked))
                    .flatMap(method -> ClassFiles.code(method).stream())
                    .toList();
            List<CodeElement> code = ClassFiles.code(primary);
            for (int at = 1; at < code.size(); at++) {
                if (ClassFiles.assigns(code.get(at), field.getName())
                        && code.get(at - 1) instanceof LoadInstruction parameter) {
                    return maybeOf(parameter.slot(), defaults);
                }
            }
        }
        return null;
    }

    private static @Nullable List<CodeElement> maybeOf(int slot, List<CodeElement> code) {
        for (int at = 1; at < code.size(); at++) {
            if (code.get(at - 1) instanceof Instruction test
                    && test.opcode() == Opcode.IAND
                    && code.get(at) instanceof BranchInstruction skip) {
                List<CodeElement> guarded = code.stream()
                        .skip(at + 1L)
                        .takeWhile(element -> !(element instanceof LabelTarget end
                                && end.label().equals(skip.target())))
                        .toList();
                if (!guarded.isEmpty()
                        && guarded.getLast() instanceof StoreInstruction store
                        && store.slot() == slot
                        && guarded.stream().noneMatch(LoadInstruction.class::isInstance)) {
                    return Stream.<CodeElement>concat(
                                    Stream.of(LoadInstruction.of(TypeKind.REFERENCE, 0)),
                                    guarded.stream().limit(guarded.size() - 1L))
                            .toList();
                }
            }
        }
        return null;
    }
}
