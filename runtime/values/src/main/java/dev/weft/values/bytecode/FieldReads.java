package dev.weft.values.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The instance fields that some code reads, itself or in the application's methods that it names. It may miss some. */
public final class FieldReads {
    private static final int MOST_METHODS = 100;

    private final Opcode kind;
    private final ClassLoader loader;
    private final Set<String> fields = new HashSet<>();
    private final Set<String> methods = new HashSet<>();
    private final Map<String, Optional<ClassModel>> classes = new HashMap<>();
    private final ArrayDeque<CodeElement> due = new ArrayDeque<>();

    private FieldReads(Opcode kind, ClassLoader loader) {
        this.kind = kind;
        this.loader = loader;
    }

    /** The fields' names. */
    public static Set<String> of(List<CodeElement> code, ClassLoader loader) {
        return of(Opcode.GETFIELD, code, loader);
    }

    /** The same for the fields that it assigns. */
    public static Set<String> assignedBy(List<CodeElement> code, ClassLoader loader) {
        return of(Opcode.PUTFIELD, code, loader);
    }

    /** Whether any instruction of that same code passes the test. */
    static boolean anyReached(List<CodeElement> code, ClassLoader loader, Predicate<CodeElement> test) {
        return new FieldReads(Opcode.GETFIELD, loader).walkUntil(code, test);
    }

    private static Set<String> of(Opcode kind, List<CodeElement> code, ClassLoader loader) {
        FieldReads reads = new FieldReads(kind, loader);
        var _ = reads.walkUntil(code, _ -> false);
        return Set.copyOf(reads.fields);
    }

    private boolean walkUntil(List<CodeElement> code, Predicate<CodeElement> test) {
        due.addAll(code);
        while (!due.isEmpty() && !test.test(due.peek())) {
            look(due.poll());
        }
        return !due.isEmpty();
    }

    private void look(CodeElement element) {
        switch (element) {
            case FieldInstruction access
            when access.opcode() == kind -> fields.add(access.name().stringValue());
            case InvokeInstruction call ->
                enter(
                        call.owner().asSymbol(),
                        call.name().stringValue(),
                        call.type().stringValue());
            case InvokeDynamicInstruction site ->
                site.bootstrapArgs().forEach(argument -> {
                    if (argument instanceof DirectMethodHandleDesc body) {
                        enter(body.owner(), body.methodName(), body.lookupDescriptor());
                    }
                });
            default -> {}
        }
    }

    private void enter(ClassDesc owner, String name, String descriptor) {
        String type = owner.descriptorString();
        if (owner.isArray()
                || type.startsWith("Ljava/")
                || methods.size() == MOST_METHODS
                || !methods.add(type + name + descriptor)) {
            return;
        }
        classes.computeIfAbsent(
                        type,
                        _ -> Optional.ofNullable(ClassFiles.maybeOf(type.substring(1, type.length() - 1), loader)))
                .ifPresent(model -> {
                    for (MethodModel method : model.methods()) {
                        if (method.methodName().equalsString(name)
                                && method.methodType().equalsString(descriptor)) {
                            due.addAll(ClassFiles.code(method));
                            // A Scala trait reads its field by an abstract getter of the same name.
                            if (kind == Opcode.GETFIELD
                                    && method.code().isEmpty()
                                    && model.methods().stream().anyMatch(ConstructorAnalysis::isOfTrait)) {
                                fields.add(name);
                            }
                            return;
                        }
                    }
                    model.superclass().ifPresent(parent -> enter(parent.asSymbol(), name, descriptor));
                });
    }
}
