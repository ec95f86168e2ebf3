package dev.weft.values.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Proves that a lambda reads none of some fields, by following every call that it can make. A call that cannot be followed ends the proof. */
public final class ClosedCode {
    private static final int MOST_METHODS = 100;

    /** The JDK's classes that run no code of the application's, if they are given only such values. */
    private static final Pattern PLAIN = Pattern.compile("""
            java/lang/(String|Math|Boolean|Character|Byte|Short|Integer|Long|Float|Double)|java/(time|math)/.*|\
            java/util/(UUID|Date|Random|concurrent/(ThreadLocalRandom|TimeUnit))""");

    private static final Pattern HARMLESS = Pattern.compile(
            "java/lang/(System\\.(nanoTime|currentTimeMillis)|(Object|Record)\\.<init>)|dev/weft/Weft\\.(keyOf|nodeName)");

    private final Class<?> exact;
    private final Set<String> fields;
    private final Set<String> followed = new HashSet<>();

    private ClosedCode(Class<?> exact, Set<String> fields) {
        this.exact = exact;
        this.fields = fields;
    }

    /** {@code exact} is a class whose methods are never called on an object of a subclass. */
    public static boolean readsNone(SerializedLambda lambda, Class<?> exact, Set<String> fields) {
        int kind = lambda.getImplMethodKind();
        return new ClosedCode(exact, fields)
                .isSafe(
                        lambda.getImplClass(),
                        lambda.getImplMethodName(),
                        MethodTypeDesc.ofDescriptor(lambda.getImplMethodSignature()),
                        kind == MethodHandleInfo.REF_invokeVirtual || kind == MethodHandleInfo.REF_invokeInterface);
    }

    private boolean isSafe(CodeElement element) {
        return switch (element) {
            case FieldInstruction access -> !fields.contains(access.name().stringValue());
            case InvokeInstruction call ->
                isSafe(
                        call.owner().asInternalName(),
                        call.name().stringValue(),
                        call.typeSymbol(),
                        call.opcode() == Opcode.INVOKEVIRTUAL || call.opcode() == Opcode.INVOKEINTERFACE);
            case InvokeDynamicInstruction site ->
                site.name().equalsString("makeConcatWithConstants") && takesPlainValues(site.typeSymbol());
            default -> true;
        };
    }

    private boolean isSafe(String owner, String name, MethodTypeDesc type, boolean isVirtual) {
        if (HARMLESS.matcher(owner + "." + name).matches()) {
            return true;
        }
        if (owner.startsWith("java/") || owner.startsWith("[")) {
            return PLAIN.matcher(owner).matches() && takesPlainValues(type);
        }
        if (!followed.add(owner + "." + name + type.descriptorString() + isVirtual)) {
            return true;
        }
        ClassModel model = followed.size() > MOST_METHODS ? null : ClassFiles.maybeOf(owner, exact.getClassLoader());
        if (model == null) {
            return false;
        }
        boolean isBound =
                !isVirtual || model.flags().has(AccessFlag.FINAL) || owner.equals(ClassFiles.internalName(exact));
        for (MethodModel method : model.methods()) {
            if (method.methodName().equalsString(name)
                    && method.methodTypeSymbol().equals(type)) {
                return (isBound
                                || method.flags().has(AccessFlag.FINAL)
                                || method.flags().has(AccessFlag.PRIVATE))
                        && method.code().isPresent()
                        && ClassFiles.code(method).stream().allMatch(this::isSafe);
            }
        }
        return model.superclass()
                .map(parent -> isSafe(parent.asInternalName(), name, type, !isBound))
                .orElse(false);
    }

    private static boolean takesPlainValues(MethodTypeDesc type) {
        return type.parameterList().stream().allMatch(ClosedCode::isPlain);
    }

    private static boolean isPlain(ClassDesc type) {
        String text = type.descriptorString();
        return type.isPrimitive()
                || PLAIN.matcher(text.substring(1, text.length() - 1)).matches();
    }
}
