package dev.weft.objects.barrier;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Names the change that the calling thread is making, for a refusal. */
final class ChangeNames {
    private ChangeNames() {}

    static String of(Object target) {
        return assignedField(target)
                .map(ChangeNames::name)
                .orElse("a " + target.getClass().getTypeName());
    }

    /** For an object that a callback has captured. The roots may lead to it through a named field. */
    static String ofCopy(Object copy, List<Object> roots) {
        return assignedField(copy).map(ChangeNames::name).orElseGet(() -> of(copy) + " in " + place(roots, copy));
    }

    private static String name(Field field) {
        return "the field " + Fields.name(field);
    }

    private static String place(List<Object> roots, Object copy) {
        for (Object holder : KeptCopies.reachedFrom(roots, _ -> true)) {
            for (Field field : Fields.of(holder.getClass())) {
                Class<?> owner = field.getDeclaringClass();
                if (!Classes.isJdk(owner) && !owner.isHidden() && Fields.read(field, holder) == copy) {
                    return name(field);
                }
            }
        }
        return "a captured variable";
    }

    /** The barrier is told only the object, so the field is looked up in the line of code that is running. */
    private static Optional<Field> assignedField(Object copy) {
        return CallbackCode.STACK
                .walk(frames -> frames.filter(frame -> !Classes.isJdk(frame.getDeclaringClass())
                                && !frame.getClassName().startsWith("dev.weft.objects."))
                        .findFirst())
                .flatMap(frame -> assignedAt(frame, copy));
    }

    private static Optional<Field> assignedAt(StackFrame frame, Object copy) {
        ClassModel model = ClassFiles.maybeOf(frame.getDeclaringClass());
        List<CodeElement> code = Stream.ofNullable(model)
                .flatMap(owner -> owner.methods().stream())
                .filter(method -> method.methodName().equalsString(frame.getMethodName()))
                .flatMap(method -> method.code().stream())
                .flatMap(body -> body.elementStream())
                .toList();
        int line = -1;
        for (CodeElement element : code) {
            if (element instanceof LineNumber number) {
                line = number.line();
            } else if (line >= frame.getLineNumber() // a loop's stores are checked at its head
                    && element instanceof FieldInstruction store
                    && store.opcode() == Opcode.PUTFIELD) {
                for (Field field : Fields.of(copy.getClass())) {
                    if (!Classes.isJdk(field.getDeclaringClass())
                            && store.name().equalsString(field.getName())) {
                        return Optional.of(field);
                    }
                }
            }
        }
        return Optional.empty();
    }
}
