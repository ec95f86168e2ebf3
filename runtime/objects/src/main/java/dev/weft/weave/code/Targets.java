package dev.weft.weave.code;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;

/** Gets at the object that a field or monitor instruction is about to use. */
public final class Targets {
    private Targets() {}

    /** Copies it to the top of the stack, with no jump and no local variable. */
    public static void copy(CodeBuilder code, CodeElement instruction) {
        if (!(instruction instanceof FieldInstruction store) || store.opcode() != Opcode.PUTFIELD) {
            code.dup();
        } else if (TypeKind.from(store.typeSymbol()).slotSize() == 1) {
            code.dup2().pop();
        } else {
            code.dup2_x1().pop2().dup_x2();
        }
    }
}
