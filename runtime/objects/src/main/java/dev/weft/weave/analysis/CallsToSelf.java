package dev.weft.weave.analysis;

import dev.weft.objects.shared.Use;
import dev.weft.weave.code.Listing;
import dev.weft.weave.code.Names;
import dev.weft.weave.code.Operands;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds the calls that a lambda or an inner object makes on the object in whose class it was written. */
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

    /** Whether the code may get a part of its object: as a method's result, from an outer object's field, or through a lambda that it makes. */
    public static boolean mayGetAPart(Hierarchy hierarchy, Listing listing, Operands operands) {
        return IntStream.range(0, listing.size()).anyMatch(i -> switch (listing.at(i)) {
            case InvokeInstruction call ->
                copiesSomething(hierarchy, listing, operands, i, call)
                        && !hierarchy.isImmutable(call.typeSymbol().returnType())
                        && !listing.is(listing.next(i), Opcode.POP);
            case InvokeDynamicInstruction site ->
                site.bootstrapMethod().owner().displayName().equals("LambdaMetafactory")
                        && site.typeSymbol().parameterCount() > 0
                        && isOnSelf(listing, operands, i);
            case FieldInstruction read ->
                read.opcode() == Opcode.GETFIELD
                        && hierarchy.isShareable(read.owner().asInternalName())
                        && !hierarchy.isImmutable(read.typeSymbol())
                        && isOnSelf(listing, operands, i)
                        && new Uses(listing, operands).of(i) != Use.PEEK;
            case null, default -> false;
        });
    }

    private static boolean isOnSelf(Listing listing, Operands operands, int consumer) {
        int producer = operands.producer(consumer, 0);
        return operands.input(consumer, 0).isThis
                || switch (listing.at(producer)) {
                    case TypeCheckInstruction _ -> isOnSelf(listing, operands, producer);
                    case FieldInstruction read ->
                        SELF.matcher(read.name().stringValue()).matches();
                    case InvokeInstruction getter ->
                        SELF.matcher(getter.name().stringValue()).matches();
                    case LoadInstruction load ->
                        listing.elements.stream()
                                .anyMatch(element -> element instanceof LocalVariable local
                                        && local.slot() == load.slot()
                                        && SELF.matcher(local.name().stringValue())
                                                .matches());
                    case null, default -> false;
                };
    }
}
