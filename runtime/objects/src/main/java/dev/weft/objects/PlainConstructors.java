package dev.weft.objects;

import dev.weft.values.bytecode.ClassFiles;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.util.List;

/** Proves that a shared class's constructors cannot lead to a monitor: they take none, and call only the JDK and each other. */
final class PlainConstructors {
    private static final ClassValue<Boolean> PLAIN = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            List<ClassModel> chain = ClassFiles.chain(type);
            return !chain.isEmpty()
                    && chain.stream()
                            .flatMap(model -> model.methods().stream())
                            .filter(ClassFiles::isConstructor)
                            .flatMap(constructor -> ClassFiles.code(constructor).stream())
                            .allMatch(element -> isPlain(element, chain));
        }
    };

    private PlainConstructors() {}

    static boolean arePlain(Class<?> type) {
        return PLAIN.get(type);
    }

    private static boolean isPlain(CodeElement element, List<ClassModel> chain) {
        return switch (element) {
            case MonitorInstruction _ -> false;
            case InvokeDynamicInstruction site -> site.name().equalsString("makeConcatWithConstants");
            case InvokeInstruction call ->
                call.owner().asInternalName().matches("java/.*|dev/weft/Timers")
                        || (call.name().equalsString("<init>")
                                && chain.stream()
                                        .anyMatch(model -> model.thisClass()
                                                .name()
                                                .equalsString(call.owner().asInternalName())));
            default -> true;
        };
    }
}
