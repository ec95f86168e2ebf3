package dev.weft.weave.analysis;

import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.util.regex.Pattern;

/**
 * Finds the plain calls that a lambda or an inner object makes on the object in whose class it was written. {@code OwnCall} tells
 * all others at run time, which costs each a walk of the stack.
 */
public final class CallsToSelf {
    /** What the compilers of Java, Kotlin and Scala call the field, getter or argument that leads to that object. */
    private static final Pattern SELF = Pattern.compile("this\\$\\d+\\$*|\\$this|.*\\$outer");

    private CallsToSelf() {}

    /** Whether it is such a call, with an argument or a result whose copy could be changed. */
    public static boolean copiesSomething(
            Hierarchy hierarchy, Listing listing, Operands operands, int index, InvokeInstruction call) {
        return call.opcode() != Opcode.INVOKESTATIC
                && !call.name().equalsString(Names.CONSTRUCTOR)
                && hierarchy.isShareable(call.owner().asInternalName())
                && isOnSelf(listing, operands, index)
                && !(call.typeSymbol().parameterList().stream().allMatch(hierarchy::isImmutable)
                        && (hierarchy.isImmutable(call.typeSymbol().returnType())
                                || listing.is(listing.next(index), Opcode.POP)));
    }

    private static boolean isOnSelf(Listing listing, Operands operands, int consumer) {
        int producer = operands.producer(consumer, 0);
        return operands.input(consumer, 0).isThis
                || givesOuter(listing, producer)
                || (listing.at(producer) instanceof TypeCheckInstruction && isOnSelf(listing, operands, producer));
    }

    /** Whether the instruction gives an object around the lambda or the inner object. */
    static boolean givesOuter(Listing listing, int index) {
        return switch (listing.at(index)) {
            case FieldInstruction read ->
                SELF.matcher(read.name().stringValue()).matches();
            case InvokeInstruction getter ->
                SELF.matcher(getter.name().stringValue()).matches();
            case LoadInstruction load ->
                listing.elements.stream()
                        .anyMatch(element -> element instanceof LocalVariable local
                                && local.slot() == load.slot()
                                && SELF.matcher(local.name().stringValue()).matches());
            case null, default -> false;
        };
    }
}
