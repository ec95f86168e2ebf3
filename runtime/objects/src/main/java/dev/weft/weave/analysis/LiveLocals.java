package dev.weft.weave.analysis;

import dev.weft.values.bytecode.Listing;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/** Tells which local variables a method may still read. */
public final class LiveLocals {
    private static final List<Opcode> JUMPS =
            List.of(Opcode.GOTO, Opcode.GOTO_W, Opcode.TABLESWITCH, Opcode.LOOKUPSWITCH);

    private LiveLocals() {}

    /** Whether some path from that index, through handlers too, reads the slot before it stores to it. */
    public static boolean isLive(Listing listing, int from, int slot) {
        BitSet seen = new BitSet();
        Deque<Integer> paths = new ArrayDeque<>(List.of(from));
        while (!paths.isEmpty()) {
            int index = paths.pop();
            CodeElement element = listing.at(index);
            if (element == null || seen.get(index)) {
                continue;
            }
            seen.set(index);
            if ((element instanceof LoadInstruction load && load.slot() == slot)
                    || (element instanceof IncrementInstruction increment && increment.slot() == slot)) {
                return true;
            }
            listing.catches.stream()
                    .filter(range -> listing.covers(range, index))
                    .forEach(range -> paths.push(listing.position(range.handler())));
            Listing.targets(element).forEach(target -> paths.push(listing.position(target)));
            boolean ends = element instanceof ReturnInstruction
                    || element instanceof ThrowInstruction
                    || JUMPS.stream().anyMatch(jump -> listing.is(index, jump))
                    || (element instanceof StoreInstruction store && store.slot() == slot);
            if (!ends) {
                paths.push(index + 1);
            }
        }
        return false;
    }
}
