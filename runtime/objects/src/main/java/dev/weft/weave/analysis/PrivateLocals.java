package dev.weft.weave.analysis;

import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.code.Names;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.DiscontinuedInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the arrays, collections and string buffers that a method has made and that only one local variable leads to. They can be no part of
 * any state, so changing them needs no hook.
 *
 * <p>Such an object is private over a stretch of code that begins with the variable's assignment. Nothing in the stretch
 * passes the object on or assigns the variable, and no jump or exception leads into it from outside.
 */
public final class PrivateLocals {
    /** They take no lock, and give nobody a reference to themselves, except in a view that they return. */
    private static final Pattern PLAIN_COLLECTION = Pattern.compile(
            "java/util/(ArrayList|LinkedList|ArrayDeque|PriorityQueue|(Linked)?Hash(Map|Set)|Tree(Map|Set)|BitSet)");

    private static final Set<String> KEEP_NO_ARRAY =
            Names.words("fill sort setAll copyOf copyOfRange binarySearch arraycopy");

    private static final ClassDesc BUFFER = ClassDesc.of("java.lang.StringBuffer");

    private record Edge(int from, int to) {}

    private final Listing listing;
    private final Operands operands;

    /** For each value that is loaded from such a variable, the end of its stretch. */
    private final IdentityHashMap<Operands.Value, Integer> privateUntil = new IdentityHashMap<>();

    public PrivateLocals(Listing listing, Operands operands) {
        this.listing = listing;
        this.operands = operands;
        List<Edge> edges = null;
        for (int i = 0; i < listing.size(); i++) {
            if (listing.at(i) instanceof StoreInstruction store && isFresh(i, store)) {
                edges = edges == null ? edges() : edges;
                follow(i, store.slot(), edges);
            } else if (listing.at(i) instanceof NewObjectInstruction made
                    && made.className().asSymbol().equals(BUFFER)
                    && staysPrivate(operands.output(i))) {
                markPrivate(operands.output(i), listing.size()); // it is in no variable at all
            }
        }
    }

    public static boolean isPlainCollection(String type) {
        return PLAIN_COLLECTION.matcher(type).matches();
    }

    /** Whether the instruction's operand in that slot is a private object. */
    public boolean isPrivate(int instruction, int slot) {
        return instruction < privateUntil.getOrDefault(operands.input(instruction, slot), 0);
    }

    private boolean isFresh(int index, StoreInstruction store) {
        Operands.Value value = operands.input(index, 0);
        return store.typeKind() == TypeKind.REFERENCE
                && !value.isLost()
                && value.consumers.stream().allMatch(consumer -> consumer == index || keepsPrivate(consumer, value))
                && switch (listing.at(operands.producer(index, 0))) {
                    case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _, NewMultiArrayInstruction _ ->
                        true;
                    case NewObjectInstruction made ->
                        isPlainCollection(made.className().asInternalName())
                                || made.className().asSymbol().equals(BUFFER)
                                || Names.matches(made.className().asInternalName(), "java/util/\\w*Random");
                    case null, default -> false;
                };
    }

    private List<Edge> edges() {
        List<Edge> edges = new ArrayList<>();
        for (int i = 0; i < listing.size(); i++) {
            for (Label target : Listing.targets(listing.at(i))) {
                edges.add(new Edge(i, listing.position(target)));
            }
            if (listing.at(i) instanceof DiscontinuedInstruction) {
                edges.add(new Edge(-1, i)); // an old compiler's finally, whose way back is not known
            }
        }
        for (ExceptionCatch range : listing.catches) {
            edges.add(new Edge(listing.position(range.tryStart()), listing.position(range.handler())));
            edges.add(new Edge(listing.position(range.tryEnd()), listing.position(range.handler())));
        }
        return edges;
    }

    private void follow(int start, int slot, List<Edge> edges) {
        List<Operands.Value> loads = new ArrayList<>();
        int end = start + 1;
        for (;
                end < listing.size() && !(listing.at(end) instanceof StoreInstruction store && store.slot() == slot);
                end++) {
            if (listing.at(end) instanceof LoadInstruction load && load.slot() == slot) {
                Operands.Value value = operands.output(end);
                if (value == null || !staysPrivate(value)) {
                    break;
                }
                loads.add(value);
            }
        }
        for (int before = -1; before != end; ) {
            before = end;
            for (Edge edge : edges) {
                if (start < edge.to && edge.to < end && (edge.from <= start || edge.from >= end)) {
                    end = edge.to;
                }
            }
        }
        for (Operands.Value value : loads) {
            markPrivate(value, end);
        }
    }

    private void markPrivate(Operands.@Nullable Value value, int end) {
        if (value == null) {
            return;
        }
        privateUntil.put(value, end);
        for (int consumer : value.consumers) {
            if (listing.at(consumer) instanceof InvokeInstruction call && returnsItsBuffer(call)) {
                markPrivate(operands.output(consumer), end);
            }
        }
    }

    private static boolean returnsItsBuffer(InvokeInstruction call) {
        return call.owner().asSymbol().equals(BUFFER)
                && call.typeSymbol().returnType().equals(BUFFER);
    }

    private boolean staysPrivate(Operands.@Nullable Value value) {
        return value != null
                && !value.isLost()
                && value.consumers.stream().allMatch(consumer -> keepsPrivate(consumer, value));
    }

    private boolean keepsPrivate(int consumer, Operands.Value value) {
        return switch (listing.at(consumer)) {
            case ArrayLoadInstruction _ -> true;
            case ArrayStoreInstruction _ -> operands.input(consumer, 2) != value;
            case OperatorInstruction operator -> operator.opcode() == Opcode.ARRAYLENGTH;
            case InvokeInstruction call
            when call.opcode() == Opcode.INVOKESTATIC ->
                Names.matches(call.owner().asInternalName(), "java/(util/Arrays|lang/System)")
                        && KEEP_NO_ARRAY.contains(call.name().stringValue())
                        && (isOnlyFirst(consumer, value) || call.name().equalsString("arraycopy"));
            case InvokeInstruction call
            when returnsItsBuffer(call) -> isOnlyFirst(consumer, value) && staysPrivate(operands.output(consumer));
            case InvokeInstruction call
            when call.owner().asSymbol().equals(BUFFER)
                    && call.typeSymbol().returnType().equals(ConstantDescs.CD_String) -> isOnlyFirst(consumer, value);
            case InvokeInstruction call -> {
                ClassDesc result = call.typeSymbol().returnType();
                yield isOnlyFirst(consumer, value)
                        && (result.isPrimitive() || result.isArray() || result.equals(ConstantDescs.CD_Object));
            }
            case null, default -> false;
        };
    }

    private boolean isOnlyFirst(int consumer, Operands.Value value) {
        return operands.inputs(consumer).lastIndexOf(value) == 0;
    }
}
