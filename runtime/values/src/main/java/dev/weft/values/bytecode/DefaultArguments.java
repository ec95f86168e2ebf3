package dev.weft.values.bytecode;

import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.Fields;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the default of a property in a Kotlin class's constructor. Kotlin adds a constructor that also takes a mask, and
 * has {@code if ((mask & bit) != 0) parameter = expression} for each default.
 */
public final class DefaultArguments {
    private static final ClassDesc MARKER = ClassDesc.of("kotlin.jvm.internal.DefaultConstructorMarker");

    private record Default(int bit, List<CodeElement> statement) {}

    private DefaultArguments() {}

    /**
     * Code that leaves {@code this} and the default on the stack. Null if there is none, or it uses a parameter. Throws if a
     * subclass passes a value in its place.
     */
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
                    Default found = maybeOf(parameter.slot(), defaults);
                    if (found != null
                            && !constructors.ofSubclass(field).stream()
                                    .allMatch(below -> takesDefault(below, field, masked, found.bit))) {
                        throw new ValueException("the new field " + Fields.name(field) + " gets its value from a"
                                + " subclass's constructor, and none runs for a saved object. Let the subclass take"
                                + " the default, and override the property");
                    }
                    return found == null ? null : found.statement;
                }
            }
        }
        return null;
    }

    /** Whether the field stores a parameter that has a default in Scala. That is a method of the class's companion, and is not run. */
    public static boolean hasScalaDefault(ConstructorAnalysis constructors, Field field) {
        Class<?> owner = field.getDeclaringClass();
        List<String> methods;
        try {
            methods = Stream.of(Class.forName(owner.getName() + "$", false, owner.getClassLoader())
                            .getDeclaredMethods())
                    .map(Method::getName)
                    .toList();
        } catch (ClassNotFoundException _) {
            return false;
        }
        boolean takesOuter = owner.isMemberClass() && !Modifier.isStatic(owner.getModifiers());
        for (MethodModel primary : constructors.assigning(field)) {
            List<CodeElement> code = ClassFiles.code(primary);
            for (int at = 1; at < code.size(); at++) {
                if (ClassFiles.assigns(code.get(at), field.getName())
                        && code.get(at - 1) instanceof LoadInstruction load) {
                    int number = takesOuter ? -1 : 0;
                    int slot = 1;
                    for (ClassDesc parameter : primary.methodTypeSymbol().parameterList()) {
                        number += slot <= load.slot() ? 1 : 0;
                        slot += TypeKind.from(parameter).slotSize();
                    }
                    if (methods.contains("$lessinit$greater$default$" + number)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Whether it calls the constructors of the field's class only with this bit in the mask, which comes before the marker. */
    private static boolean takesDefault(MethodModel constructor, Field field, MethodTypeDesc masked, int bit) {
        List<CodeElement> code = ClassFiles.code(constructor).stream()
                .filter(Instruction.class::isInstance)
                .toList();
        for (int at = 0; at < code.size(); at++) {
            if (code.get(at) instanceof InvokeInstruction call
                    && call.name().equalsString(ConstantDescs.INIT_NAME)
                    && call.owner().name().equalsString(ClassFiles.internalName(field.getDeclaringClass()))
                    && !(call.typeSymbol().equals(masked) && (bitsOf(code.get(at - 2)) & bit) != 0)) {
                return false;
            }
        }
        return true;
    }

    private static int bitsOf(CodeElement element) {
        return element instanceof ConstantInstruction constant && constant.constantValue() instanceof Integer bits
                ? bits
                : 0;
    }

    /** Kotlin builds the array of a vararg, and runs an inline function, in local variables. */
    private static boolean usesOnlyOwnLocals(List<CodeElement> expression) {
        BitSet own = new BitSet();
        for (CodeElement element : expression) {
            if (element instanceof StoreInstruction store) {
                own.set(store.slot());
            } else if (element instanceof LoadInstruction load && !own.get(load.slot())) {
                return false;
            }
        }
        return true;
    }

    private static @Nullable Default maybeOf(int slot, List<CodeElement> code) {
        for (int at = 2; at < code.size(); at++) {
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
                        && usesOnlyOwnLocals(guarded)) {
                    return new Default(
                            bitsOf(code.get(at - 2)),
                            Stream.<CodeElement>concat(
                                            Stream.of(LoadInstruction.of(TypeKind.REFERENCE, 0)),
                                            guarded.stream().limit(guarded.size() - 1L))
                                    .toList());
                }
            }
        }
        return null;
    }
}
