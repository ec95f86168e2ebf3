package dev.weft.objects;

import dev.weft.objects.shared.Immutables;
import dev.weft.values.Values;
import dev.weft.values.bytecode.ClassFiles;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import java.util.stream.IntStream;

/** Tells whether a copy can stand for a value beside its original. Code can tell even immutable ones apart, by {@code ==} or by Object's {@code equals}. */
final class Lookalikes {
    private static final ClassValue<Boolean> EQUALS_ONLY_ITSELF = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return ClassFiles.equalsOnlyItself(type);
        }
    };

    private static final ClassValue<Boolean> COMPARES_IDENTITIES = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return CodeInReach.anyMatch(
                    type, code -> IntStream.range(1, code.size()).anyMatch(at -> comparesIdentities(code, at)), true);
        }
    };

    private Lookalikes() {}

    /** @param user the shared class whose code has the value */
    static boolean isAsGoodAsItsCopy(Object value, Class<?> user, Values values) {
        if (Immutables.isAtom(value)) {
            return true;
        }
        return Immutables.isImmutable(value)
                && !COMPARES_IDENTITIES.get(user)
                && values.sequels().objectsIn(new Object[] {value}, "a variable").stream()
                        .allMatch(part -> Immutables.isAtom(part) || !EQUALS_ONLY_ITSELF.get(part.getClass()));
    }

    /** A comparison with a static does not count, since a constant arrives as itself. */
    private static boolean comparesIdentities(List<CodeElement> code, int at) {
        if (code.get(at) instanceof InvokeInstruction call) {
            return call.owner().asInternalName().equals("java/util/IdentityHashMap");
        }
        return (is(code.get(at), Opcode.IF_ACMPEQ) || is(code.get(at), Opcode.IF_ACMPNE))
                && !is(code.get(at - 1), Opcode.GETSTATIC);
    }

    private static boolean is(CodeElement element, Opcode opcode) {
        return element instanceof Instruction instruction && instruction.opcode() == opcode;
    }
}
