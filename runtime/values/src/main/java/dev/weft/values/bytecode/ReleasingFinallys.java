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
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The semaphores that a method's {@code finally} blocks and resources release after one of its calls, however the method goes on. A
 * {@code catch} does not count, nor does a release that depends on how a later call ends: both are the ways to hand a permit on.
 *
 * <p>A semaphore is named by the field that it is read from, or else is {@link #ANY}.
 *
 * @param taken the semaphore, if that call is to one
 * @param released for each release, the names that its semaphore may have. One with a count also has its name with {@link #MANY}
 * @param isContested whether a release is left out since it may be for this permit, and may be for a later one. Neither gets it
 */
public record ReleasingFinallys(String taken, List<Set<String>> released, boolean isContested) {
    private static final String ANY = "";
    private static final String MANY = "*";
    private static final String SEMAPHORE = "java/util/concurrent/Semaphore";
    private static final String ACQUIRING = "acquire.*|tryAcquire|drainPermits";
    private static final int MOST_METHODS = 100;
    private static final int MOST_DEPTH = 4;
    private static final int MOST_RELEASES = 100;

    /** For the call that the frame is making. The callee is the name of its method, or null if that is one of a semaphore. */
    public static ReleasingFinallys after(StackFrame frame, @Nullable String callee) {
        Class<?> type = frame.getDeclaringClass();
        ClassModel model = Classes.isJdk(type) ? null : ClassFiles.maybeOf(type);
        return Optional.ofNullable(model)
                .flatMap(owner -> method(owner, frame.getMethodName(), frame.getDescriptor()))
                .flatMap(MethodModel::code)
                .map(code -> new Code(code, type.getClassLoader()).finallysAfter(frame.getLineNumber(), callee))
                .orElse(new ReleasingFinallys(ANY, List.of(), false));
    }

    /** How many of the acquisitions of those semaphores can each have one of these releases to itself. */
    public static int pairs(List<String> taken, List<Set<String>> released) {
        Map<Integer, String> served = new HashMap<>();
        taken.forEach(semaphore -> pair(semaphore, released, served, new BitSet()));
        return served.size();
    }

    /** Finds a release for one more acquisition. An earlier one makes way if another release can serve it. */
    private static boolean pair(
            String semaphore, List<Set<String>> released, Map<Integer, String> served, BitSet tried) {
        for (int i = 0; i < released.size(); i++) {
            if (!tried.get(i) && released.get(i).stream().anyMatch(name -> mayBeSame(name, semaphore))) {
                tried.set(i);
                String earlier = served.get(i);
                if (earlier == null || pair(earlier, released, served, tried)) {
                    served.put(i, semaphore);
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean mayBeSame(String one, String other) {
        return one.equals(other) || one.equals(ANY) || other.equals(ANY);
    }

    /** Whether one release may give back what several acquisitions of that semaphore have taken. */
    public boolean releaseMany(String semaphore) {
        return released.stream()
                .flatMap(Set::stream)
                .anyMatch(name -> name.endsWith(MANY) && mayBeSame(name.replace(MANY, ""), semaphore));
    }

    private static Optional<MethodModel> method(ClassModel owner, String name, String descriptor) {
        return owner.methods().stream()
                .filter(method -> method.methodName().equalsString(name)
                        && method.methodType().equalsString(descriptor))
                .findAny();
    }

    /** What is known of a variable once the permit has been taken. */
    private enum Known {
        NOTHING,
        /** It tells whether, or from where, the permit was taken. */
        SETTLED,
        TRUE,
        FALSE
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
            Map<Label, List<Set<String>>> byHandler = new HashMap<>();
            BitSet reached = reachedFrom(call);
            for (ExceptionCatch range : catches) {
                if (!reached.get(place(range.tryStart()), place(range.tryEnd())).isEmpty()) {
                    byHandler.merge(
                            range.handler(), releasesOf(range, call), (one, other) -> one.isEmpty() ? other : one);
                }
            }
            List<Set<String>> released = new ArrayList<>();
            boolean isContested = false;
            for (var handler : byHandler.entrySet()) {
                List<Set<String>> own = new ArrayList<>(handler.getValue());
                isContested |= !own.isEmpty() && yieldToLaterPermits(own, handler.getKey(), call);
                released.addAll(own);
            }
            return new ReleasingFinallys(callee == null ? receiverOf(call) : ANY, released, isContested);
        }

        /**
         * Takes out of a handler's releases those that are, or may be, for an acquisition after the call. Returns whether one only may be.
         * A release that names the call's semaphore is the call's once the {@code try} has begun, since an exception would lead to it.
         */
        private boolean yieldToLaterPermits(List<Set<String>> releases, Label handler, int call) {
            BitSet inTry = new BitSet();
            catches.stream()
                    .filter(range -> range.handler().equals(handler))
                    .forEach(range -> inTry.set(place(range.tryStart()), place(range.tryEnd())));
            boolean isOwn = isReleasedBy(handler, call);
            IntPredicate ends = at -> isOwn ? inTry.get(at) : at >= inTry.length();
            BitSet later = reachedFrom(afterSuccess(call), at -> ends.test(at) ? List.of() : next(at));
            boolean isContested = false;
            for (int at : later.stream().filter(ends.negate()).toArray()) {
                boolean isRivals = isReleasedBy(handler, at);
                for (String rival :
                        isRivals || !isOwn ? acquisitionsOf(at, isRivals, new HashSet<>()) : List.<String>of()) {
                    Optional<Set<String>> release = releases.stream()
                            .filter(names -> names.stream().anyMatch(name -> mayBeSame(name, rival)))
                            .filter(names -> !isOwn || names.stream().noneMatch(name -> name.endsWith(MANY)))
                            .findFirst();
                    release.ifPresent(releases::remove);
                    isContested |= release.isPresent() && !isRivals;
                }
            }
            return isContested;
        }

        /** A {@code tryAcquire} that has failed may be followed by another try. */
        private int afterSuccess(int call) {
            if (call + 1 < steps.size()
                    && isCall(call, "tryAcquire")
                    && steps.get(call + 1) instanceof BranchInstruction test) {
                return test.opcode() == Opcode.IFNE ? place(test.target()) : call + 2;
            }
            return call + 1;
        }

        /** Whether the handler closes what the call returns, or names the call's semaphore by the very same expression. */
        private boolean isReleasedBy(Label handler, int call) {
            String semaphore = isAcquisition(call) ? expressionFor(call) : "";
            return catches.stream()
                            .anyMatch(range -> range.handler().equals(handler)
                                    && range.catchType().isPresent()
                                    && place(range.tryStart()) == call + 2)
                    || (!semaphore.isEmpty()
                            && reachedFrom(place(handler)).stream()
                                    .anyMatch(at -> isCall(at, "release")
                                            && expressionFor(at).equals(semaphore)));
        }

        /** The variables and fields that lead to a call's receiver. Empty unless each argument is a constant or a variable. */
        private String expressionFor(int call) {
            int at = call - 1;
            for (int left = ((InvokeInstruction) steps.get(call)).typeSymbol().parameterCount(); left > 0; left--) {
                if (at < 0 || !pushesOnly(at--)) {
                    return "";
                }
            }
            StringBuilder path = new StringBuilder();
            for (; at >= 0 && steps.get(at) instanceof FieldInstruction field; at--) {
                path.append(field.name().stringValue()).append('.');
                if (field.opcode() != Opcode.GETFIELD) {
                    return path + field.owner().asInternalName();
                }
            }
            return at >= 0 && steps.get(at) instanceof LoadInstruction load ? path + "" + load.slot() : "";
        }

        private boolean isAcquisition(int at) {
            return at < steps.size()
                    && steps.get(at) instanceof InvokeInstruction call
                    && call.name().stringValue().matches(ACQUIRING)
                    && isSemaphore(call.owner().asInternalName());
        }

        /** The semaphores from which that instruction takes permits, itself or by helpers. One that has a {@code finally} of its own may be left out. */
        private List<String> acquisitionsOf(int at, boolean countsAll, Set<String> entered) {
            if (isAcquisition(at)) {
                return !countsAll && hasOwnRelease(at) ? List.of() : List.of(receiverOf(at));
            }
            if (!(steps.get(at) instanceof InvokeInstruction call)
                    || entered.size() >= MOST_METHODS
                    || !entered.add(call.owner().asInternalName() + '.' + call.name() + call.type())) {
                return List.of();
            }
            return body(call).stream()
                    .flatMap(helper -> IntStream.range(0, helper.steps.size())
                            .mapToObj(step -> helper.acquisitionsOf(step, countsAll, entered)))
                    .flatMap(List::stream)
                    .toList();
        }

        private boolean hasOwnRelease(int acquisition) {
            return catches.stream()
                    .anyMatch(range ->
                            place(range.tryStart()) > acquisition && isReleasedBy(range.handler(), acquisition));
        }

        /** Weaving keeps the lines, but not the offsets. A lambda's name is not that of the call which runs it. */
        private int find(int line, @Nullable String callee) {
            int last = steps.size();
            for (int i = 0; i < steps.size(); i++) {
                if (lines.get(i) == line && steps.get(i) instanceof InvokeInstruction call) {
                    String name = call.name().stringValue();
                    if (callee == null ? name.matches(ACQUIRING) : name.equals(callee)) {
                        return i;
                    }
                    last = i;
                }
            }
            return last;
        }

        /** With no exception on the way. */
        private BitSet reachedFrom(int start) {
            return reachedFrom(start, this::next);
        }

        private BitSet reachedFrom(int start, IntFunction<List<Integer>> next) {
            BitSet reached = new BitSet();
            Deque<Integer> due = new ArrayDeque<>(List.of(start));
            while (!due.isEmpty()) {
                int at = due.pop();
                if (at < steps.size() && !reached.get(at)) {
                    reached.set(at);
                    due.addAll(next.apply(at));
                }
            }
            return reached;
        }

        private List<Integer> next(int at) {
            Instruction step = steps.get(at);
            List<Integer> next = new ArrayList<>();
            Listing.targets(step).forEach(target -> next.add(place(target)));
            if (!(leaves(at)
                    || step.opcode() == Opcode.GOTO
                    || step.opcode() == Opcode.TABLESWITCH
                    || step.opcode() == Opcode.LOOKUPSWITCH)) {
                next.add(at + 1);
            }
            return next;
        }

        private boolean leaves(int at) {
            return steps.get(at) instanceof ReturnInstruction || steps.get(at) instanceof ThrowInstruction;
        }

        private List<Set<String>> releasesOf(ExceptionCatch range, int call) {
            int start = place(range.handler());
            boolean closesResource = IntStream.range(start, steps.size())
                    .takeWhile(at -> !(steps.get(at) instanceof ThrowInstruction))
                    .anyMatch(at -> isCall(at, "addSuppressed"));
            if (range.catchType().isPresent() && !closesResource) {
                return List.of();
            }
            // A resource that the call has returned stands for the permit, though its class may not be known.
            boolean isCallsResource = place(range.tryStart()) == call + 2;
            // The only condition in a resource's handler is whether there is a resource.
            IntFunction<Known> known =
                    at -> closesResource && isResource(at, range) ? Known.SETTLED : knownAfter(call, at);
            return sureReleases(start, known, at -> {
                if (isCallsResource && isCall(at, "close")) {
                    return List.of(Set.of(ANY));
                }
                if (isCall(at, "release") && (isForANamesake(at, call) || mayShrink(at, call))) {
                    return List.of();
                }
                return isCall(at, "uncancellable") ? lambdasReleases(at - 1, known) : releasesOf(at, known);
            });
        }

        /** Whether the two calls read the semaphore's field from different objects, as {@code from.slots} and {@code to.slots} do. */
        private boolean isForANamesake(int release, int call) {
            String taken = isAcquisition(call) ? expressionFor(call) : "";
            String given = expressionFor(release);
            return taken.contains(".")
                    && given.startsWith(taken.substring(0, taken.indexOf('.') + 1))
                    && !given.equals(taken);
        }

        /** Whether the release's count has a variable that is set after some later call, which may have handed a permit on. */
        private boolean mayShrink(int release, int call) {
            Set<Integer> counts = new HashSet<>();
            for (int at = release - 1; at >= 0 && Objects.equals(lines.get(at), lines.get(release)); at--) {
                if (steps.get(at) instanceof LoadInstruction load && load.typeKind() == TypeKind.INT) {
                    counts.add(load.slot());
                }
            }
            boolean followsACall = false;
            for (int at = call + 1; at < release; at++) {
                if (followsACall && counts.contains(slotSetAt(at))) {
                    return true;
                }
                followsACall = steps.get(at) instanceof InvokeInstruction ? !isAcquisition(at) : followsACall;
            }
            return false;
        }

        private int slotSetAt(int at) {
            return switch (steps.get(at)) {
                case StoreInstruction store -> store.slot();
                case IncrementInstruction step -> step.slot();
                default -> -1;
            };
        }

        private boolean isResource(int at, ExceptionCatch range) {
            return steps.get(at) instanceof LoadInstruction load
                    && steps.get(at + 1).opcode() == Opcode.IFNULL
                    && lastStore(load.slot(), at) == place(range.tryStart()) - 1;
        }

        /**
         * The releases that every path from there makes. A path on which an assertion fails does not count, nor one that a
         * settled condition leads away from the release.
         */
        private List<Set<String>> sureReleases(
                int start, IntFunction<Known> known, IntFunction<List<Set<String>>> releasesOf) {
            List<ReleaseSites> found = new ArrayList<>();
            reachedFrom(start).stream().forEach(at -> {
                for (Set<String> names : releasesOf.apply(at)) {
                    ReleaseSites site = new ReleaseSites(at, names, reachedFrom(at));
                    site.addTo(found, site::sharesANameWith);
                }
            });
            // What is left under different names may still be one release, if a settled condition chooses the
            // semaphore.
            List<ReleaseSites> sure = new ArrayList<>();
            for (ReleaseSites release : found) {
                release.dropNames(sites -> canMiss(start, sites, known));
                if (!release.names().isEmpty()) {
                    release.addTo(sure, _ -> true);
                }
            }
            return sure.stream().map(ReleaseSites::names).limit(MOST_RELEASES).toList();
        }

        private boolean canMiss(int start, BitSet releases, IntFunction<Known> known) {
            BitSet before = reachedFrom(start, at -> {
                if (releases.get(at) || failsAssertion(at)) {
                    return List.of();
                }
                List<Integer> next = next(at);
                Known subject = next.size() > 1 ? known.apply(subjectOf(at)) : Known.NOTHING;
                if (subject == Known.TRUE || subject == Known.FALSE) {
                    return switch (steps.get(at).opcode()) {
                        case IFNE, IFGT -> List.of(next.get(subject == Known.TRUE ? 0 : 1));
                        case IFEQ, IFLE -> List.of(next.get(subject == Known.TRUE ? 1 : 0));
                        default -> next;
                    };
                }
                if (subject == Known.SETTLED || (next.size() > 1 && readsFinalSemaphore(at - 1))) {
                    List<Integer> releasing = next.stream()
                            .filter(arm -> reachedFrom(arm).intersects(releases))
                            .toList();
                    return releasing.isEmpty() ? next : releasing;
                }
                return next;
            });
            return before.stream().anyMatch(at -> at < start || leaves(at));
        }

        private boolean failsAssertion(int at) {
            return steps.get(at) instanceof NewObjectInstruction made
                    && made.className().name().equalsString("java/lang/AssertionError");
        }

        /** The instruction that gives what the branch tests, also if that is compared with a constant or is the enum of a switch. */
        private int subjectOf(int branch) {
            int at = branch - 1;
            if (steps.get(branch).opcode().name().startsWith("IF_") && isConstant(at)) {
                return at - 1;
            }
            int ordinal = steps.get(at).opcode() == Opcode.IALOAD ? at - 1 : at;
            return isCall(ordinal, "ordinal") ? ordinal - 1 : at;
        }

        /** A static of its own class's type is taken for an enum's constant. */
        private boolean isConstant(int at) {
            return steps.get(at) instanceof ConstantInstruction
                    || (steps.get(at) instanceof FieldInstruction field
                            && field.opcode() == Opcode.GETSTATIC
                            && field.typeSymbol().equals(field.owner().asSymbol()));
        }

        /** Whether such a field is null was the same when the permit was taken. */
        private boolean readsFinalSemaphore(int at) {
            if (!(steps.get(at) instanceof FieldInstruction read
                    && read.typeSymbol().equals(ClassDesc.ofInternalName(SEMAPHORE)))) {
                return false;
            }
            return lineage(read.owner().asInternalName())
                    .flatMap(model -> model.fields().stream())
                    .filter(field -> field.fieldName().equalsString(read.name().stringValue()))
                    .limit(1)
                    .anyMatch(field -> field.flags().has(AccessFlag.FINAL));
        }

        /** For a lambda that is known to run at once. */
        private List<Set<String>> lambdasReleases(int at, IntFunction<Known> known) {
            if (!(steps.get(at) instanceof InvokeDynamicInstruction lambda
                    && lambda.bootstrapArgs().size() > 1
                    && lambda.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc target)) {
                return List.of();
            }
            Map<Integer, Known> settled = settledSlots(at, lambda.typeSymbol().parameterList(), 0, known);
            String owner = target.owner().descriptorString();
            return body(owner.substring(1, owner.length() - 1), target.methodName(), target.lookupDescriptor())
                    .map(body -> body.sureReleases(settled, new HashMap<>()))
                    .orElse(List.of());
        }

        /** For a whole method, whose parameters in those slots are settled. It follows helpers, but no further lambda or wrapper. */
        private List<Set<String>> sureReleases(Map<Integer, Known> settled, Map<String, List<Set<String>>> helpers) {
            IntFunction<Known> known =
                    at -> steps.get(at) instanceof LoadInstruction load && lastStore(load.slot(), at) < 0
                            ? settled.getOrDefault(load.slot(), Known.NOTHING)
                            : Known.NOTHING;
            return sureReleases(0, known, at -> helpedReleasesOf(at, known, helpers));
        }

        /** The callee's slots that get a settled argument. It reads back over constants, variables and fields, and no further. */
        private Map<Integer, Known> settledSlots(
                int call, List<ClassDesc> parameters, int firstSlot, IntFunction<Known> known) {
            Map<Integer, Known> settled = new TreeMap<>();
            int slot = firstSlot
                    + parameters.stream()
                            .mapToInt(type -> TypeKind.from(type).slotSize())
                            .sum();
            int at = call - 1;
            for (ClassDesc parameter : parameters.reversed()) {
                int last = at;
                while (at > 0 && steps.get(at).opcode() == Opcode.GETFIELD) {
                    at--;
                }
                if (at < 0 || !pushesOnly(at) || isJumpedInto(at + 1, call)) {
                    break;
                }
                slot -= TypeKind.from(parameter).slotSize();
                settled.put(slot, readsFinalSemaphore(last) ? Known.SETTLED : known.apply(last));
                at--;
            }
            return settled;
        }

        private boolean pushesOnly(int at) {
            Instruction step = steps.get(at);
            return step instanceof LoadInstruction
                    || step instanceof ConstantInstruction
                    || step.opcode() == Opcode.GETSTATIC;
        }

        private boolean isJumpedInto(int first, int last) {
            return steps.stream()
                    .flatMap(step -> Listing.targets(step).stream())
                    .anyMatch(target -> place(target) >= first && place(target) <= last);
        }

        private int lastStore(int slot, int before) {
            int at = before - 1;
            while (at >= 0 && !(steps.get(at) instanceof StoreInstruction store && store.slot() == slot)) {
                at--;
            }
            return at;
        }

        /** A wrapper has its own name for the semaphore, so its release also goes by the name of the one that it was made with. */
        private List<Set<String>> releasesOf(int at, IntFunction<Known> known) {
            List<Set<String>> released = helpedReleasesOf(at, known, new HashMap<>());
            if (released.isEmpty()
                    || !(steps.get(at) instanceof InvokeInstruction call)
                    || body(call).isEmpty()) {
                return released;
            }
            return wrappedBy(at - 1)
                    .filter(name -> released.stream().noneMatch(names -> names.contains(name)))
                    .map(name ->
                            released.stream().map(names -> with(names, name)).toList())
                    .orElse(released);
        }

        private static Set<String> with(Set<String> names, String name) {
            Set<String> all = new HashSet<>(names);
            all.add(name);
            return all;
        }

        /** The one semaphore that was given to the constructor or factory of the value which that instruction leaves. */
        private Optional<String> wrappedBy(int at) {
            if (at < 0) {
                return Optional.empty();
            }
            if (steps.get(at) instanceof LoadInstruction load) {
                return wrappedBy(lastStore(load.slot(), at) - 1);
            }
            if (!(steps.get(at) instanceof InvokeInstruction maker)) {
                return Optional.empty();
            }
            return givenTo(at).or(() -> body(maker).flatMap(Code::givenToItsResult));
        }

        private Optional<String> givenToItsResult() {
            int last = steps.size() - 1;
            return last > 0 && steps.get(last).opcode() == Opcode.ARETURN ? givenTo(last - 1) : Optional.empty();
        }

        private Optional<String> givenTo(int at) {
            ClassDesc semaphore = ClassDesc.ofInternalName(SEMAPHORE);
            return steps.get(at) instanceof InvokeInstruction call
                            && Collections.frequency(call.typeSymbol().parameterList(), semaphore) == 1
                    ? Optional.of(fieldBefore(at, semaphore))
                    : Optional.empty();
        }

        private Optional<Code> body(InvokeInstruction call) {
            return body(
                    call.owner().asInternalName(),
                    call.name().stringValue(),
                    call.type().stringValue());
        }

        private Optional<Code> body(String owner, String name, String descriptor) {
            return lineage(owner)
                    .flatMap(model -> method(model, name, descriptor).flatMap(MethodModel::code).stream())
                    .findFirst()
                    .map(code -> new Code(code, loader));
        }

        /** That class and its superclasses, as far as they are not the JDK's. */
        private Stream<ClassModel> lineage(String owner) {
            ClassModel model = owner.startsWith("java/") ? null : ClassFiles.maybeOf(owner, loader);
            return model == null ? Stream.empty() : Stream.concat(Stream.of(model), lineage(superclassOf(model)));
        }

        private static String superclassOf(ClassModel model) {
            return model.superclass().orElseThrow().asInternalName();
        }

        /**
         * For a variable that a handler reads. One that is set right after the call has that value. A helper's result tells of the
         * permit only if the helper makes no call once it has that, since such a call could hand it on. One that was read before the call may have led to it.
         */
        private Known knownAfter(int call, int condition) {
            if (!(steps.get(condition) instanceof LoadInstruction load)) {
                return Known.NOTHING;
            }
            int stored = lastStore(load.slot(), condition);
            if (stored <= call) {
                return IntStream.range(stored + 1, call)
                                .anyMatch(at ->
                                        steps.get(at) instanceof LoadInstruction read && read.slot() == load.slot())
                        ? Known.SETTLED
                        : Known.NOTHING;
            }
            if (IntStream.range(call + 1, stored).anyMatch(at -> steps.get(at) instanceof InvokeInstruction)) {
                return Known.NOTHING;
            }
            Opcode source = steps.get(stored - 1).opcode();
            if ((source == Opcode.ICONST_0 || source == Opcode.ICONST_1) && !isJumpedInto(stored, stored)) {
                return source == Opcode.ICONST_1 ? Known.TRUE : Known.FALSE;
            }
            return onlyTakes(call, 0) ? Known.SETTLED : Known.NOTHING;
        }

        /** Whether the call is an acquisition, or a helper that makes none but constructors' calls after one. */
        private boolean onlyTakes(int call, int depth) {
            if (isAcquisition(call)) {
                return true;
            }
            Code helper = depth < MOST_DEPTH && steps.get(call) instanceof InvokeInstruction invoked
                    ? body(invoked).orElse(null)
                    : null;
            return helper != null
                    && IntStream.range(0, helper.steps.size())
                            .filter(at -> !helper.acquisitionsOf(at, true, new HashSet<>())
                                    .isEmpty())
                            .allMatch(at -> helper.onlyTakes(at, depth + 1)
                                    && helper.reachedFrom(helper.afterSuccess(at)).stream()
                                            .noneMatch(next -> helper.steps.get(next) instanceof InvokeInstruction
                                                    && !helper.isCall(next, "<init>")));
        }

        /**
         * What that instruction is sure to release, itself or by the application's methods.
         *
         * @param helpers what is known of the methods met so far. One that is still being read has nothing, so a recursion ends
         */
        private List<Set<String>> helpedReleasesOf(
                int at, IntFunction<Known> known, Map<String, List<Set<String>>> helpers) {
            if (!(steps.get(at) instanceof InvokeInstruction call)) {
                return List.of();
            }
            Optional<Code> body = body(call);
            if (body.isEmpty()) {
                if (!isCall(at, "release") || !isSemaphore(call.owner().asInternalName())) {
                    return List.of();
                }
                String name = receiverOf(at);
                return List.of(call.typeSymbol().parameterCount() == 0 ? Set.of(name) : Set.of(name, name + MANY));
            }
            int firstSlot = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
            Map<Integer, Known> settled = settledSlots(at, call.typeSymbol().parameterList(), firstSlot, known);
            String key = call.owner().asInternalName() + '.' + call.name() + call.type() + settled;
            if (helpers.size() < MOST_METHODS && helpers.putIfAbsent(key, List.of()) == null) {
                helpers.put(key, body.get().sureReleases(settled, helpers));
            }
            return helpers.getOrDefault(key, List.of());
        }

        private boolean isSemaphore(String owner) {
            return owner.equals(SEMAPHORE)
                    || lineage(owner).map(Code::superclassOf).anyMatch(SEMAPHORE::equals);
        }

        private boolean isCall(int at, String name) {
            return steps.get(at) instanceof InvokeInstruction call
                    && call.name().equalsString(name);
        }

        private String receiverOf(int call) {
            return call < steps.size() && steps.get(call) instanceof InvokeInstruction invoked
                    ? fieldBefore(call, invoked.owner().asSymbol())
                    : ANY;
        }

        /** The field of that type that the call's own line reads last. */
        private String fieldBefore(int call, ClassDesc type) {
            for (int at = call - 1; at >= 0 && Objects.equals(lines.get(at), lines.get(call)); at--) {
                if (steps.get(at) instanceof FieldInstruction field
                        && field.typeSymbol().equals(type)) {
                    return field.name().stringValue();
                }
            }
            return ANY;
        }
    }
}
