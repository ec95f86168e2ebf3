package dev.weft.weave.analysis;

import static dev.weft.weave.analysis.AbstractHeap.CONTENTS;
import static dev.weft.weave.analysis.AbstractHeap.anyInState;

import dev.weft.values.bytecode.Operands;
import dev.weft.weave.analysis.AbstractHeap.Node;
import dev.weft.weave.analysis.Methods.Code;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the objects and calls of one method that takes a monitor, to find a task that changes the held object. It is a
 * points-to analysis: it goes over every method that it has reached until it learns nothing more. It reads the application's own
 * code, and asks {@link Callee} about the rest.
 */
final class TaskFlow {
    /** The methods by which a pool or a future runs an object. */
    private static final Set<String> TASK_METHODS =
            Names.words("run call get compute exec apply accept invoke invokeSuspend onNext onSuccess onFailure");

    private enum Role {
        BEFORE_THE_HOLD,
        HOLDER,
        TASK,
        /** A task that has taken the monitor itself, so that the hold is over. */
        AFTER_THE_HOLD
    }

    /** A method, as run in one role. As a variable it has the method's results. */
    private record Run(Code code, Role role) {}

    /** An instruction. As a variable it has what the instruction gives. */
    private record Place(Run run, int index) {}

    private record Parameter(Run run, int position) {}

    private final WritingTasks app;
    private final Hierarchy hierarchy;
    private final String held;
    private final AbstractHeap heap = new AbstractHeap();
    private final Set<Run> runs = new LinkedHashSet<>();

    /** The lambdas whose calls are being followed. A method reference may lead back to itself. */
    private final Set<Node> entered = new HashSet<>();

    private @Nullable String evidence;

    /** @param held the type of the object whose monitor is taken */
    TaskFlow(WritingTasks app, String held) {
        this.app = app;
        this.hierarchy = app.hierarchy;
        this.held = held;
    }

    /** What a task of this method does that may change the held object, if anything. */
    Optional<String> evidence(Code holder) {
        Run root = new Run(holder, Role.BEFORE_THE_HOLD);
        runs.add(root);
        for (int i = 0; i < parameters(holder).parameterCount(); i++) {
            heap.add(new Parameter(root, i), Set.of(heap.unknown(new Parameter(root, i))));
        }
        for (int known = 0; evidence == null && (heap.takeGrowth() || known < runs.size()); ) {
            known = runs.size();
            List.copyOf(runs).forEach(this::follow);
        }
        return Optional.ofNullable(evidence);
    }

    private static MethodTypeDesc parameters(Code code) {
        MethodTypeDesc type = code.method().methodTypeSymbol();
        return code.is(ClassFile.ACC_STATIC) ? type : type.insertParameterTypes(0, ConstantDescs.CD_Object);
    }

    private void follow(Run run) {
        MethodTypeDesc type = parameters(run.code);
        for (int i = 0, slot = 0; i < type.parameterCount(); i++) {
            assign(new Place(run, -1), slot, heap.get(new Parameter(run, i)));
            slot += TypeKind.from(type.parameterType(i)).slotSize();
        }
        for (int i = 0; i < run.code.listing().size(); i++) {
            Place at = new Place(run, i);
            Set<Node> result = step(at);
            if (!result.isEmpty()) {
                heap.add(at, result);
            }
        }
    }

    /** Returns the objects that the instruction may give. */
    private Set<Node> step(Place at) {
        switch (at.run.code.listing().at(at.index)) {
            case StoreInstruction store -> assign(at, store.slot(), input(at, 0));
            case ReturnInstruction exit when exit.opcode() == Opcode.ARETURN -> heap.add(at.run, input(at, 0));
            case ArrayStoreInstruction _ -> {
                reportIf(anyInState(input(at, 0)), at, "stores into an array");
                heap.store(input(at, 0), CONTENTS, input(at, 2));
            }
            case FieldInstruction access when access.opcode() == Opcode.PUTFIELD -> put(at, access);
            case FieldInstruction access
            when access.opcode() == Opcode.PUTSTATIC -> heap.add(nameOf(access), input(at, 0));
            case null, default -> {
                return evaluate(at);
            }
        }
        return Set.of();
    }

    private Set<Node> evaluate(Place at) {
        return switch (at.run.code.listing().at(at.index)) {
            case TypeCheckInstruction cast
            when cast.opcode() == Opcode.CHECKCAST -> ifChangeable(cast.type().asSymbol(), input(at, 0));
            case ArrayLoadInstruction load when load.opcode() == Opcode.AALOAD -> heap.load(input(at, 0), CONTENTS);
            case NewObjectInstruction made ->
                Set.of(heap.made(at, made.className().asInternalName()));
            case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ -> Set.of(heap.made(at, null));
            case NewMultiArrayInstruction _ -> Set.of(heap.unknown(at));
            case FieldInstruction access -> ifChangeable(access.typeSymbol(), get(at, access));
            case InvokeDynamicInstruction lambda ->
                Methods.target(lambda).map(body -> capture(at, lambda, body)).orElse(Set.of());
            case InvokeInstruction call -> {
                Callee callee = Callee.of(call);
                yield call(at, roleAt(at), callee, arguments(at, callee.operands()));
            }
            case null, default -> Set.of();
        };
    }

    /** Nothing is reached through a string or a number. A shared object is kept, since it may be a task. */
    private Set<Node> ifChangeable(ClassDesc type, Set<Node> values) {
        return type.isPrimitive() || (hierarchy.isImmutable(type) && !app.isOwn(Names.of(type))) ? Set.of() : values;
    }

    private void assign(Place store, int slot, Set<Node> values) {
        if (!values.isEmpty()) {
            store.run
                    .code
                    .listing()
                    .loadsAfter(store.index, slot)
                    .forEach(load -> heap.add(new Place(store.run, load), values));
        }
    }

    /** Where paths meet, as after {@code a ? b : c}, the operand may be any value that was lost at such a place. */
    private Set<Node> input(Place at, int slot) {
        Operands operands = at.run.code.operands();
        int producer = operands.producer(at.index, slot);
        if (producer >= 0) {
            return heap.get(new Place(at.run, producer));
        }
        Set<Node> values = new LinkedHashSet<>();
        for (int i = 0; i < at.index; i++) {
            Operands.Value value = operands.output(i);
            if (value != null && value.isLost()) {
                values.addAll(heap.get(new Place(at.run, i)));
            }
        }
        return values;
    }

    private List<Set<Node>> arguments(Place at, MethodTypeDesc type) {
        List<Set<Node>> arguments = new ArrayList<>();
        int slot = 0;
        for (ClassDesc parameter : type.parameterList()) {
            arguments.add(ifChangeable(parameter, input(at, slot)));
            slot += TypeKind.from(parameter).slotSize();
        }
        return arguments;
    }

    private Role roleAt(Place at) {
        Code code = at.run.code;
        boolean locks = app.heldThroughout(code).filter(this::mayBeHeld).isPresent()
                || code.isInBlock(
                        at.index,
                        enter -> app.heldByBlock(code, enter)
                                .filter(type -> type.equals(held) || isHeldClass(type))
                                .isPresent());
        return switch (at.run.role) {
            case BEFORE_THE_HOLD -> locks ? Role.HOLDER : Role.BEFORE_THE_HOLD;
            case TASK -> locks ? Role.AFTER_THE_HOLD : Role.TASK;
            case HOLDER, AFTER_THE_HOLD -> at.run.role;
        };
    }

    private boolean mayBeHeld(String type) {
        return app.subtypes(held).stream().anyMatch(actual -> hierarchy.isSubtype(actual, type));
    }

    private boolean isHeldClass(String type) {
        return hierarchy.isShareable(type) && mayBeHeld(type);
    }

    private static String nameOf(FieldInstruction access) {
        return access.owner().asInternalName() + "." + access.name();
    }

    private boolean isSaved(FieldInstruction access) {
        FieldInfo field =
                hierarchy.field(access.owner().asInternalName(), access.name().stringValue());
        return field == null ? access.opcode() != Opcode.GETSTATIC : field.isState();
    }

    /** A static, a transient field or a shared object's field is one variable, whichever object it is read from. */
    private boolean isVariable(FieldInstruction access) {
        return !isSaved(access) || hierarchy.isShareable(access.owner().asInternalName());
    }

    private boolean isHeldField(FieldInstruction access) {
        return isSaved(access) && isHeldClass(access.owner().asInternalName());
    }

    private Set<Node> get(Place at, FieldInstruction access) {
        if (!isVariable(access)) {
            return heap.load(input(at, 0), access.name().stringValue());
        }
        Set<Node> values = heap.get(nameOf(access));
        values.add(isHeldField(access) ? heap.state : heap.unknown(nameOf(access)));
        return values;
    }

    private void put(Place at, FieldInstruction access) {
        Set<Node> targets = isHeldField(access) ? Set.of(heap.state) : isVariable(access) ? Set.of() : input(at, 0);
        reportIf(anyInState(targets), at, "assigns " + access.name());
        heap.store(targets, access.name().stringValue(), input(at, 1));
        if (isVariable(access)) {
            heap.add(nameOf(access), input(at, 1));
        }
    }

    /** A lambda keeps what it captures in fields that are named by their positions. */
    private Set<Node> capture(Place at, InvokeDynamicInstruction instruction, DirectMethodHandleDesc body) {
        List<Set<Node>> captured = arguments(at, instruction.typeSymbol());
        Set<Node> lambda = Set.of(heap.lambda(
                at, new AbstractHeap.Lambda(instruction.name().stringValue(), Callee.of(body), captured.size())));
        for (int i = 0; i < captured.size(); i++) {
            heap.store(lambda, String.valueOf(i), captured.get(i));
        }
        return lambda;
    }

    /** Follows a call into each method that it may run, and returns their results. The receiver is the first operand. */
    private Set<Node> call(Place at, Role role, Callee callee, List<Set<Node>> operands) {
        Set<Node> results = new LinkedHashSet<>();
        Set<String> classes = new LinkedHashSet<>();
        Set<Node> receivers = callee.isVirtual() ? operands.getFirst() : Set.of();
        for (Node receiver : receivers) {
            if (receiver.lambda != null && receiver.lambda.method().equals(callee.name())) {
                results.addAll(callLambda(at, role, receiver, union(operands.subList(1, operands.size()))));
            } else if (receiver.type != null && hierarchy.isSubtype(receiver.type, callee.owner())) {
                classes.add(receiver.type);
            } else if (app.isOwn(callee.owner())) {
                classes.addAll(app.subtypes(callee.owner()));
            }
            if (receiver.unknown && role == Role.TASK && callee.runsFunction(hierarchy)) {
                report(at, "runs code that was made elsewhere");
            }
        }
        if (classes.isEmpty()) {
            classes.add(callee.owner());
        }
        List<Code> targets = classes.stream()
                .filter(app::isOwn)
                .flatMap(type -> app.methods.find(type, callee.signature()).stream())
                .filter(code -> app.isOwn(code.owner()))
                .toList();
        targets.forEach(code -> results.addAll(enter(new Run(code, role), operands)));
        boolean mayLeave = !app.isOwn(callee.owner())
                || (targets.isEmpty() && receivers.stream().allMatch(receiver -> receiver.lambda == null));
        if (mayLeave || HandOvers.spawns(hierarchy, callee.owner(), callee.name(), callee.type())) {
            results.addAll(callUnread(at, role, callee, operands));
        }
        return ifChangeable(callee.type().returnType(), results);
    }

    private Set<Node> enter(Run run, List<Set<Node>> operands) {
        runs.add(run);
        for (int i = 0; i < operands.size(); i++) {
            heap.add(new Parameter(run, i), operands.get(i));
        }
        return heap.get(run);
    }

    /** Each parameter that the lambda has not captured may be any of the arguments. */
    private Set<Node> callLambda(Place at, Role role, Node function, Set<Node> arguments) {
        AbstractHeap.Lambda lambda = function.lambda;
        if (lambda == null || !entered.add(function)) {
            return Set.of();
        }
        Callee body = lambda.body();
        List<Set<Node>> operands = new ArrayList<>();
        if (body.constructs()) {
            operands.add(Set.of(heap.made(function, body.owner())));
        }
        IntStream.range(0, lambda.captures())
                .forEach(i -> operands.add(heap.load(Set.of(function), String.valueOf(i))));
        Set<Node> results = call(at, role, body, padded(operands, body.operands(), arguments));
        entered.remove(function);
        return body.constructs() ? operands.getFirst() : results;
    }

    private List<Set<Node>> padded(List<Set<Node>> first, MethodTypeDesc type, Set<Node> rest) {
        return IntStream.range(0, type.parameterCount())
                .mapToObj(i -> i < first.size() ? first.get(i) : ifChangeable(type.parameterType(i), rest))
                .toList();
    }

    /** A method of the JDK or of a library may keep its arguments, call those that are functions, and return what it has. */
    private Set<Node> callUnread(Place at, Role role, Callee callee, List<Set<Node>> operands) {
        Set<Node> receivers = callee.isStatic() ? Set.of() : operands.getFirst();
        Set<Node> arguments = union(operands.subList(callee.isStatic() ? 0 : 1, operands.size()));
        Set<Node> elements = heap.load(union(operands), CONTENTS);
        Set<Node> given = union(List.of(arguments, heap.load(arguments, CONTENTS)));
        for (int i = 0; i < operands.size(); i++) {
            // A field updater or the like may be given the held object itself, for which no node of the state stands.
            boolean mayBeState = anyInState(operands.get(i))
                    || (JdkEffects.isAccessor(callee.owner())
                            && operands.get(i).stream().anyMatch(node -> node.unknown));
            if (role == Role.TASK && mayBeState && callee.changes(hierarchy, i)) {
                report(at, "calls " + simple(callee.owner()) + "." + callee.name());
            }
            boolean handsOver = callee.handsOver(hierarchy, i);
            if (handsOver || callee.takesFunction(hierarchy, i)) {
                Role runner = handsOver && role == Role.HOLDER ? Role.TASK : role;
                Set<Node> results = runAll(at, runner, operands.get(i), elements, new HashSet<>());
                if (role == Role.TASK && callee.suppliesContainer(i) && anyInState(results)) {
                    report(at, "collects into a part");
                }
                given.addAll(results);
            }
        }
        if (callee.constructs() || (!callee.isStatic() && callee.changes(hierarchy, 0))) {
            heap.store(receivers, CONTENTS, given);
        }
        given.addAll(elements);
        if (callee.givesElement()) {
            return given;
        }
        Set<Node> made = Set.of(heap.made(at, null));
        heap.store(made, CONTENTS, given);
        return callee.givesCopy() ? made : union(List.of(made, callee.wraps() ? operands.getFirst() : receivers));
    }

    /** Runs objects as functions or tasks, along with what the JDK's or a library's wrappers among them hold. */
    private Set<Node> runAll(Place at, Role role, Set<Node> functions, Set<Node> arguments, Set<Node> seen) {
        Set<Node> results = new LinkedHashSet<>();
        for (Node function : functions) {
            if (function.unknown && role == Role.TASK) {
                report(at, "runs code that was made elsewhere");
            } else if (function.lambda != null) {
                results.addAll(callLambda(at, role, function, arguments));
            } else if (seen.add(function)) {
                for (Code code : taskMethods(function)) {
                    results.addAll(
                            enter(new Run(code, role), padded(List.of(Set.of(function)), parameters(code), arguments)));
                }
                results.addAll(runAll(at, role, wrapped(function), arguments, seen));
            }
        }
        return results;
    }

    /** What a wrapper or a collection holds. Beside code that is known, an unknown object is taken to be that code's data. */
    private Set<Node> wrapped(Node wrapper) {
        Set<Node> contents = heap.load(Set.of(wrapper), CONTENTS);
        Set<Node> code = new LinkedHashSet<>(contents);
        code.removeIf(node -> node.lambda == null && taskMethods(node).isEmpty());
        return code.isEmpty() ? contents : code;
    }

    private List<Code> taskMethods(Node object) {
        return object.type == null
                ? List.of()
                : hierarchy.wovenChain(object.type).stream()
                        .filter(info -> app.isOwn(info.name()))
                        .flatMap(info -> app.methods.of(info.name()).values().stream())
                        .filter(code -> TASK_METHODS.contains(code.name()) && !code.is(ClassFile.ACC_STATIC))
                        .toList();
    }

    private static Set<Node> union(List<Set<Node>> sets) {
        Set<Node> all = new LinkedHashSet<>();
        sets.forEach(all::addAll);
        return all;
    }

    private void reportIf(boolean changesState, Place at, String deed) {
        if (changesState && roleAt(at) == Role.TASK) {
            report(at, deed);
        }
    }

    private void report(Place at, String deed) {
        if (evidence == null) {
            String line = "";
            for (int i = 0; i < at.index; i++) {
                line = at.run.code.listing().at(i) instanceof LineNumber number ? ", line " + number.line() : line;
            }
            evidence = deed + " (" + simple(at.run.code.owner()) + line + ")";
        }
    }

    private static String simple(String type) {
        return type.substring(type.lastIndexOf('/') + 1);
    }
}
