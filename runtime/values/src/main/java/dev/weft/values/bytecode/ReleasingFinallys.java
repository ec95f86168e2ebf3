package dev.weft.values.bytecode;

import dev.weft.values.reflect.Classes;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The semaphores that a method's {@code finally} blocks and resources release after one of its calls, however the method goes on. A
 * {@code catch} does not count, nor does a release that depends on how a later call ends: both are the ways to hand a permit on.
 *
 * <p>A semaphore is named by the field that it is read from, or else is {@link #ANY}.
 *
 * @param taken the semaphore, if that call is to one
 */
public record ReleasingFinallys(String taken, Set<String> released) {
    private static final String ANY = "";
    private static final String SEMAPHORE = "java/util/concurrent/Semaphore";
    private static final int MOST_METHODS = 100;

    /** For the call that the frame is making. The callee is the name of its method, or null if that is one of a semaphore. */
    public static ReleasingFinallys after(StackFrame frame, @Nullable String callee) {
        Class<?> type = frame.getDeclaringClass();
        ClassModel model = Classes.isJdk(type) ? null : ClassFiles.maybeOf(type);
        return Optional.ofNullable(model)
                .flatMap(owner -> method(owner, frame.getMethodName(), frame.getDescriptor()))
                .flatMap(MethodModel::code)
                .map(code -> new Code(code, type.getClassLoader()).finallysAfter(frame.getLineNumber(), callee))
                .orElse(new ReleasingFinallys(ANY, Set.of()));
    }

    public boolean release(String semaphore) {
        return semaphore.equals(ANY) ? !released.isEmpty() : released.contains(semaphore) || released.contains(ANY);
    }

    private static Optional<MethodModel> method(ClassModel owner, String name, String descriptor) {
        return owner.methods().stream()
                .filter(method -> method.methodName().equalsString(name)
                        && method.methodType().equalsString(descriptor))
                .findAny();
    }

    /** One method's instructions, each known by its index. */
    private static final class Code {
        private final List<Instruction> steps = new ArrayList<>();
        private final List<Integer> lines = new ArrayList<>();
        private final Map<Label, Integer> places = new HashMap<>();
        private final List<ExceptionCatch> catches;
        private final ClassLoader loader;

        Code(CodeModel code, ClassLoader loader) {
            this.loader = loader;
            catches = code.exceptionHandlers();
            int line = -1;
            for (CodeElement element : code) {
                switch (element) {
                    case LineNumber number -> line = number.line();
                    case LabelTarget target -> places.put(target.label(), steps.size());
                    case Instruction step -> {
                        steps.add(step);
                        lines.add(line);
                    }
                    default -> {}
                }
            }
        }

        private int place(Label label) {
            return places.getOrDefault(label, steps.size());
        }

        ReleasingFinallys finallysAfter(int line, @Nullable String callee) {
            int call = find(line, callee);
            Set<String> released = new HashSet<>();
            BitSet reached = reachedFrom(call);
            for (ExceptionCatch range : catches) {
                if (!reached.get(place(range.tryStart()), place(range.tryEnd())).isEmpty()) {
                    addReleases(range, call, released);
                }
            }
            return new ReleasingFinallys(callee == null ? receiverOf(call) : ANY, Set.copyOf(released));
        }

        /** Weaving keeps the lines, but not the offsets. A lambda's name is not that of the call which runs it. */
        private int find(int line, @Nullable String callee) {
            int last = steps.size();
            for (int i = 0; i < steps.size(); i++) {
                if (lines.get(i) == line && steps.get(i) instanceof InvokeInstruction call) {
                    String name = call.name().stringValue();
                    if (callee == null ? name.matches("acquire.*|tryAcquire|drainPermits") : name.equals(callee)) {
                        return i;
                    }
                    last = i;
                }
            }
            return last;
        }

        /** With no exception on the way. */
        private BitSet reachedFrom(int start) {
            BitSet reached = new BitSet();
            Deque<Integer> due = new ArrayDeque<>(List.of(start));
            while (!due.isEmpty()) {
                int at = due.pop();
                if (at < steps.size() && !reached.get(at)) {
                    reached.set(at);
                    Instruction step = steps.get(at);
                    Listing.targets(step).forEach(target -> due.push(place(target)));
                    if (!(step instanceof ReturnInstruction
                            || step instanceof ThrowInstruction
                            || step.opcode() == Opcode.GOTO)) {
                        due.push(at + 1);
                    }
                }
            }
            return reached;
        }

        private void addReleases(ExceptionCatch range, int call, Set<String> released) {
            int start = place(range.handler());
            int end = start;
            while (end < steps.size() && !(steps.get(end) instanceof ThrowInstruction)) {
                end++;
            }
            boolean closesResource = IntStream.range(start, end).anyMatch(at -> isCall(at, "addSuppressed"));
            if (range.catchType().isPresent() && !closesResource) {
                return;
            }
            // A resource that the call has returned stands for the permit, though its class may not be known.
            boolean isCallsResource = place(range.tryStart()) == call + 2;
            for (int at = start; at < end; at++) {
                if (steps.get(at) instanceof BranchInstruction branch
                        && branch.opcode() != Opcode.GOTO
                        && !isSettled(steps.get(at - 1), range, call)) {
                    at = Math.max(at, endOfBothArms(branch) - 1);
                } else if (isCallsResource && isCall(at, "close")) {
                    released.add(ANY);
                } else {
                    addReleasesOf(at, released, new HashSet<>());
                }
            }
        }

        private int endOfBothArms(BranchInstruction branch) {
            int other = place(branch.target());
            return other > 0 && steps.get(other - 1) instanceof BranchInstruction past && past.opcode() == Opcode.GOTO
                    ? Math.max(other, place(past.target()))
                    : other;
        }

        /** Whether the condition is a variable that has its value before the method's next call, as {@code acquired} has. */
        private boolean isSettled(Instruction condition, ExceptionCatch range, int call) {
            int next = call + 1;
            while (next < steps.size() && !(steps.get(next) instanceof InvokeInstruction)) {
                next++;
            }
            return condition instanceof LoadInstruction load
                    && IntStream.range(next, place(range.handler()))
                            .noneMatch(at ->
                                    steps.get(at) instanceof StoreInstruction store && store.slot() == load.slot());
        }

        /** Follows the calls of the application's methods. */
        private void addReleasesOf(int at, Set<String> released, Set<String> seen) {
            if (!(steps.get(at) instanceof InvokeInstruction call)) {
                return;
            }
            String name = call.name().stringValue();
            String descriptor = call.type().stringValue();
            String owner = call.owner().asInternalName();
            while (!owner.startsWith("java/") && seen.size() < MOST_METHODS && seen.add(owner + name + descriptor)) {
                ClassModel model = ClassFiles.maybeOf(owner, loader);
                if (model == null) {
                    return;
                }
                Optional<CodeModel> body = method(model, name, descriptor).flatMap(MethodModel::code);
                if (body.isPresent()) {
                    Code callee = new Code(body.get(), loader);
                    IntStream.range(0, callee.steps.size()).forEach(i -> callee.addReleasesOf(i, released, seen));
                    return;
                }
                owner = model.superclass().orElseThrow().asInternalName();
            }
            if (owner.equals(SEMAPHORE) && name.equals("release")) {
                released.add(receiverOf(at));
            }
        }

        private boolean isCall(int at, String name) {
            return steps.get(at) instanceof InvokeInstruction call
                    && call.name().equalsString(name);
        }

        /** The field that the call's own line reads last of those that have its receiver's type. */
        private String receiverOf(int call) {
            for (int at = call - 1;
                    at >= 0 && call < steps.size() && Objects.equals(lines.get(at), lines.get(call));
                    at--) {
                if (steps.get(at) instanceof FieldInstruction field
                        && steps.get(call) instanceof InvokeInstruction invoked
                        && field.typeSymbol().equals(invoked.owner().asSymbol())) {
                    return field.name().stringValue();
                }
            }
            return ANY;
        }
    }
}
