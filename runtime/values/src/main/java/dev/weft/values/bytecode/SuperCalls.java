package dev.weft.values.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Which of its superclasses' constructors a class runs, and what it passes them. If it has one without arguments, only that counts. */
public final class SuperCalls {
    /** A constructor's {@code this(...)} or {@code super(...)}, with the instructions before it. */
    private record Call(MethodModel from, List<CodeElement> before, InvokeInstruction target) {}

    private final List<Call> calls = new ArrayList<>();

    public SuperCalls(Class<?> type) {
        List<ClassModel> chain = ClassFiles.chain(type);
        List<MethodModel> own = constructors(chain.stream().limit(1));
        List<MethodModel> all = constructors(chain.stream());
        List<MethodModel> due = new ArrayList<>(own);
        if (own.stream().anyMatch(method -> method.methodTypeSymbol().parameterCount() == 0)) {
            due.removeIf(method -> method.methodTypeSymbol().parameterCount() > 0);
        }
        while (!due.isEmpty()) {
            callOf(due.removeLast()).forEach(call -> {
                all.stream().filter(next -> leadsTo(call, next) && !runs(next)).forEach(due::add);
                calls.add(call);
            });
        }
    }

    private static List<MethodModel> constructors(Stream<ClassModel> classes) {
        return classes.flatMap(model -> model.methods().stream())
                .filter(ClassFiles::isConstructor)
                .toList();
    }

    private static Stream<Call> callOf(MethodModel constructor) {
        List<CodeElement> code = ClassFiles.code(constructor).stream()
                .filter(element -> !(element instanceof LabelTarget))
                .toList();
        int unfinished = 0;
        for (int at = 0; at < code.size(); at++) {
            if (code.get(at) instanceof NewObjectInstruction) {
                unfinished++;
            } else if (code.get(at) instanceof InvokeInstruction call
                    && call.name().equalsString(ConstantDescs.INIT_NAME)
                    && unfinished-- == 0) {
                return Stream.of(new Call(constructor, code.subList(0, at), call));
            }
        }
        return Stream.empty();
    }

    private static boolean leadsTo(Call call, MethodModel constructor) {
        return call.target.typeSymbol().equals(constructor.methodTypeSymbol())
                && call.target
                        .owner()
                        .matches(constructor.parent().orElseThrow().thisClass().asSymbol());
    }

    /** False if a class file on the way to that superclass is missing. */
    public boolean reaches(Class<?> superclass) {
        return calls.stream()
                .anyMatch(call -> call.target.owner().name().equalsString(ClassFiles.internalName(superclass)));
    }

    public boolean runs(MethodModel constructor) {
        return calls.stream().anyMatch(call -> leadsTo(call, constructor));
    }

    /**
     * Where the value comes from that this element of a constructor gives, for each way to that constructor: a constant or a static; a
     * load, if the object's maker chooses it; or else something that is worked out.
     */
    public List<CodeElement> sources(MethodModel constructor, CodeElement element) {
        if (!(element instanceof LoadInstruction load) || !runs(constructor)) {
            return List.of(element);
        }
        List<CodeElement> changes = ClassFiles.code(constructor).stream()
                .filter(one -> (one instanceof StoreInstruction store && store.slot() == load.slot())
                        || (one instanceof IncrementInstruction step && step.slot() == load.slot()))
                .toList();
        if (!changes.isEmpty()) {
            return changes;
        }
        return calls.stream()
                .filter(call -> leadsTo(call, constructor))
                .flatMap(call -> sources(call.from, argument(call, load.slot())).stream())
                .toList();
    }

    /** The call itself, unless that argument and all after it are one instruction each. */
    private static CodeElement argument(Call call, int slot) {
        int following = 0;
        int next = 1;
        for (ClassDesc parameter : call.target.typeSymbol().parameterList()) {
            following += next >= slot ? 1 : 0;
            next += TypeKind.from(parameter).slotSize();
        }
        List<CodeElement> last = call.before.subList(Math.max(0, call.before.size() - following), call.before.size());
        boolean isPlain = !last.isEmpty()
                && last.stream().allMatch(one -> one instanceof LoadInstruction || isFixed(one))
                && call.before.stream().noneMatch(BranchInstruction.class::isInstance);
        return isPlain ? last.getFirst() : call.target;
    }

    public static boolean isFixed(CodeElement source) {
        return source instanceof ConstantInstruction
                || (source instanceof FieldInstruction access && access.opcode() == Opcode.GETSTATIC);
    }
}
