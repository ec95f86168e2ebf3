package dev.weft.values.bytecode;

import dev.weft.values.reflect.ClassBytes;
import dev.weft.values.reflect.Classes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads an application's class files, for what reflection does not tell. */
public final class ClassFiles {
    private ClassFiles() {}

    /** The class as it was compiled, before any weaving. Null if it was made at run time. */
    public static @Nullable ClassModel maybeOf(Class<?> type) {
        return maybeParse(maybeBytes(type));
    }

    public static @Nullable ClassModel maybeOf(String internalName, ClassLoader loader) {
        return maybeParse(ClassBytes.maybeRead(() -> loader.getResourceAsStream(internalName + ".class")));
    }

    /** The class and its superclasses, short of the JDK's. */
    public static List<ClassModel> chain(Class<?> type) {
        return Stream.<Class<?>>iterate(type, level -> level != null && !Classes.isJdk(level), Class::getSuperclass)
                .flatMap(level -> Stream.ofNullable(level.isHidden() || level.isArray() ? null : maybeOf(level)))
                .toList();
    }

    /** Whether its {@code equals} is Object's, or only hands the question on to that. */
    public static boolean equalsOnlyItself(Class<?> type) {
        if (!Classes.overrides(type, "equals", Object.class)) {
            return true;
        }
        List<Opcode> handsOn = List.of(Opcode.ALOAD_0, Opcode.ALOAD_1, Opcode.INVOKESPECIAL, Opcode.IRETURN);
        ClassModel model = Classes.isJdk(type) ? null : maybeOf(type);
        return model != null
                && model.methods().stream()
                        .filter(method -> method.methodName().equalsString("equals"))
                        .flatMap(method -> code(method).stream())
                        .allMatch(element -> !(element instanceof Instruction step) || handsOn.contains(step.opcode()))
                && equalsOnlyItself(type.getSuperclass());
    }

    static byte @Nullable [] maybeBytes(Class<?> type) {
        return ClassBytes.maybeRead(() -> type.getResourceAsStream("/" + internalName(type) + ".class"));
    }

    private static @Nullable ClassModel maybeParse(byte @Nullable [] bytes) {
        return bytes == null ? null : ClassFile.of().parse(bytes);
    }

    static String internalName(Class<?> type) {
        return type.getName().replace('.', '/');
    }

    /** A method's instructions and the labels between them. */
    public static List<CodeElement> code(MethodModel method) {
        return method.code().stream()
                .flatMap(code -> code.elementStream())
                .filter(element -> element instanceof Instruction || element instanceof LabelTarget)
                .toList();
    }

    public static boolean isConstructor(MethodModel method) {
        return method.methodName().equalsString(ConstantDescs.INIT_NAME);
    }

    public static boolean assigns(CodeElement element, String field) {
        return element instanceof FieldInstruction access
                && access.opcode() == Opcode.PUTFIELD
                && access.name().equalsString(field);
    }

    /** Whether only constructors assign the field.   */
    public static boolean isEffectivelyFinal(Field field) {
        if (Modifier.isFinal(field.getModifiers())) {
            return true;
        }
        return Modifier.isPrivate(field.getModifiers())
                && Arrays.stream(field.getDeclaringClass().getNestMembers()).noneMatch(mate -> mayAssign(mate, field));
    }

    private static boolean mayAssign(Class<?> type, Field field) {
        ClassModel model = maybeOf(type);
        return model == null
                || model.methods().stream()
                        .filter(method -> type != field.getDeclaringClass() || !isConstructor(method))
                        .flatMap(method -> code(method).stream())
                        .anyMatch(element -> assigns(element, field.getName()));
    }
}
