package dev.weft.values.bytecode;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Tells which statics a top-level class, or a class inside it, compares with {@code ==}. */
public final class IdentityComparisons {
    /** The other operand may take a few instructions, as in {@code STOP == queue.take()}. */
    private static final int REACH = 5;

    /** Before a name in a set. No field's name has it. */
    private static final String SURELY = ".";

    private static final ClassValue<Set<String>> BY_HOST = new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> host) {
            Set<String> names = new HashSet<>();
            Stream.ofNullable(ClassFiles.maybeOf(host))
                    .flatMap(model -> Stream.concat(Stream.of(model), members(model, host.getClassLoader())))
                    .flatMap(model -> model.methods().stream())
                    .forEach(method -> addCompared(ClassFiles.code(method), names));
            return names;
        }
    };

    private IdentityComparisons() {}

    public static boolean isCompared(Class<?> owner, String field) {
        return BY_HOST.get(owner.getNestHost()).contains(field);
    }

    /** As {@link #isCompared}, but only where the field's value is surely one of the two that are compared. */
    public static boolean isSurelyCompared(Class<?> owner, String field) {
        return BY_HOST.get(owner.getNestHost()).contains(SURELY + field);
    }

    private static Stream<ClassModel> members(ClassModel host, ClassLoader loader) {
        return host.findAttribute(Attributes.nestMembers()).stream()
                .flatMap(attribute -> attribute.nestMembers().stream())
                .flatMap(member -> Stream.ofNullable(ClassFiles.maybeOf(member.asInternalName(), loader)));
    }

    private static void addCompared(List<CodeElement> code, Set<String> names) {
        for (int at = 0; at < code.size(); at++) {
            if (code.get(at) instanceof Instruction jump
                    && (jump.opcode() == Opcode.IF_ACMPEQ || jump.opcode() == Opcode.IF_ACMPNE)) {
                int operand = code.get(at - 1) instanceof LoadInstruction ? at - 2 : at - 1;
                if (code.get(operand) instanceof FieldInstruction read && read.opcode() == Opcode.GETSTATIC) {
                    names.add(SURELY + read.name().stringValue());
                }
                for (CodeElement earlier : code.subList(Math.max(0, at - REACH), at)) {
                    if (earlier instanceof FieldInstruction read && read.opcode() == Opcode.GETSTATIC) {
                        names.add(read.name().stringValue());
                    }
                }
            }
        }
    }
}
