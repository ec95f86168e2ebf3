package dev.weft.values.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds code that draws a value from chance, a clock or a counter. No later run can work that out again, so a field that keeps it is no cache. */
public final class Draws {
    private static final int HELPER_DEPTH = 2;

    private static final Pattern SOURCES = Pattern.compile("""
            java/.*Random\\w*\\..*|java/.*\\.(random|randomUUID|now|nanoTime|currentTimeMillis)|java/time/Clock\\..*|\
            java/util/concurrent/atomic/\\w+\\.(getAnd\\w+|\\w+AndGet)""");

    private Draws() {}

    /** It also looks into the method's helpers: those of its own class, and static ones without parameters. */
    public static boolean anyIn(MethodModel method, Function<String, @Nullable ClassModel> classes) {
        return anyIn(method, classes, HELPER_DEPTH);
    }

    /** The same for an expression, with the constructors and methods that it names. */
    public static boolean anyBehind(List<CodeElement> code, ClassLoader loader) {
        return FieldReads.anyReached(
                code, loader, element -> element instanceof InvokeInstruction call && isSource(call));
    }

    private static boolean isSource(InvokeInstruction call) {
        String method = call.owner().asInternalName() + "." + call.name().stringValue();
        return SOURCES.matcher(method).matches()
                || method.equals("java/util/Calendar.getInstance")
                || (method.equals("java/util/Date.<init>") && call.typeSymbol().parameterCount() == 0);
    }

    private static boolean anyIn(MethodModel method, Function<String, @Nullable ClassModel> classes, int depth) {
        ClassModel own = method.parent().orElseThrow();
        return ClassFiles.code(method).stream()
                .anyMatch(element -> element instanceof InvokeInstruction call
                        ? draws(call, own, classes, depth)
                        : element instanceof Instruction step && step.opcode() == Opcode.PUTSTATIC);
    }

    private static boolean draws(
            InvokeInstruction call, ClassModel own, Function<String, @Nullable ClassModel> classes, int depth) {
        String owner = call.owner().asInternalName();
        if (depth == 0
                || owner.startsWith("java/")
                || !call.typeSymbol().returnType().isPrimitive()) {
            return SOURCES.matcher(owner + "." + call.name().stringValue()).matches();
        }
        ClassModel helpers = own.thisClass().name().equalsString(owner)
                ? own
                : call.opcode() == Opcode.INVOKESTATIC && call.typeSymbol().parameterCount() == 0
                        ? classes.apply(owner)
                        : null;
        return helpers != null
                && helpers.methods().stream()
                        .anyMatch(helper ->
                                helper.methodName().equalsString(call.name().stringValue())
                                        && helper.methodTypeSymbol().equals(call.typeSymbol())
                                        && anyIn(helper, classes, depth - 1));
    }
}
