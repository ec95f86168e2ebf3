package dev.weft.values.bytecode;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.DiscontinuedInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A method's code as a list, in which everything is known by its index. */
public final class Listing {
    public final List<CodeElement> elements;
    public final List<ExceptionCatch> catches;
    private final Map<Label, Integer> positions = new HashMap<>();

    public Listing(CodeModel code) {
        elements = code.elementList();
        catches = code.exceptionHandlers();
        for (int i = 0; i < elements.size(); i++) {
            if (elements.get(i) instanceof LabelTarget target) {
                positions.put(target.label(), i);
            }
        }
    }

    public int size() {
        return elements.size();
    }

    /** Null outside the list. */
    public @Nullable CodeElement at(int index) {
        return index < 0 || index >= elements.size() ? null : elements.get(index);
    }

    public int position(Label label) {
        return positions.getOrDefault(label, elements.size());
    }

    /** The index of the first instruction after this index, or the size. */
    public int next(int index) {
        int next = index + 1;
        while (next < elements.size() && !(elements.get(next) instanceof Instruction)) {
            next++;
        }
        return Math.min(next, elements.size());
    }

    /** The index of the last instruction before this index, or -1. */
    public int previous(int index) {
        int previous = index - 1;
        while (previous >= 0 && !(elements.get(previous) instanceof Instruction)) {
            previous--;
        }
        return previous;
    }

    public boolean covers(ExceptionCatch range, int index) {
        return position(range.tryStart()) <= index && index < position(range.tryEnd());
    }

    public static List<Label> targets(@Nullable CodeElement element) {
        return switch (element) {
            case BranchInstruction branch -> List.of(branch.target());
            case TableSwitchInstruction table -> targets(table.defaultTarget(), table.cases());
            case LookupSwitchInstruction lookup -> targets(lookup.defaultTarget(), lookup.cases());
            case DiscontinuedInstruction.JsrInstruction jsr -> List.of(jsr.target());
            case null, default -> List.of();
        };
    }

    private static List<Label> targets(Label otherwise, List<SwitchCase> cases) {
        return Stream.concat(Stream.of(otherwise), cases.stream().map(SwitchCase::target))
                .toList();
    }

    /** The loads on every path from the store until the slot is stored to again. */
    public List<Integer> loadsAfter(int store, int slot) {
        return loadsAfter(store, slot, true);
    }

    /** The same, with or without the paths that an exception takes. */
    List<Integer> loadsAfter(int store, int slot, boolean throughHandlers) {
        List<Integer> loads = new ArrayList<>();
        BitSet seen = new BitSet();
        Deque<Integer> paths = new ArrayDeque<>(List.of(store + 1));
        while (!paths.isEmpty()) {
            int index = paths.pop();
            CodeElement element = at(index);
            if (element == null || seen.get(index)) {
                continue;
            }
            seen.set(index);
            for (ExceptionCatch range : catches) {
                if (throughHandlers && covers(range, index)) {
                    paths.push(position(range.handler()));
                }
            }
            if (element instanceof LoadInstruction load && load.slot() == slot) {
                loads.add(index);
            }
            targets(element).forEach(target -> paths.push(position(target)));
            boolean ends = element instanceof ReturnInstruction
                    || element instanceof ThrowInstruction
                    || (element instanceof BranchInstruction branch && branch.opcode() == Opcode.GOTO)
                    || (element instanceof StoreInstruction again && again.slot() == slot);
            if (!ends) {
                paths.push(index + 1);
            }
        }
        return loads;
    }

    /** Whether a {@code synchronized} block, as javac writes it, begins here. */
    public boolean opensBlock(int index) {
        return is(index, Opcode.DUP)
                && at(next(index)) instanceof StoreInstruction
                && is(next(next(index)), Opcode.MONITORENTER);
    }

    public boolean is(int index, Opcode opcode) {
        return at(index) instanceof Instruction instruction && instruction.opcode() == opcode;
    }
}
