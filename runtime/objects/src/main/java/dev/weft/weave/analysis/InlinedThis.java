package dev.weft.weave.analysis;

import dev.weft.objects.shared.DefaultsStubs;
import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.util.BitSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds the calls that an inlined method of a shared class makes on its own object. Kotlin and Scala compile such a method into its
 * caller, so those calls copy where the source shows no copy.
 */
public final class InlinedThis {
    /** What Kotlin and Scala call the local that has an inlined method's object. Kotlin has another name in a stub for defaults. */
    private static final Pattern NAME = Pattern.compile("this_.*|.*_this|[$]this([$]iv)+");

    private final Listing listing;
    private final Operands operands;
    private final BitSet followed = new BitSet();

    private InlinedThis(Listing listing, Operands operands) {
        this.listing = listing;
        this.operands = operands;
    }

    /** Whether it is such a call. The object is its first operand. */
    public static boolean isCalled(
            Hierarchy hierarchy, ClassModel caller, Listing listing, Operands operands, int index) {
        return listing.at(index) instanceof InvokeInstruction call
                && hierarchy.isShareable(DefaultsStubs.typeServedBy(call.owner().asInternalName()))
                && callsItsFirstOperand(call)
                && !(call.typeSymbol().parameterList().stream().allMatch(hierarchy::isImmutable)
                        && hierarchy.isImmutable(call.typeSymbol().returnType()))
                && ChangedProperties.hasProperties(caller)
                && new InlinedThis(listing, operands).isFirstOperandOf(index);
    }

    /** Whether the call gives such an object to other code as that argument, as to an extension function. */
    public static boolean isPassed(
            Hierarchy hierarchy, ClassModel caller, Listing listing, Operands operands, int index, int argument) {
        return listing.at(index) instanceof InvokeInstruction call
                && call.typeSymbol().parameterType(argument).isClassOrInterface()
                && hierarchy.isShareable(Names.of(call.typeSymbol().parameterType(argument)))
                && !call.name().equalsString(Names.CONSTRUCTOR)
                && ChangedProperties.hasProperties(caller)
                && new InlinedThis(listing, operands).isGivenBy(operands.producerOfArgument(index, call, argument));
    }

    /** Kotlin calls a private method, or one with defaults, by way of a static. Its accessors of fields end in {@code $p}. */
    private static boolean callsItsFirstOperand(InvokeInstruction call) {
        String name = call.name().stringValue();
        return call.opcode() == Opcode.INVOKESTATIC
                ? Names.matches(name, "access[$].*(?<![$]p)|.*[$]default")
                        && call.typeSymbol().parameterCount() > 0
                        && call.typeSymbol().parameterType(0).isClassOrInterface()
                : !name.equals(Names.CONSTRUCTOR);
    }

    private boolean isFirstOperandOf(int consumer) {
        if (followed.get(consumer) || operands.inputs(consumer).isEmpty()) {
            return false;
        }
        followed.set(consumer);
        return isGivenBy(operands.producer(consumer, 0));
    }

    private boolean isGivenBy(int producer) {
        return switch (listing.at(producer)) {
            case LoadInstruction load ->
                Locals.nameAt(listing, producer, load.slot())
                                .filter(NAME.asMatchPredicate())
                                .isPresent()
                        || isStoredFor(producer, load.slot());
            case TypeCheckInstruction _ -> isFirstOperandOf(producer);
            case FieldInstruction _ -> CallsToSelf.givesOuter(listing, producer) && isFirstOperandOf(producer);
            case null, default -> false;
        };
    }

    private boolean isStoredFor(int load, int slot) {
        return IntStream.range(0, listing.size())
                .anyMatch(i -> listing.at(i) instanceof StoreInstruction store
                        && store.slot() == slot
                        && listing.loadsAfter(i, slot).contains(load)
                        && isFirstOperandOf(i));
    }
}
