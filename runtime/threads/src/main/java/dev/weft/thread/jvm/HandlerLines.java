package dev.weft.thread.jvm;

import dev.weft.ThreadFailedError;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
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
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the source lines of the handlers in one method that a {@link ThreadFailedError} can get to. */
final class HandlerLines {
    private static final Set<String> CATCHING = Stream.<Class<?>>iterate(
                    ThreadFailedError.class, type -> type != Object.class, Class::getSuperclass)
            .map(type -> type.getName().replace('.', '/'))
            .collect(Collectors.toSet());

    record Handler(Set<Integer> lines, boolean catchesAll) {}

    private final List<Instruction> code = new ArrayList<>();

    /** Of each instruction, or -1. */
    private final List<Integer> lines = new ArrayList<>();

    private final Map<Label, Integer> places = new HashMap<>();
    private final List<ExceptionCatch> ranges;

    HandlerLines(CodeModel model) {
        ranges = model.exceptionHandlers();
        int line = -1;
        for (CodeElement element : model) {
            switch (element) {
                case LineNumber number -> line = number.line();
                case LabelTarget target -> places.put(target.label(), code.size());
                case Instruction instruction -> {
                    code.add(instruction);
                    lines.add(line);
                }
                default -> {}
            }
        }
    }

    /** Those whose {@code try} has that line. */
    Stream<Handler> around(int line) {
        return ranges.stream()
                .filter(range -> CATCHING.contains(caughtBy(range))
                        && IntStream.range(placeOf(range.tryStart()), placeOf(range.tryEnd()))
                                .anyMatch(at -> lines.get(at) == line))
                .map(range -> new Handler(
                        linesOnlyAfter(placeOf(range.handler())),
                        caughtBy(range).equals("java/lang/Throwable")));
    }

    private static String caughtBy(ExceptionCatch range) {
        return range.catchType().map(type -> type.asInternalName()).orElse("java/lang/Throwable");
    }

    /** A handler's code is what cannot be reached without it. */
    private Set<Integer> linesOnlyAfter(int handler) {
        BitSet own = reached(handler, -1);
        own.andNot(reached(0, handler));
        return own.stream().mapToObj(lines::get).filter(line -> line >= 0).collect(Collectors.toSet());
    }

    private BitSet reached(int start, int avoided) {
        BitSet seen = new BitSet();
        for (Deque<Integer> open = new ArrayDeque<>(List.of(start)); !open.isEmpty(); ) {
            int at = open.pop();
            if (at != avoided && at < code.size() && !seen.get(at)) {
                seen.set(at);
                successors(at).forEach(open::push);
                ranges.stream()
                        .filter(range -> placeOf(range.tryStart()) <= at && at < placeOf(range.tryEnd()))
                        .forEach(range -> open.push(placeOf(range.handler())));
            }
        }
        return seen;
    }

    private Stream<Integer> successors(int at) {
        return switch (code.get(at)) {
            case ReturnInstruction _, ThrowInstruction _ -> Stream.empty();
            case BranchInstruction jump
            when jump.opcode() == Opcode.GOTO || jump.opcode() == Opcode.GOTO_W -> Stream.of(placeOf(jump.target()));
            case BranchInstruction branch -> Stream.of(at + 1, placeOf(branch.target()));
            case TableSwitchInstruction table -> targets(table.defaultTarget(), table.cases());
            case LookupSwitchInstruction lookup -> targets(lookup.defaultTarget(), lookup.cases());
            default -> Stream.of(at + 1);
        };
    }

    private Stream<Integer> targets(Label otherwise, List<SwitchCase> cases) {
        return Stream.concat(Stream.of(otherwise), cases.stream().map(SwitchCase::target))
                .map(this::placeOf);
    }

    private int placeOf(Label label) {
        return Objects.requireNonNull(places.get(label));
    }
}
