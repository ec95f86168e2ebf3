package dev.weft.weave.rewrite;

import dev.weft.values.bytecode.Operands;
import dev.weft.weave.analysis.Uses;
import dev.weft.weave.code.Names;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Proves that a method only looks at what it reads from a field, so that its release need not encode the object to find
 * that out. Unlike {@link Uses}, which goes by methods' names, it must be right whatever the classes turn out to be:
 * a wrong yes would lose a write. So no code may run on a mutable part, and no such part may leave the method.
 */
final class ReadOnlyAccess {
    /** What reading a field may do to its value. */
    enum Verdict {
        /** Only elements and fields are read. */
        HARMLESS,
        /** The value is also searched, which is harmless if it is one of the JDK's plain collections. */
        LOOKUP,
        MAY_CHANGE
    }

    private static final Set<String> LOOKUPS =
            Names.words("size isEmpty get getOrDefault getFirst getLast peek contains containsKey");

    /** In the JDK's collections, these and the look-ups give out no iterator, view or entry. */
    private static final Set<String> UPDATES = Names.words("""
            add addFirst addLast addAll offer offerFirst offerLast push put putIfAbsent putAll set replace clear
            remove removeFirst removeLast poll pollFirst pollLast pop take peekFirst peekLast element first last""");

    private final WovenMethod site;
    private final Set<List<Object>> followed = new HashSet<>();
    private boolean searched;

    private ReadOnlyAccess(WovenMethod site) {
        this.site = site;
    }

    static Verdict of(WovenMethod site, int read) {
        ReadOnlyAccess analysis = new ReadOnlyAccess(site);
        return !analysis.isHarmless(read, true)
                ? Verdict.MAY_CHANGE
                : analysis.searched ? Verdict.LOOKUP : Verdict.HARMLESS;
    }

    /** Whether the field's value is only the receiver of calls that leave the caller with no place in a collection. */
    static boolean usesOnlyElements(WovenMethod site, int read) {
        return new ReadOnlyAccess(site).usesOnlyElements(read);
    }

    private boolean usesOnlyElements(int producer) {
        Operands.Value value = site.operands.output(producer);
        return value != null
                && (!followed.add(List.of(producer))
                        || (!value.isLost()
                                && value.consumers.stream().allMatch(consumer -> usesOnlyElements(consumer, value))));
    }

    private boolean usesOnlyElements(int consumer, Operands.Value value) {
        return switch (site.listing.at(consumer)) {
            case StoreInstruction store ->
                site.listing.loadsAfter(consumer, store.slot()).stream().allMatch(this::usesOnlyElements);
            case InvokeInstruction call ->
                call.opcode() != Opcode.INVOKESTATIC
                        && site.operands.inputs(consumer).lastIndexOf(value) == 0
                        && (LOOKUPS.contains(call.name().stringValue())
                                || UPDATES.contains(call.name().stringValue()));
            case null, default -> false;
        };
    }

    /** {@code whole} says that the instruction gives the field's own value, the only one whose class is checked. */
    private boolean isHarmless(int producer, boolean whole) {
        Operands.Value value = site.operands.output(producer);
        if (value == null || isImmutable(value) || !followed.add(List.of(producer, whole))) {
            return true;
        }
        return !value.isLost() && value.consumers.stream().allMatch(consumer -> isHarmless(consumer, value, whole));
    }

    private boolean isHarmless(int consumer, Operands.Value value, boolean whole) {
        Instruction instruction = (Instruction) site.listing.elements.get(consumer);
        return switch (instruction) {
            case StoreInstruction store ->
                site.listing.loadsAfter(consumer, store.slot()).stream().allMatch(load -> isHarmless(load, whole));
            case ArrayLoadInstruction load -> load.typeKind() != TypeKind.REFERENCE || isHarmless(consumer, false);
            case InvokeInstruction call -> isHarmlessCall(consumer, call, value, whole);
            default ->
                switch (instruction.opcode()) {
                    case ARRAYLENGTH, IFNULL, IFNONNULL, INSTANCEOF -> true;
                    case GETFIELD -> isHarmless(consumer, false);
                    case CHECKCAST -> isHarmless(consumer, whole);
                    default -> false;
                };
        };
    }

    private boolean isHarmlessCall(int consumer, InvokeInstruction call, Operands.Value value, boolean whole) {
        if (call.owner().name().equalsString("java/util/Objects") && call.name().equalsString("requireNonNull")) {
            return call.typeSymbol().parameterCount() == 1 && isHarmless(consumer, whole);
        }
        if (!whole
                || call.opcode() == Opcode.INVOKESTATIC
                || site.operands.input(consumer, 0) != value
                || !LOOKUPS.contains(call.name().stringValue())) {
            return false;
        }
        // A search runs the key's own equals, hashCode or compareTo.
        int slot = 1;
        for (ClassDesc parameter : call.typeSymbol().parameterList()) {
            if (!parameter.isPrimitive() && !isImmutable(site.operands.input(consumer, slot))) {
                return false;
            }
            slot += TypeKind.from(parameter).slotSize();
        }
        searched = true;
        return isHarmless(consumer, false);
    }

    private boolean isImmutable(Operands.Value value) {
        return value.type != null && site.owner.hierarchy.isImmutable(value.type);
    }
}
