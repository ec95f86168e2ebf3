package dev.weft.weave.analysis;

import dev.weft.objects.shared.Use;
import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.code.Names;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.HashSet;
import java.util.Set;

/** Follows a value through one method, to tell whether a copy of it would do. Whatever is not understood is ANY. */
public final class Uses {
    /** JDK methods that only read their arguments, and may keep what those contain. */
    private static final Set<String> ARGUMENT_READERS = Names.words("""
            copyOf copyOfRange addAll putAll containsAll removeAll retainAll equals deepEquals hashCode deepHashCode
            toString deepToString stream binarySearch valueOf join print println append max min isNull nonNull""");

    private final Listing listing;
    private final Operands operands;

    public Uses(Listing listing, Operands operands) {
        this.listing = listing;
        this.operands = operands;
    }

    /** What becomes of the value that this instruction makes. */
    public Use of(int producer) {
        return of(producer, new HashSet<>());
    }

    /** Whether the value goes straight to a method of the JDK's that a copy from a shared object's field would refuse. */
    public boolean isChangedAtOnce(int producer) {
        Operands.Value value = operands.output(producer);
        return value != null
                && value.consumers.stream()
                        .anyMatch(consumer -> listing.at(consumer) instanceof InvokeInstruction call
                                && call.opcode() != Opcode.INVOKESTATIC
                                && call.owner().asInternalName().startsWith("java/")
                                && operands.input(consumer, 0) == value
                                && !Use.onlyReads(call.name().stringValue())
                                && !Use.givesView(call.name().stringValue()));
    }

    private Use of(int producer, Set<Integer> following) {
        Operands.Value value = operands.output(producer);
        if (value == null || (value.type != null && value.type.isPrimitive()) || !following.add(producer)) {
            return Use.PEEK;
        }
        Use use = value.isLost() ? Use.ANY : Use.PEEK;
        for (int consumer : value.consumers) {
            use = use.or(by(consumer, value, following));
        }
        following.remove(producer);
        return use;
    }

    private Use by(int consumer, Operands.Value value, Set<Integer> following) {
        Instruction instruction = (Instruction) listing.elements.get(consumer);
        return switch (instruction) {
            case StoreInstruction store -> ofLocal(store.slot(), consumer, following);
            case InvokeInstruction call -> byCall(consumer, call, value, following);
            case InvokeDynamicInstruction call when call.name().equalsString("makeConcatWithConstants") -> Use.PEEK;
            case ArrayLoadInstruction load ->
                load.typeKind() == TypeKind.REFERENCE ? part(consumer, following) : Use.PEEK;
            default ->
                switch (instruction.opcode()) {
                    case ARRAYLENGTH, IFNULL, IFNONNULL, INSTANCEOF -> Use.PEEK;
                    case GETFIELD -> part(consumer, following);
                    case CHECKCAST -> of(consumer, following);
                    default -> Use.ANY;
                };
        };
    }

    private Use ofLocal(int slot, int store, Set<Integer> following) {
        Use use = Use.PEEK;
        for (int load : listing.loadsAfter(store, slot)) {
            use = use.or(of(load, following));
        }
        return use;
    }

    private Use byCall(int consumer, InvokeInstruction call, Operands.Value value, Set<Integer> following) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        if (!owner.startsWith("java/") && !owner.startsWith("[")) {
            return Use.ANY;
        }
        boolean first = operands.input(consumer, 0) == value;
        if (first && call.opcode() != Opcode.INVOKESTATIC) {
            if (Use.givesView(name)) {
                return of(consumer, following);
            }
            if (!Use.onlyReads(name)) {
                return Use.ANY;
            }
            return name.equals("stream") || handsOutElements(call) ? Use.READ : part(consumer, following);
        }
        boolean reads = (readsArguments(owner, name) && !(first && name.equals("addAll")))
                || (name.equals("arraycopy") && operands.input(consumer, 2) != value);
        return reads ? Use.READ : Use.ANY;
    }

    private static boolean handsOutElements(InvokeInstruction call) {
        return call.typeSymbol().parameterList().stream()
                .anyMatch(type -> type.isArray() || type.descriptorString().startsWith("Ljava/util/function/"));
    }

    /** For a method of the JDK. */
    static boolean readsArguments(String owner, String name) {
        return ARGUMENT_READERS.contains(name)
                || (name.equals(Names.CONSTRUCTOR) && owner.matches("java/util/\\w+(List|Set|Map|Deque|Queue)"));
    }

    /** The consumer takes a part out of the value. */
    private Use part(int consumer, Set<Integer> following) {
        return of(consumer, following) == Use.PEEK ? Use.PEEK : Use.READ;
    }
}
