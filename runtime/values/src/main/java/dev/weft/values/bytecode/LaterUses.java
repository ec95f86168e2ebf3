package dev.weft.values.bytecode;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDescs;
import java.util.List;

/** Tells whether a method that gives a variable's value to a listener could see that listener's changes to it, for {@link ReusedValues}. */
record LaterUses(Listing listing, Operands operands) {
    /** The variable is loaded at {@code load}, and the listener takes its value at {@code taking}. */
    boolean any(int load, int taking) {
        int slot = ((LoadInstruction) listing.elements.get(load)).slot();
        List<Integer> sendings = sendings(taking);
        return listing.loadsAfter(taking, slot).stream()
                .anyMatch(use -> use == load
                        ? listing.loadsAfter(taking, slot, false).contains(load) // or else it is only a retry
                        : !leavesNoAlias(use)
                                || sendings.stream()
                                        .anyMatch(sending -> listing.loadsAfter(sending, slot)
                                                .contains(use)));
    }

    /** Where the listener may leave: at each other use of the one variable that has it, or else at once. */
    private List<Integer> sendings(int taking) {
        int next = listing.next(taking);
        if (listing.at(taking) instanceof InvokeInstruction call
                && call.name().equalsString(ConstantDescs.INIT_NAME)
                && listing.at(next) instanceof StoreInstruction store) {
            return listing.loadsAfter(next, store.slot());
        }
        return List.of(taking);
    }

    /** Whether the value is only stored into, or gets a call that returns no object. */
    private boolean leavesNoAlias(int load) {
        Operands.Value value = operands.output(load);
        return value != null
                && !value.isLost()
                && value.consumers.stream()
                        .allMatch(use -> operands.inputs(use).lastIndexOf(value) == 0 && keepsNothing(use));
    }

    private boolean keepsNothing(int use) {
        return switch (listing.at(use)) {
            case FieldInstruction field ->
                field.opcode() == Opcode.PUTFIELD
                        || (field.opcode() == Opcode.GETFIELD
                                && field.typeSymbol().isPrimitive());
            case InvokeInstruction call ->
                call.opcode() != Opcode.INVOKESTATIC
                        && (call.typeSymbol().returnType().isPrimitive() || listing.is(listing.next(use), Opcode.POP));
            case null, default -> false;
        };
    }
}
