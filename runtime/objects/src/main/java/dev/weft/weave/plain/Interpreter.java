package dev.weft.weave.plain;

import dev.weft.weave.code.Names;
import dev.weft.weave.plain.Method.Code;
import dev.weft.weave.plain.Node.Kind;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.NopInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs one method on abstract objects, along all its paths, until its frames no longer change. */
final class Interpreter {
    private final Run run;
    private final Heap heap;
    private final Run.Context context;
    private final Line callersLine;
    private final Code code;
    private final @Nullable AbstractFrame[] frames;
    private final BitSet pending = new BitSet();
    private Set<Node> result = Set.of();
    private boolean takesMonitor;

    private Interpreter(Run run, Run.Context context, Line callersLine) {
        this.run = run;
        this.heap = run.heap;
        this.context = context;
        this.callersLine = callersLine;
        this.code = context.method().code();
        this.frames = new AbstractFrame[code.instructions().size()];
    }

    static Run.Outcome run(Run run, Run.Context context, Line callersLine) {
        Interpreter interpreter = new Interpreter(run, context, callersLine);
        interpreter.flow(0, AbstractFrame.entering(context.method(), context.operands()));
        while (!interpreter.pending.isEmpty()) {
            interpreter.step(interpreter.pending.nextSetBit(0));
        }
        return new Run.Outcome(interpreter.result, interpreter.takesMonitor);
    }

    private void step(int at) {
        pending.clear(at);
        run.spend();
        AbstractFrame before = Objects.requireNonNull(frames[at]);
        AbstractFrame frame = before.copy();
        Method method = context.method();
        Site site = new Site(
                new Site.Key(method, at, context.caller()),
                run.isAuthors(method) ? method.line(at) : callersLine,
                context.holds() || frame.monitors > 0,
                context.hasHeld() || frame.hasHeld);
        Instruction instruction = code.instructions().get(at);
        boolean goesOn = execute(instruction, frame, site);
        frame.hasHeld |= site.takesMonitor;
        takesMonitor |= site.takesMonitor;
        if (goesOn) {
            flow(at + 1, frame);
        }
        flowToHandlers(at, before, frame.hasHeld, site);
    }

    /** Any instruction may throw, since a thread may fail anywhere. */
    private void flowToHandlers(int at, AbstractFrame before, boolean hasHeld, Site site) {
        for (ExceptionCatch handler : code.handlers()) {
            if (code.at(handler.tryStart()) <= at && at < code.at(handler.tryEnd())) {
                String type = handler.catchType()
                        .map(caught -> caught.asInternalName())
                        .orElse("java/lang/Throwable");
                AbstractFrame catching = before.catching(run.caught(site, type));
                catching.hasHeld = hasHeld;
                flow(code.at(handler.handler()), catching);
                if (handler.catchType().isEmpty()) {
                    return;
                }
            }
        }
    }

    private void flow(int to, AbstractFrame frame) {
        AbstractFrame known = frames[to];
        if (known == null) {
            frames[to] = frame.copy();
            pending.set(to);
        } else if (known.merge(frame)) {
            pending.set(to);
        }
    }

    /** False if the next instruction does not follow. */
    private boolean execute(Instruction instruction, AbstractFrame frame, Site site) {
        switch (instruction) {
            case LoadInstruction load -> frame.load(load.slot(), load.typeKind());
            case StoreInstruction store -> frame.store(store.slot(), store.typeKind());
            case StackInstruction move -> frame.shuffle(move.opcode());
            case IncrementInstruction _, NopInstruction _ -> {}
            case ConstantInstruction constant -> {
                if (constant.constantValue() instanceof ClassDesc named && run.program.isEnum(Types.of(named))) {
                    run.classes.addImmutable(Types.of(named)); // the JDK finds its constants by the class
                }
                frame.push(constant.opcode() == Opcode.ACONST_NULL ? Set.of() : heap.values, constant.typeKind());
            }
            case ConvertInstruction convert -> {
                frame.pop(convert.fromType());
                frame.push(heap.values, convert.toType());
            }
            case OperatorInstruction operator -> operate(operator, frame);
            case TypeCheckInstruction check -> {
                Set<Node> checked = frame.pop();
                frame.push(
                        check.opcode() == Opcode.INSTANCEOF
                                ? heap.values
                                : run.cast(site, checked, check.type().asInternalName()));
            }
            case NewObjectInstruction made ->
                frame.push(run.create(site, made.className().asInternalName()));
            case NewPrimitiveArrayInstruction made ->
                newArray(frame, site, made.typeKind().upperBound().arrayType(), 1);
            case NewReferenceArrayInstruction made ->
                newArray(frame, site, made.componentType().asSymbol().arrayType(), 1);
            case NewMultiArrayInstruction made ->
                newArray(frame, site, made.arrayType().asSymbol(), made.dimensions());
            case ArrayLoadInstruction load -> {
                frame.pop();
                Set<Node> arrays = frame.pop();
                boolean isReference = load.typeKind() == TypeKind.REFERENCE;
                frame.push(isReference ? run.fields.readElements(site, arrays) : heap.values, load.typeKind());
            }
            case ArrayStoreInstruction store -> {
                Set<Node> stored = frame.pop(store.typeKind());
                frame.pop();
                run.fields.writeElements(site, frame.pop(), stored);
            }
            case FieldInstruction access -> access(access, frame, site);
            case InvokeInstruction call -> {
                List<Set<Node>> operands = popOperands(frame, call.typeSymbol(), call.opcode() != Opcode.INVOKESTATIC);
                Target target = new Target(
                        call.opcode(),
                        call.owner().asInternalName(),
                        call.name().stringValue(),
                        call.typeSymbol());
                frame.push(
                        run.calls.invoke(site, target, operands),
                        TypeKind.from(call.typeSymbol().returnType()));
            }
            case InvokeDynamicInstruction call ->
                frame.push(
                        run.calls.invokeDynamic(site, call, popOperands(frame, call.typeSymbol(), false)),
                        TypeKind.from(call.typeSymbol().returnType()));
            case MonitorInstruction monitor -> lock(monitor, frame, site);
            case BranchInstruction branch -> {
                return branch(branch, frame);
            }
            case TableSwitchInstruction table -> {
                return choose(frame, table.cases(), table.defaultTarget());
            }
            case LookupSwitchInstruction lookup -> {
                return choose(frame, lookup.cases(), lookup.defaultTarget());
            }
            case ThrowInstruction _ -> {
                run.thrown(site, frame.pop());
                return false;
            }
            case ReturnInstruction exit -> {
                Set<Node> returned = frame.pop(exit.typeKind());
                result = Node.union(result, returned);
                if (context.isEntry()) {
                    run.rules.send(site, returned);
                }
                return false;
            }
            default -> {
                run.rules.refuse(site, Obstacle.UNKNOWN, "a subroutine of an old compiler's");
                return false;
            }
        }
        return true;
    }

    private void operate(OperatorInstruction operator, AbstractFrame frame) {
        TypeKind kind = operator.typeKind();
        switch (operator.opcode()) {
            case ARRAYLENGTH -> frame.pop();
            case INEG, LNEG, FNEG, DNEG -> frame.pop(kind);
            case LSHL, LSHR, LUSHR -> {
                frame.pop();
                frame.pop(kind);
            }
            default -> {
                frame.pop(kind);
                frame.pop(kind);
            }
        }
        switch (operator.opcode()) {
            case LCMP, DCMPL, DCMPG -> frame.push(heap.values);
            default -> frame.push(heap.values, kind);
        }
    }

    private void newArray(AbstractFrame frame, Site site, ClassDesc type, int dimensions) {
        Node outer = heap.make(site.key, Kind.MADE, Types.of(type));
        frame.pop();
        Node level = outer;
        for (int i = 1; i < dimensions; i++) {
            frame.pop();
            Node inner = heap.make(site.key, Kind.MADE, Types.component(level.type()));
            heap.link(level, Heap.ELEMENTS, Set.of(inner));
            level = inner;
        }
        frame.push(Set.of(outer));
    }

    private void access(FieldInstruction access, AbstractFrame frame, Site site) {
        TypeKind kind = TypeKind.from(access.typeSymbol());
        String owner = access.owner().asInternalName();
        String name = access.name().stringValue();
        switch (access.opcode()) {
            case GETSTATIC -> frame.push(run.fields.readStatic(site, owner, name), kind);
            case PUTSTATIC -> run.fields.writeStatic(site, owner, name, frame.pop(kind));
            case GETFIELD -> frame.push(run.fields.read(site, frame.pop(), owner, name), kind);
            default -> {
                Set<Node> stored = frame.pop(kind);
                // An object is in no state until its constructor has taken the monitor.
                boolean isNew = frame.topIsBeingMade() && !frame.hasHeld;
                run.fields.write(site, frame.pop(), owner, name, stored, isNew);
            }
        }
    }

    private static List<Set<Node>> popOperands(AbstractFrame frame, MethodTypeDesc type, boolean hasReceiver) {
        List<Set<Node>> operands = new ArrayList<>();
        for (ClassDesc parameter : type.parameterList().reversed()) {
            operands.add(frame.pop(TypeKind.from(parameter)));
        }
        if (hasReceiver) {
            operands.add(frame.pop());
        }
        return List.copyOf(operands.reversed());
    }

    private void lock(MonitorInstruction monitor, AbstractFrame frame, Site site) {
        Set<Node> locked = frame.pop();
        if (monitor.opcode() == Opcode.MONITOREXIT) {
            // An exit that may be this object's counts, and an entry only if it is sure to be.
            if (locked.contains(heap.self)) {
                frame.monitors = Math.max(0, frame.monitors - 1);
            }
            return;
        }
        if (locked.equals(Set.of(heap.self))) {
            frame.monitors++;
            site.noteHold();
        }
        for (Node node : locked) {
            if (!run.program.isShared(node.type())) {
                boolean isNamed = !node.type().equals(Names.OBJECT);
                run.rules.refuse(
                        site,
                        Obstacle.PRIVATE_LOCK,
                        "synchronized on " + (isNamed ? Types.simple(node.type()) : "an object"));
            }
        }
    }

    private boolean branch(BranchInstruction branch, AbstractFrame frame) {
        boolean isJump = branch.opcode() == Opcode.GOTO || branch.opcode() == Opcode.GOTO_W;
        if (!isJump) {
            frame.pop();
            if (branch.opcode().name().startsWith("IF_")) {
                frame.pop();
            }
        }
        flow(code.at(branch.target()), frame);
        return !isJump;
    }

    private boolean choose(AbstractFrame frame, List<SwitchCase> cases, Label otherwise) {
        frame.pop();
        cases.forEach(each -> flow(code.at(each.target()), frame));
        flow(code.at(otherwise), frame);
        return false;
    }
}
