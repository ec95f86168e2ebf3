package dev.weft.objects;

import dev.weft.values.bytecode.ClassFiles;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Searches the code that a shared class's methods may give a value to: their own, and that of the application's methods which they name. */
final class CodeInReach {
    /** A search that has not ended after so many methods counts as having found something. */
    private static final int MOST_METHODS = 5_000;

    /** They neither compare what they are given, nor move it on. */
    private static final List<String> HARMLESS = List.of("java/", "javax/", "jdk/", "org/slf4j/", "dev/weft/Weft");

    private CodeInReach() {}

    static boolean anyMatch(Class<?> type, Predicate<List<CodeElement>> test) {
        return anyMatch(type, test, false);
    }

    /** @param fearsAbstract whether a call counts that gives an object to an abstract method of the application's, whose code is not known */
    static boolean anyMatch(Class<?> type, Predicate<List<CodeElement>> test, boolean fearsAbstract) {
        ArrayDeque<MethodModel> due = new ArrayDeque<>();
        ClassFiles.chain(type).forEach(model -> due.addAll(model.methods()));
        Set<String> seen = new HashSet<>();
        while (!due.isEmpty() && seen.size() < MOST_METHODS) {
            List<CodeElement> code = ClassFiles.code(due.remove());
            if (test.test(code)) {
                return true;
            }
            for (CodeElement element : code) {
                if (element instanceof InvokeInstruction call
                        && mayTakeValue(call)
                        && seen.add(call.owner().asInternalName() + "." + call.name() + call.type())) {
                    List<MethodModel> targets = targets(call, call.owner().asInternalName(), type.getClassLoader())
                            .toList();
                    if (fearsAbstract
                            && takesObjects(call)
                            && !targets.isEmpty()
                            && targets.getFirst().code().isEmpty()) {
                        return true;
                    }
                    due.addAll(targets);
                }
            }
        }
        return !due.isEmpty();
    }

    /** An {@code equals} begins by comparing identities, and gives the same answer for a copy. */
    private static boolean mayTakeValue(InvokeInstruction call) {
        return !call.name().equalsString("equals") && (call.opcode() != Opcode.INVOKESTATIC || takesObjects(call));
    }

    private static boolean takesObjects(InvokeInstruction call) {
        return call.typeSymbol().parameterList().stream().anyMatch(type -> !type.isPrimitive());
    }

    /** The method of that class, and those that it inherits or overrides. */
    private static Stream<MethodModel> targets(InvokeInstruction call, String owner, ClassLoader loader) {
        ClassModel model = owner.startsWith("[") || HARMLESS.stream().anyMatch(owner::startsWith)
                ? null
                : ClassFiles.maybeOf(owner, loader);
        if (model == null) {
            return Stream.empty();
        }
        return Stream.concat(
                model.methods().stream()
                        .filter(method -> method.methodName()
                                        .equalsString(call.name().stringValue())
                                && method.methodType().equalsString(call.type().stringValue())),
                Stream.concat(model.superclass().stream(), model.interfaces().stream())
                        .flatMap(above -> targets(call, above.asInternalName(), loader)));
    }
}
