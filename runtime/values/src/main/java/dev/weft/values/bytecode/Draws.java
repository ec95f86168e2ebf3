package dev.weft.values.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ClassDesc;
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

    /** It also looks into the method's helpers: those of its own class, and other classes' that have no parameters. */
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
                || (method.equals("java/util/GregorianCalendar.<init>")
                        && call.typeSymbol().parameterCount() < 3)
                || (method.equals("java/util/Date.<init>") && call.typeSymbol().parameterCount() == 0);
    }

    private static boolean anyIn(MethodModel method, Function<String, @Nullable ClassModel> classes, int depth) {
        ClassModel own = method.parent().orElseThrow();
        boolean afterStatic = false;
        List<CodeElement> code = ClassFiles.code(method);
        for (int i = 0; i < code.size(); i++) {
            if (code.get(i) instanceof Instruction step) {
                if (step instanceof InvokeInstruction call
                        ? (asksASupplier(call, afterStatic) && !givesAHasher(call, code.subList(i + 1, code.size())))
                                || draws(call, own, classes, depth)
                        : step.opcode() == Opcode.PUTSTATIC) {
                    return true;
                }
                afterStatic = step.opcode() == Opcode.GETSTATIC;
            }
        }
        return false;
    }

    /** Its code cannot be seen. But the answer of a static's object that is given nothing does not come from the asker's fields. */
    private static boolean asksASupplier(InvokeInstruction call, boolean afterStatic) {
        String owner = call.owner().asInternalName();
        return call.opcode() == Opcode.INVOKEINTERFACE
                && isQuestion(call)
                && (owner.matches("java/util/function/(Int|Long|Double)Supplier")
                        || (afterStatic
                                && (owner.equals("java/util/function/Supplier") || !owner.startsWith("java/"))));
    }

    /** Whether the answer is an object that is fed with the asker's fields, as Guava's {@code newHasher()} gives. */
    private static boolean givesAHasher(InvokeInstruction call, List<CodeElement> after) {
        ClassDesc answer = call.typeSymbol().returnType();
        boolean hasReadAField = false;
        for (CodeElement element : after) {
            hasReadAField |= element instanceof Instruction step && step.opcode() == Opcode.GETFIELD;
            if (element instanceof InvokeInstruction next
                    && next.owner().asSymbol().equals(answer)) {
                return hasReadAField
                        && next.typeSymbol().parameterCount() > 0
                        && !next.owner().asInternalName().startsWith("java/");
            }
        }
        return false;
    }

    private static boolean isQuestion(InvokeInstruction call) {
        return call.typeSymbol().parameterCount() == 0 && !call.name().equalsString("hashCode");
    }

    private static boolean draws(
            InvokeInstruction call, ClassModel own, Function<String, @Nullable ClassModel> classes, int depth) {
        String owner = call.owner().asInternalName();
        if (depth == 0
                || owner.startsWith("java/")
                || !call.typeSymbol().returnType().isPrimitive()) {
            return SOURCES.matcher(owner + "." + call.name().stringValue()).matches();
        }
        boolean isOwn = own.thisClass().name().equalsString(owner);
        ClassModel helpers = isOwn ? own : isQuestion(call) && !owner.startsWith("[") ? classes.apply(owner) : null;
        return helpers != null
                && helpers.methods().stream()
                        .anyMatch(helper ->
                                helper.methodName().equalsString(call.name().stringValue())
                                        && helper.methodTypeSymbol().equals(call.typeSymbol())
                                        && ((!isOwn && counts(helper)) || anyIn(helper, classes, depth - 1)));
    }

    /** Whether it does arithmetic and assigns a field with no branch, and so at each call. */
    private static boolean counts(MethodModel method) {
        List<CodeElement> code = ClassFiles.code(method);
        return code.stream().noneMatch(BranchInstruction.class::isInstance)
                && code.stream().anyMatch(OperatorInstruction.class::isInstance)
                && code.stream()
                        .anyMatch(element -> element instanceof Instruction step && step.opcode() == Opcode.PUTFIELD);
    }
}
