package dev.weft.weave.analysis;

import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ConstantDescs;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the statements of Kotlin and Scala that may change another object's property, as {@code other.items += x} does. The source
 * shows a field, but the compiler calls a getter, which gives a copy.
 *
 * <p>Other uses of such a copy are left alone, since many reads in those languages store too, as that of a lazy value does.
 */
public final class ChangedProperties {
    private ChangedProperties() {}

    /** Whether the call is that of such a getter. */
    public static boolean isGetter(
            Hierarchy hierarchy, ClassModel caller, Listing listing, Operands operands, int index) {
        return listing.at(index) instanceof InvokeInstruction call
                && (call.opcode() == Opcode.INVOKEVIRTUAL || call.opcode() == Opcode.INVOKEINTERFACE)
                && call.typeSymbol().parameterCount() == 0
                && !operands.input(index, 0).isThis
                && hasProperties(caller)
                && hierarchy.isShareable(call.owner().asInternalName())
                && !hierarchy.isImmutable(call.typeSymbol().returnType())
                && isOnlyForAnEffect(listing, operands, index);
    }

    static boolean hasProperties(ClassModel model) {
        return model.findAttribute(Attributes.sourceFile())
                .map(source -> source.sourceFile().stringValue())
                .filter(name -> name.endsWith(".kt") || name.endsWith(".scala"))
                .isPresent();
    }

    /** Whether the value, or one that a call on it gives, is stored into or gets a call whose result is dropped. */
    private static boolean isOnlyForAnEffect(Listing listing, Operands operands, int producer) {
        Operands.Value value = operands.output(producer);
        return value != null
                && Stream.concat(Stream.of(value), value.merges().stream())
                        .anyMatch(one -> one.consumers.stream()
                                .filter(consumer -> consumer > producer
                                        && operands.inputs(consumer).indexOf(one) == 0)
                                .anyMatch(consumer -> isEffect(listing, operands, consumer)));
    }

    private static boolean isEffect(Listing listing, Operands operands, int index) {
        return switch (listing.at(index)) {
            case ArrayStoreInstruction _ -> true;
            case FieldInstruction access -> access.opcode() == Opcode.PUTFIELD;
            case TypeCheckInstruction _ -> isOnlyForAnEffect(listing, operands, index);
            // A compiler puts operands aside around inlined code and a try. It loads them further on, so this ends.
            case StoreInstruction store ->
                listing.loadsAfter(index, store.slot()).stream()
                        .anyMatch(load -> load > index
                                && Locals.nameAt(listing, load, store.slot()).isEmpty()
                                && isOnlyForAnEffect(listing, operands, load));
            case InvokeInstruction call ->
                (call.opcode() != Opcode.INVOKESTATIC || isOfKotlinsCollections(call))
                        && !takesALambda(listing, operands, index)
                        && (call.typeSymbol().returnType().equals(ConstantDescs.CD_void)
                                || listing.is(listing.next(index), Opcode.POP)
                                || isOnlyForAnEffect(listing, operands, index));
            case null, default -> false;
        };
    }

    /** The source shows {@code items.sort()} as a method of its first argument. */
    private static boolean isOfKotlinsCollections(InvokeInstruction call) {
        return call.owner().asInternalName().startsWith("kotlin/collections/");
    }

    /** A call such as {@code foreach} is made for its lambda's effects. */
    private static boolean takesALambda(Listing listing, Operands operands, int call) {
        return IntStream.range(1, operands.inputs(call).size())
                .anyMatch(slot -> listing.at(operands.producer(call, slot)) instanceof InvokeDynamicInstruction site
                        && !site.typeSymbol().returnType().equals(ConstantDescs.CD_String));
    }
}
