package dev.weft.weave.analysis;

import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Decides where each default in Kotlin's stub is worked out. A part of the object is no copy only in that object, and the caller's
 * statics and thread-locals are only in the caller.
 */
public final class KotlinDefaults {
    /** Code whose result depends only on what it is given. */
    private static final Pattern PURE = Pattern.compile("kotlin/(collections|ranges|sequences|text|jvm/internal)/.*"
            + "|kotlin/(TuplesKt|Pair)|java/util/\\w*(List|Map|Set|Deque|Exception)"
            + "|java/lang/(String|StringBuilder|Boolean|Byte|Character|Short|Integer|Long|Float|Double|\\w*Exception)");

    public enum Kind {
        /** It needs no shared object, so it is worked out in the caller. */
        FREE,
        /** It needs a shared object and nothing of the caller's, so it can be left to the object. */
        MOVABLE,
        /** It needs a shared object, but it or a later such default may need the caller. */
        PINNED
    }

    /**
     * {@code if ((mask & bit) != 0) parameter = ...}, with the slot of the mask. The default's code lies between the two indexes. It
     * need not end in a store, since it may throw.
     */
    public record Default(int mask, int bit, int from, int to, Kind kind, boolean mayGetAPart) {
        Default as(Kind other) {
            return new Default(mask, bit, from, to, other, mayGetAPart);
        }
    }

    private KotlinDefaults() {}

    /** The defaults of a stub that has its object in its first slot, in their order. */
    public static List<Default> of(Hierarchy hierarchy, Listing listing, Operands operands) {
        List<Default> defaults = new ArrayList<>();
        BitSet fromObject = new BitSet();
        fromObject.set(0);
        for (int i = listing.next(-1); i < listing.size(); i = listing.next(i)) {
            int bitAt = listing.next(i);
            int from = listing.next(listing.next(bitAt));
            if (!(listing.at(i) instanceof LoadInstruction mask
                    && mask.typeKind() == TypeKind.INT
                    && listing.at(bitAt) instanceof ConstantInstruction constant
                    && constant.constantValue() instanceof Integer bit
                    && listing.is(listing.next(bitAt), Opcode.IAND)
                    && listing.at(from) instanceof BranchInstruction skip
                    && skip.opcode() == Opcode.IFEQ)) {
                continue;
            }
            int to = listing.position(skip.target());
            if (to <= from) {
                continue;
            }
            List<CodeElement> code = listing.elements.subList(from, to);
            Kind kind = Kind.FREE;
            if (code.stream().anyMatch(element -> needsAnObject(hierarchy, element, fromObject))) {
                for (CodeElement element : code) {
                    if (element instanceof StoreInstruction store && store.slot() < mask.slot()) {
                        fromObject.set(store.slot());
                    }
                }
                kind = code.stream().anyMatch(element -> mayNeedTheCaller(hierarchy, element))
                        ? Kind.PINNED
                        : Kind.MOVABLE;
            }
            if (kind == Kind.PINNED) {
                defaults.replaceAll(earlier -> earlier.kind == Kind.MOVABLE ? earlier.as(Kind.PINNED) : earlier);
            }
            boolean mayGetAPart = PartsOfSelf.mayGetOneBetween(hierarchy, listing, operands, from, to);
            defaults.add(new Default(mask.slot(), bit, from, to, kind, mayGetAPart));
            i = to;
        }
        return defaults;
    }

    private static boolean needsAnObject(Hierarchy hierarchy, CodeElement element, BitSet fromObject) {
        return (element instanceof LoadInstruction load && fromObject.get(load.slot()))
                || (element instanceof InvokeInstruction call
                        && call.opcode() != Opcode.INVOKESTATIC
                        && hierarchy.isShareable(call.owner().asInternalName()));
    }

    /** A method of an object counts only by where that object has come from. */
    private static boolean mayNeedTheCaller(Hierarchy hierarchy, CodeElement element) {
        return switch (element) {
            case FieldInstruction access
            when access.opcode() == Opcode.GETSTATIC || access.opcode() == Opcode.PUTSTATIC ->
                !(access.typeSymbol().equals(access.owner().asSymbol())
                        && hierarchy.isSubtype(access.owner().asInternalName(), "java/lang/Enum"));
            case InvokeInstruction call
            when call.opcode() == Opcode.INVOKESTATIC || call.name().equalsString(Names.CONSTRUCTOR) ->
                !PURE.matcher(call.owner().asInternalName()).matches() && !isCompilers(hierarchy, call);
            default -> false;
        };
    }

    /** An accessor of a private member, or the making of a lambda or an anonymous object. */
    private static boolean isCompilers(Hierarchy hierarchy, InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        return name.equals(Names.CONSTRUCTOR)
                ? owner.matches(".*\\$\\d+")
                : name.startsWith("access$") && !name.endsWith("$cp") && hierarchy.isShareable(owner);
    }
}
