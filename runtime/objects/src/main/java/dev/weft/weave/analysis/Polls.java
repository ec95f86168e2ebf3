package dev.weft.weave.analysis;

import dev.weft.values.bytecode.Listing;
import dev.weft.weave.code.Names;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where a method must poll, so that it can neither starve other threads nor outlive its thread's death. */
public final class Polls {
    private static final Set<String> CATCHING_DEATH =
            Set.of("java/lang/Throwable", "java/lang/Error", "dev/weft/ThreadFailedError");
    private static final Set<String> CATCHING_INTERRUPTS =
            Set.of("java/lang/InterruptedException", "java/lang/Exception");
    private static final Set<String> UNLOCKING =
            Names.words("unlock unlockRead unlockWrite tryUnlockRead tryUnlockWrite");
    private static final Set<Opcode> BOUNDS = Set.of(
            Opcode.IF_ICMPLT,
            Opcode.IF_ICMPLE,
            Opcode.IF_ICMPGT,
            Opcode.IF_ICMPGE,
            Opcode.IFLT,
            Opcode.IFLE,
            Opcode.IFGT,
            Opcode.IFGE);

    private Polls() {}

    /** For each counted innermost loop that is entered only from just above: its first element, and its last. */
    public static Map<Integer, Integer> tightLoops(Listing listing) {
        Map<Integer, Integer> loops = new HashMap<>();
        for (int i = 0; i < listing.size(); i++) {
            if (listing.at(i) instanceof BranchInstruction jump) {
                int head = listing.position(jump.target());
                if (head < i && isCountedLeaf(listing, head, i) && !isJumpedInto(listing, head, i)) {
                    loops.put(head, i);
                }
            }
        }
        return loops;
    }

    private static boolean isJumpedInto(Listing listing, int head, int end) {
        Stream<Label> outside = IntStream.range(0, listing.size())
                .filter(i -> i < head || i > end)
                .mapToObj(listing::at)
                .flatMap(element -> Listing.targets(element).stream());
        return Stream.concat(outside, listing.catches.stream().map(ExceptionCatch::handler))
                .map(listing::position)
                .anyMatch(target -> head <= target && target <= end);
    }

    /** The jumps back, and the handlers of interrupts, because that is how a sleeping thread is told of its death. */
    public static BitSet ordinary(Listing listing) {
        BitSet polls = new BitSet();
        for (int i = 0; i < listing.size(); i++) {
            for (Label target : Listing.targets(listing.at(i))) {
                int head = listing.position(target);
                if (head < i && !isCountedLeaf(listing, head, i)) {
                    polls.set(i);
                }
            }
        }
        for (ExceptionCatch range : listing.catches) {
            if (range.catchType().isPresent()
                    && CATCHING_INTERRUPTS.contains(range.catchType().get().asInternalName())) {
                polls.set(listing.next(listing.position(range.handler())));
            }
        }
        return polls;
    }

    /** The first instructions of the handlers that a death passes through, once they have given back their locks. */
    public static BitSet inHandlers(Listing listing) {
        BitSet polls = new BitSet();
        for (ExceptionCatch range : listing.catches) {
            int start = listing.next(listing.position(range.handler()));
            boolean catchesDeath = range.catchType()
                    .map(type -> CATCHING_DEATH.contains(type.asInternalName()))
                    .orElse(true);
            // A compiler's handler may cover its own first instruction, the store of the exception.
            if (catchesDeath && listing.at(start) instanceof StoreInstruction) {
                int unlock = lastLeadingUnlock(listing, start);
                if (unlock < 0) {
                    polls.set(listing.next(start));
                } else if (range.catchType().isEmpty() && listing.at(unlock) instanceof InvokeInstruction) {
                    polls.set(listing.next(unlock));
                }
            }
        }
        for (ExceptionCatch range : listing.catches) {
            int handler = listing.position(range.handler());
            if (listing.covers(range, handler)) {
                polls.clear(handler, listing.position(range.tryEnd()));
            }
        }
        return polls;
    }

    /** Where the handler last gives back a lock before it calls anything else, or -1. */
    private static int lastLeadingUnlock(Listing listing, int handler) {
        int last = -1;
        for (int i = handler; i < listing.size() && !(listing.at(i) instanceof ThrowInstruction); i++) {
            if (listing.at(i) instanceof MonitorInstruction monitor) {
                return monitor.opcode() == Opcode.MONITOREXIT ? i : last;
            }
            if (listing.at(i) instanceof InvokeInstruction call) {
                String name = call.name().stringValue();
                if (UNLOCKING.contains(name)) {
                    last = i;
                } else if (!name.endsWith("Lock")
                        && !call.owner().name().equalsString("java/util/concurrent/locks/StampedLock")) {
                    break;
                }
            }
        }
        return last;
    }

    /** A {@code for} over an int with no loop or real call inside. It ends soon, and a poll would stop vectorisation. */
    static boolean isCountedLeaf(Listing listing, int head, int end) {
        if (!(listing.at(listing.previous(end)) instanceof IncrementInstruction step)
                || !(listing.at(listing.next(head)) instanceof LoadInstruction counter)
                || counter.slot() != step.slot()) {
            return false;
        }
        boolean bounded = false;
        for (int i = listing.next(head); i < listing.previous(end); i = listing.next(i)) {
            CodeElement element = listing.at(i);
            if (!bounded && element instanceof BranchInstruction test) {
                if (!BOUNDS.contains(test.opcode()) || listing.position(test.target()) < end) {
                    return false;
                }
                bounded = true;
            }
            for (Label target : Listing.targets(element)) {
                if (listing.position(target) < i) {
                    return false;
                }
            }
            if ((element instanceof StoreInstruction store && store.slot() == step.slot())
                    || (element instanceof IncrementInstruction other && other.slot() == step.slot())
                    || (element instanceof InvokeInstruction call
                            && !Names.matches(
                                    call.owner().asInternalName(), "java/lang/(Math|Integer|Long|Float|Double)"))) {
                return false;
            }
        }
        return bounded;
    }

    /** The methods, as name and descriptor, that may call themselves by way of this class's methods. */
    public static Set<String> recursive(Map<MethodModel, Listing> methods) {
        Map<String, Set<String>> calls = new HashMap<>();
        methods.forEach((method, listing) -> {
            Set<String> callees = new HashSet<>();
            for (CodeElement element : listing.elements) {
                if (element instanceof InvokeInstruction call
                        && !call.name().equalsString(Names.CONSTRUCTOR)
                        && !call.owner().asInternalName().startsWith("java/")) {
                    callees.add(call.name().stringValue() + call.type().stringValue());
                }
            }
            calls.put(signature(method), callees);
        });
        Set<String> recursive = new HashSet<>();
        calls.forEach((method, callees) -> {
            Set<String> reached = new HashSet<>();
            Deque<String> next = new ArrayDeque<>(callees);
            while (!next.isEmpty()) {
                String callee = next.pop();
                if (reached.add(callee)) {
                    next.addAll(calls.getOrDefault(callee, Set.of()));
                }
            }
            if (reached.contains(method)) {
                recursive.add(method);
            }
        });
        return recursive;
    }

    /** Whether one run may call woven code twice with no loop. A recursion that never does so soon ends, or overflows its stack. */
    public static boolean mayFork(Listing listing) {
        int calls = 0;
        for (CodeElement element : listing.elements) {
            if (element instanceof InvokeInstruction call) {
                String owner = call.owner().asInternalName();
                calls += !owner.startsWith("java/") || owner.startsWith("java/util/function/") ? 1 : 0;
            } else if (element instanceof InvokeDynamicInstruction site
                    && site.bootstrapMethod().owner().displayName().equals("LambdaMetafactory")) {
                return true; // The JDK may call the lambda in a loop.
            }
        }
        return calls > 1;
    }

    public static String signature(MethodModel method) {
        return method.methodName().stringValue() + method.methodType().stringValue();
    }
}
