package dev.weft.values.naming;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.Fingerprints;
import dev.weft.values.bytecode.WholeCode;
import dev.weft.values.reflect.Fields;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells what the source has for each field of a lambda or an inner object. */
public final class Captures {
    /** What a field stands for. */
    public enum Role {
        /** The {@code x} of {@code x::method}. */
        RECEIVER,
        /** A {@code this} of the code around it, or a value for which the source shows no name. */
        THIS,
        /** A variable or a declared field. */
        NAMED
    }

    /** What the compilers of Java, Kotlin and Scala call a {@code this} that has been captured. */
    private static final Pattern THIS = Pattern.compile("(val\\$)?this\\$.*|\\$this(_.*)?|(.*\\$)?\\$outer");

    /** What Kotlin calls the receiver of a reference that needs default arguments, and of one for a {@code fun interface}. */
    private static final Pattern RECEIVER = Pattern.compile("\\$this\\$.*|\\$tmp\\d+(_.*)?");

    private Captures() {}

    /** The field is one of the type's own or inherited ones. */
    public static Role roleOf(Class<?> type, Field field) {
        if (type.isHidden()) {
            return roleInLambda(type, field);
        }
        // Kotlin's references inherit the field for their receiver.
        if (field.getDeclaringClass().getPackageName().equals("kotlin.jvm.internal")) {
            return Role.RECEIVER;
        }
        return roleOfName(field.getName());
    }

    /** Whether a compiler gives this name to a {@code this} that has been captured. */
    public static boolean isThis(String name) {
        return roleOfName(name) == Role.THIS;
    }

    /** Whether the field is one of a lambda whose static body names it as a {@code this}, as in Kotlin's extension functions. A class names its own fields. */
    public static boolean isNamedThis(Class<?> type, Field field) {
        if (!type.isHidden()) {
            return field.isSynthetic() && field.getName().startsWith("$this_");
        }
        if (AppLambdas.maybeHost(type) == null) {
            return false;
        }
        SerializedLambda lambda = AppLambdas.describe(type);
        return lambda.getImplMethodKind() == MethodHandleInfo.REF_invokeStatic
                && methodsAround(type)
                        .filter(method -> method.methodName().equalsString(lambda.getImplMethodName()))
                        .anyMatch(body -> roleOfParameter(body, Fields.of(type).indexOf(field))
                                .equals(Optional.of(Role.THIS)));
    }

    private static Stream<MethodModel> methodsAround(Class<?> lambda) {
        return Stream.ofNullable(ClassFiles.maybeOf(Objects.requireNonNull(AppLambdas.maybeHost(lambda))))
                .flatMap(model -> model.methods().stream());
    }

    /** Whether a compiler gives this name to an inner object's field for its outer object. */
    public static boolean isOuterObject(String name) {
        return name.startsWith("this$") || name.equals("$outer");
    }

    /** The index of the parameter in which a static lambda body has an object of its class for {@code this}, or -1. */
    public static int parameterForThis(MethodModel body) {
        return parameterForThis(body, body.parent().orElseThrow().thisClass().asSymbol()::equals);
    }

    /** The same, for the first {@code this} that has one of those types. */
    public static int parameterForThis(MethodModel body, Predicate<ClassDesc> types) {
        return IntStream.range(0, body.methodTypeSymbol().parameterCount())
                .filter(i -> roleOfParameter(body, i).equals(Optional.of(Role.THIS))
                        && types.test(body.methodTypeSymbol().parameterType(i)))
                .findFirst()
                .orElse(-1);
    }

    /** Empty if the static method has no names for its locals. */
    private static Optional<Role> roleOfParameter(MethodModel body, int index) {
        int slot = body.methodTypeSymbol().parameterList().stream()
                .limit(index)
                .mapToInt(type -> TypeKind.from(type).slotSize())
                .sum();
        return body.code().stream()
                .flatMap(code -> code.elementStream())
                .flatMap(element -> element instanceof LocalVariable local && local.slot() == slot
                        ? Stream.of(roleOfName(local.name().stringValue()))
                        : Stream.empty())
                .findFirst();
    }

    private static Role roleOfName(String name) {
        if (RECEIVER.matcher(name).matches()) {
            return Role.RECEIVER;
        }
        return THIS.matcher(name).matches() ? Role.THIS : Role.NAMED;
    }

    private static Role roleInLambda(Class<?> type, Field field) {
        SerializedLambda lambda = AppLambdas.describe(type);
        String body = lambda.getImplMethodName();
        List<Field> fields = Fields.of(type);
        int index = fields.indexOf(field);
        if (!WholeCode.isNumbered(body)) {
            return fields.size() == 1 ? Role.RECEIVER : Role.THIS;
        }
        if (lambda.getImplMethodKind() != MethodHandleInfo.REF_invokeStatic) {
            return index == 0 ? Role.THIS : Role.NAMED;
        }
        Stream<MethodModel> methods = methodsAround(type);
        if (body.startsWith(Fingerprints.LAMBDA_PREFIX)) {
            return fields.size() == 1 && methods.anyMatch(method -> bindsAReceiver(method, body))
                    ? Role.RECEIVER
                    : Role.NAMED;
        }
        return methods.filter(method -> method.methodName().equalsString(body))
                .findFirst()
                .flatMap(method -> roleOfParameter(method, index))
                .orElse(Role.THIS);
    }

    /**
     * Whether the method makes that lambda for a method reference, as javac does if the target has varargs. The captured value is
     * then {@code this} or has just been checked for null, and may have gone through a local without a name.
     */
    private static boolean bindsAReceiver(MethodModel method, String body) {
        boolean isReceiver = false;
        int stored = -1;
        for (CodeElement element : ClassFiles.code(method)) {
            if (isReceiver && makes(element, body)) {
                return true;
            }
            if (element instanceof Instruction instruction) {
                isReceiver = switch (instruction) {
                    case StoreInstruction _ -> isReceiver;
                    case LoadInstruction load -> load.slot() == stored ? isReceiver : isThis(method, load.slot());
                    case FieldInstruction read -> roleOfName(read.name().stringValue()) == Role.THIS;
                    default -> instruction.opcode() == Opcode.POP;
                };
                stored = instruction instanceof StoreInstruction store ? store.slot() : -1;
            }
        }
        return false;
    }

    /** An inner class's constructor has the outer object as its first parameter. */
    private static boolean isThis(MethodModel method, int slot) {
        return !method.flags().has(AccessFlag.STATIC) && slot <= (ClassFiles.isConstructor(method) ? 1 : 0);
    }

    private static boolean makes(CodeElement element, String body) {
        return element instanceof InvokeDynamicInstruction site
                && site.bootstrapArgs().stream()
                        .anyMatch(argument -> argument instanceof DirectMethodHandleDesc target
                                && target.methodName().equals(body));
    }
}
